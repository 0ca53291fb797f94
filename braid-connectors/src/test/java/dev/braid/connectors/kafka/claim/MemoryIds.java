package dev.braid.connectors.kafka.claim;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/** Kafka's transactional ids, in memory. */
public final class MemoryIds implements TransactionalIds {
  public final Map<String, Integer> epochs = new HashMap<>();

  @Override
  public Map<String, ProducerIdAndEpoch> describeIds(Collection<String> ids) {
    return ids.stream()
        .filter(epochs::containsKey)
        .collect(
            Collectors.toMap(
                id -> id, id -> new ProducerIdAndEpoch(1, epochs.get(id).shortValue())));
  }

  @Override
  public void registerIds(Collection<String> ids) {
    ids.forEach(this::tryCreateTransactionalId);
  }

  @Override
  public boolean tryCreateTransactionalId(String id) {
    return epochs.merge(id, 0, (epoch, initial) -> epoch + 1) == 0;
  }

  @Override
  public void close() {}
}

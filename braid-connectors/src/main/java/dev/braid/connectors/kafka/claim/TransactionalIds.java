package dev.braid.connectors.kafka.claim;

import dev.braid.connectors.kafka.TopicException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/** Blocking requests about the transactional ids of one Kafka cluster. */
public interface TransactionalIds extends AutoCloseable {
  /** Returns the current producer of each of {@code ids} that exists. */
  Map<String, ProducerIdAndEpoch> describeIds(Collection<String> ids) throws TopicException;

  /** Creates each of {@code ids}, or changes its producer's epoch. */
  void registerIds(Collection<String> ids) throws TopicException;

  /** Returns true for at most one caller, until Kafka expires the id. */
  boolean tryCreateTransactionalId(String id) throws TopicException;

  default boolean hasTransactionalId(String id) throws TopicException {
    return !describeIds(List.of(id)).isEmpty();
  }

  @Override
  void close();
}

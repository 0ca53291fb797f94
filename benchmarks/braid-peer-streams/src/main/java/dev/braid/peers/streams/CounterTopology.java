package dev.braid.peers.streams;

import dev.braid.peers.common.JobSettings;
import dev.braid.peers.common.ResultRecord;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.apache.kafka.streams.state.Stores;

/** The partial aggregation, one repartition topic, and one store for both views. */
final class CounterTopology {
  static final String COUNTER_STORE = "counters";

  private static final String PARTIAL_HOOK = "partial-hook";
  private static final String FINAL_HOOK = "final-hook";

  private CounterTopology() {}

  @SuppressWarnings("removal") // The only abstract method of StreamPartitioner is deprecated.
  static Topology createTopology(JobSettings settings) {
    Serde<byte[]> bytes = Serdes.ByteArray();
    boolean isPersistent = Boolean.parseBoolean(settings.getProperty("job.rocksdb"));
    StreamsBuilder builder =
        new StreamsBuilder()
            .addStateStore(new CommitHook.Builder(PARTIAL_HOOK))
            .addStateStore(new CommitHook.Builder(FINAL_HOOK))
            .addStateStore(
                Stores.keyValueStoreBuilder(
                    isPersistent
                        ? Stores.persistentKeyValueStore(COUNTER_STORE)
                        : Stores.inMemoryKeyValueStore(COUNTER_STORE),
                    bytes,
                    bytes));
    builder.stream(settings.inputTopic(), Consumed.with(bytes, bytes))
        .process(() -> new PartialProcessor(settings, PARTIAL_HOOK), PARTIAL_HOOK)
        .repartition(
            Repartitioned.with(Serdes.Integer(), bytes)
                .withStreamPartitioner((topic, task, batch, count) -> Optional.of(Set.of(task))))
        .process(() -> new FinalProcessor(settings, FINAL_HOOK), FINAL_HOOK, COUNTER_STORE)
        .to(
            (key, result, context) -> result.topic(),
            Produced.with(
                bytes,
                createResultSerde(),
                (topic, key, result, count) -> Optional.of(Set.of(result.partition()))));
    return builder.build();
  }

  private static Serde<ResultRecord> createResultSerde() {
    return Serdes.serdeFrom(
        (topic, result) -> result.value(),
        (topic, value) -> {
          throw new UnsupportedOperationException("the job does not read the topic " + topic);
        });
  }
}

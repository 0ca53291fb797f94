package dev.braid.connectors.kafka.result;

import dev.braid.connectors.kafka.topic.TopicClient;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Keeps an append without a transaction from a log that has lost a successor's marker. A log loses
 * records only if its broker restarts, which ends its connections, or if its leader changes.
 *
 * @param unfencedNanos the start of a write that succeeded, so any successor's marker is later. An
 *     append uses only connections that were established before it.
 * @param leaderEpochs each partition's leader epoch at that time
 */
record AppendRoute(long unfencedNanos, Map<Integer, Integer> leaderEpochs) {
  static AppendRoute captureRoute(TopicClient client, int[] partitions) {
    return new AppendRoute(
        System.nanoTime(),
        Arrays.stream(partitions)
            .boxed()
            .collect(
                Collectors.toMap(
                    partition -> partition,
                    partition -> client.metadata().getPartition(partition).leaderEpoch())));
  }

  boolean hasSameLeaders(TopicClient client) {
    return leaderEpochs.entrySet().stream()
        .allMatch(
            entry ->
                client.metadata().getPartition(entry.getKey()).leaderEpoch() == entry.getValue());
  }

  /** Returns whether an append can start now. */
  boolean isUsable(TopicClient client) {
    return hasSameLeaders(client)
        && leaderEpochs.keySet().stream()
            .allMatch(
                partition ->
                    client
                        .thread()
                        .hasConnectionBefore(
                            client.metadata().getLeader(partition), unfencedNanos));
  }
}

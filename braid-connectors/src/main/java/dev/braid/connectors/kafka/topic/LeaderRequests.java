package dev.braid.connectors.kafka.topic;

import static java.util.stream.Collectors.groupingBy;

import dev.braid.connectors.kafka.client.Futures;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;

/** Divides a request about several partitions among their leaders. */
public final class LeaderRequests {
  private LeaderRequests() {}

  /**
   * Calls {@code sender} once for each leader, and completes when all its requests have. After a
   * failure that a change of leaders can explain, the next call looks the leaders up again.
   */
  public static CompletableFuture<List<Void>> sendToLeaders(
      TopicClient client,
      Collection<Integer> partitions,
      BiFunction<Node, List<Integer>, CompletableFuture<Void>> sender) {
    return client
        .metadata()
        .refreshLeaders()
        .thenCompose(
            ignored ->
                Futures.collectResults(
                    partitions.stream()
                        .collect(groupingBy(client.metadata()::getLeader))
                        .entrySet()
                        .stream()
                        .map(group -> sender.apply(group.getKey(), group.getValue()))
                        .toList()))
        .whenComplete(
            (ignored, failure) -> {
              if (failure != null
                  && !(Futures.unwrapFailure(failure) instanceof ConcurrentTransactionsException)) {
                client.metadata().invalidateLeaders();
              }
            });
  }
}

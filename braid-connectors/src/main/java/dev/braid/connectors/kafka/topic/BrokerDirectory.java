package dev.braid.connectors.kafka.topic;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of a topic's brokers, and the choice of brokers for a query that any can answer.
 */
final class BrokerDirectory {
  /** More than one, so that a broker that is silent or isolated does not delay or mislead. */
  private static final int GROUP_SIZE = 3;

  /** How long a group of brokers may be silent before the next group is queried as well. */
  private static final long NEXT_GROUP_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private final ClientThread client;
  private final TopicReference topic;
  private final Map<Integer, Node> brokersById = new HashMap<>();
  private List<Node> liveBrokers = List.of();
  private @Nullable Node lastRespondent;

  BrokerDirectory(ClientThread client, TopicReference topic) {
    this.client = client;
    this.topic = topic;
  }

  /**
   * Forgets the brokers that are neither live nor in {@code replicaIds}. A replica keeps its
   * address because a stale response may omit the very replica that knows a later leader (R7).
   */
  void updateBrokers(Map<Integer, Node> liveBrokersById, Set<Integer> replicaIds) {
    liveBrokers = List.copyOf(liveBrokersById.values());
    brokersById.keySet().retainAll(replicaIds);
    brokersById.putAll(liveBrokersById);
  }

  List<Node> listLiveBrokers() {
    return liveBrokers;
  }

  /** Returns the live brokers, or the last respondent while no response has listed those. */
  List<Node> listProbedBrokers() {
    return liveBrokers.isEmpty() && lastRespondent != null ? List.of(lastRespondent) : liveBrokers;
  }

  @Nullable Node findBroker(int id) {
    return brokersById.get(id);
  }

  /**
   * Returns the first successful answer. Live brokers are asked before bootstrap servers, which may
   * have left the cluster, and addresses that are failing come last.
   */
  <T> CompletableFuture<T> queryBrokers(Function<Node, CompletableFuture<T>> query) {
    List<Node> candidates = shuffleBrokers(liveBrokers);
    candidates.addAll(shuffleBrokers(topic.listBootstrapNodes()));
    candidates.addAll(brokersById.values());
    Set<String> addresses = new HashSet<>();
    candidates.removeIf(broker -> !addresses.add(ClientThread.formatAddress(broker)));
    candidates.sort(Comparator.comparing(client::isFailing));
    return queryGroups(candidates, query);
  }

  /**
   * Like {@link #queryBrokers}, but first asks only the broker that has last answered such a query.
   * A periodic query thus needs one connection.
   */
  CompletableFuture<Node> queryLastRespondent(Function<Node, CompletableFuture<?>> query) {
    Function<Node, CompletableFuture<Node>> respondentQuery =
        broker -> query.apply(broker).thenApply(answer -> broker);
    CompletableFuture<Node> respondent =
        lastRespondent == null
            ? queryBrokers(respondentQuery)
            : queryWithFallback(respondentQuery.apply(lastRespondent), respondentQuery);
    return respondent.thenApply(broker -> lastRespondent = broker);
  }

  private <T> CompletableFuture<T> queryWithFallback(
      CompletableFuture<T> firstAnswer, Function<Node, CompletableFuture<T>> query) {
    return Futures.selectFirstSuccess(
        List.of(
            firstAnswer,
            client
                .startDelay(NEXT_GROUP_DELAY_NANOS)
                .thenCompose(
                    ignored ->
                        firstAnswer.isDone() && !firstAnswer.isCompletedExceptionally()
                            ? firstAnswer
                            : queryBrokers(query))));
  }

  private <T> CompletableFuture<T> queryGroups(
      List<Node> candidates, Function<Node, CompletableFuture<T>> query) {
    CompletableFuture<T> firstGroup =
        Futures.selectFirstSuccess(candidates.stream().limit(GROUP_SIZE).map(query).toList());
    if (candidates.size() <= GROUP_SIZE) {
      return firstGroup;
    }
    CompletableFuture<Boolean> needsNextGroup = new CompletableFuture<>();
    client.scheduleAction(NEXT_GROUP_DELAY_NANOS, () -> needsNextGroup.complete(true));
    Futures.handleOutcome(
        firstGroup,
        answer -> needsNextGroup.complete(false),
        failure -> needsNextGroup.complete(failure instanceof DisconnectException));
    List<Node> remaining = candidates.subList(GROUP_SIZE, candidates.size());
    return Futures.selectFirstSuccess(
        List.of(
            firstGroup,
            needsNextGroup.thenCompose(
                isNeeded -> isNeeded ? queryGroups(remaining, query) : firstGroup)));
  }

  private static List<Node> shuffleBrokers(List<Node> brokers) {
    List<Node> shuffled = new ArrayList<>(brokers);
    Collections.shuffle(shuffled);
    return shuffled;
  }
}

package dev.braid.connectors.kafka.result;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/**
 * Fences a sink task's earlier producers and obtains a new one, also after Kafka's transaction log
 * has lost more than the result partitions. An id whose pending marker a leader refuses is
 * <i>stuck</i>: no producer can use it, so the task uses its next one. See
 * journal/bugs/transaction-log-loss-blocks-sink.md.
 */
final class ProducerInitializer {
  private static final int TRANSACTIONAL_ID_COUNT = 8;

  /** How long an id's markers may be pending before the partitions are asked for the reason. */
  private static final long MARKER_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  private static final Set<String> PREPARED_STATES = Set.of("PrepareCommit", "PrepareAbort");

  record Producer(TransactionCoordinator coordinator, ProducerIdAndEpoch identity) {}

  private final TopicClient client;
  private final List<Integer> partitions;
  private final Runnable checkOpen;
  private final List<TransactionCoordinator> coordinators;
  private final Set<Long> stuckProducerIds = new HashSet<>();

  /** {@code checkOpen} throws to cancel an initialization. */
  ProducerInitializer(
      TopicClient client, String transactionalId, List<Integer> partitions, Runnable checkOpen) {
    this.client = client;
    this.partitions = partitions;
    this.checkOpen = checkOpen;
    this.coordinators =
        IntStream.range(0, TRANSACTIONAL_ID_COUNT)
            .mapToObj(index -> index == 0 ? transactionalId : transactionalId + "." + index)
            .map(id -> new TransactionCoordinator(client, id))
            .toList();
  }

  TransactionCoordinator getFirstCoordinator() {
    return coordinators.get(0);
  }

  /** Returns the producers of the ids that the last initialization has found stuck. */
  Set<Long> getStuckProducerIds() {
    return stuckProducerIds;
  }

  /** Returns the producers that Kafka has named to this writer for its task's transactional ids. */
  Set<Long> listOwnProducerIds() {
    Set<Long> producerIds = new HashSet<>(stuckProducerIds);
    coordinators.forEach(coordinator -> producerIds.addAll(coordinator.getAssignedProducerIds()));
    return producerIds;
  }

  CompletableFuture<Producer> initializeProducer() {
    stuckProducerIds.clear();
    return initializeFirstUsableId(0)
        .thenCompose(
            producer ->
                repeatWhileOpen(() -> PartitionProducer.listProducers(client, partitions))
                    .thenCompose(
                        known ->
                            fenceLaterIds(producer, known)
                                .thenCompose(ignored -> raiseEpoch(producer, known))));
  }

  /** Fences each registered id without a request about the topic, so it finds no stuck id. */
  CompletableFuture<Void> fenceExistingIds() {
    return CompletableFuture.allOf(
        coordinators.stream().map(this::fenceIfRegistered).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<ProducerIdAndEpoch> fenceIfRegistered(
      TransactionCoordinator coordinator) {
    return repeatWhileOpen(
        () ->
            coordinator
                .checkExistence()
                .thenCompose(
                    exists ->
                        exists
                            ? coordinator.initializeProducer(ProducerIdAndEpoch.NONE)
                            : completedFuture(ProducerIdAndEpoch.NONE)));
  }

  private CompletableFuture<Producer> initializeFirstUsableId(int index) {
    if (index == coordinators.size()) {
      throw new PermanentFailureException(
          ("Kafka's transaction log has lost records, and can end no transaction of %s or of its %d"
                  + " replacements. Delete result %s, restart the brokers and repair the job")
              .formatted(getFirstCoordinator(), index - 1, client.getTopic()));
    }
    TransactionCoordinator coordinator = coordinators.get(index);
    return initializeUnlessStuck(coordinator)
        .thenCompose(
            identity ->
                identity.isPresent()
                    ? completedFuture(new Producer(coordinator, identity.get()))
                    : initializeFirstUsableId(index + 1));
  }

  /** A stuck id can recover, so a predecessor may have used a later id than {@code producer}. */
  private CompletableFuture<?> fenceLaterIds(Producer producer, List<PartitionProducer> known) {
    // A leader forgets a producer that has been idle for a day.
    if (!known.isEmpty()
        && known.stream()
            .allMatch(other -> other.state().producerId() == producer.identity().producerId)) {
      return completedFuture(null);
    }
    return Futures.collectResults(
        coordinators.stream()
            .skip(coordinators.indexOf(producer.coordinator()) + 1L)
            .map(
                later ->
                    repeatWhileOpen(later::checkExistence)
                        .thenCompose(
                            exists ->
                                exists
                                    ? initializeUnlessStuck(later)
                                    : completedFuture(Optional.empty())))
            .toList());
  }

  /**
   * Raises the epoch until no leader would refuse its next marker. Each request names the current
   * epoch, so it cannot fence a successor.
   */
  private CompletableFuture<Producer> raiseEpoch(Producer producer, List<PartitionProducer> known) {
    ProducerIdAndEpoch identity = producer.identity();
    if (known.stream()
        .noneMatch(other -> other.refusesMarker(identity.producerId, identity.epoch))) {
      return completedFuture(producer);
    }
    return repeatWhileOpen(() -> producer.coordinator().initializeProducer(identity))
        .thenCompose(next -> raiseEpoch(new Producer(producer.coordinator(), next), known));
  }

  private CompletableFuture<Optional<ProducerIdAndEpoch>> initializeUnlessStuck(
      TransactionCoordinator coordinator) {
    long startNanos = System.nanoTime();
    return repeatWhileOpen(
        () ->
            coordinator
                .initializeProducer(ProducerIdAndEpoch.NONE)
                .thenApply(Optional::of)
                .exceptionallyCompose(
                    failure -> {
                      boolean isOverdue =
                          Futures.unwrapFailure(failure) instanceof ConcurrentTransactionsException
                              && System.nanoTime() - startNanos > MARKER_TIMEOUT_NANOS;
                      return (isOverdue
                              ? checkStuck(coordinator.getTransactionalId())
                              : completedFuture(false))
                          .thenCompose(
                              isStuck ->
                                  isStuck
                                      ? completedFuture(Optional.empty())
                                      : CompletableFuture.failedFuture(failure));
                    }));
  }

  /**
   * The partitions are read first, so only a loss explains a lower epoch in the transaction log.
   */
  private CompletableFuture<Boolean> checkStuck(String transactionalId) {
    return PartitionProducer.listProducers(client, partitions)
        .thenApply(
            known -> known.stream().collect(Collectors.groupingBy(PartitionProducer::leader)))
        .thenCompose(
            byLeader ->
                Futures.collectResults(
                    byLeader.values().stream()
                        .map(known -> checkStuckAtLeader(transactionalId, known))
                        .toList()))
        .thenApply(results -> results.contains(true));
  }

  /** The leader names the coordinator, because a deposed one would have an old epoch too. */
  private CompletableFuture<Boolean> checkStuckAtLeader(
      String transactionalId, List<PartitionProducer> known) {
    TransactionCoordinator coordinator = new TransactionCoordinator(client, transactionalId);
    coordinator.findCoordinatorAt(known.get(0).leader());
    return coordinator
        .describeTransaction()
        .thenApply(
            description -> {
              Optional<Long> stuckId =
                  description
                      .filter(
                          state ->
                              known.stream()
                                  .anyMatch(producer -> hasRefusedMarker(state, producer)))
                      .map(TransactionState::producerId);
              stuckId.ifPresent(stuckProducerIds::add);
              return stuckId.isPresent();
            });
  }

  private <T> CompletableFuture<T> repeatWhileOpen(Supplier<CompletableFuture<T>> attempt) {
    return KafkaResultWriter.repeatWhileOpen(client, checkOpen, attempt);
  }

  private static boolean hasRefusedMarker(TransactionState state, PartitionProducer producer) {
    return PREPARED_STATES.contains(state.transactionState())
        && state.topics().stream()
            .anyMatch(topic -> topic.partitions().contains(producer.partition()))
        && producer.refusesMarker(state.producerId(), state.producerEpoch());
  }
}

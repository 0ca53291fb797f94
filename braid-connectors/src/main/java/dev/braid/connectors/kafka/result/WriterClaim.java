package dev.braid.connectors.kafka.result;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.claim.ClaimIds;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.TopicClaim;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * Lets a sink task initialize a producer only while its cluster holds the topic's claim. See
 * journal/copied-stores.md.
 *
 * <p>An earlier release knows no claims, and shows that it runs only by writing rows. So a task
 * whose store may be a copy of such a cluster's starts <i>read-only</i>, without a producer. When
 * it has rows to write, the other cluster would have them too, so it waits to see whether the
 * partitions grow.
 */
public final class WriterClaim {
  private static final Duration MIN_WATCH_DURATION = Duration.ofSeconds(5);

  private final TopicClient client;
  private final ClaimIds ids;
  private final int taskIndex;
  private final Supplier<TopicClaim> storedClaim;
  private final Duration watchDuration;
  private boolean mayHaveEarlierWriter;

  /** Outlives one check, so that the next avoids a coordinator that may be deposed. */
  private @Nullable TransactionCoordinator probe;

  /** The partitions' bounds at the read-only start. Null unless the task is read-only. */
  private @Nullable List<PartitionOffsets> watchedOffsets;

  /** {@code storedClaim} returns the claim in the cluster's current state, on any thread. */
  public WriterClaim(
      TopicClient client, JobTopology job, TaskId sinkTask, Supplier<TopicClaim> storedClaim) {
    int sinkIndex = sinkTask.stage();
    this.taskIndex = sinkTask.index();
    this.client = client;
    this.storedClaim = storedClaim;
    ids = ClaimIds.ofSink(job, sinkIndex);
    watchDuration =
        MIN_WATCH_DURATION.plusMillis(job.plan().sinks().get(sinkIndex).commitIntervalMillis());
    mayHaveEarlierWriter = job.results().get(sinkIndex).ownerStorage() == null;
  }

  /** Throws if the coordinators have found that another cluster has the claim. */
  void checkNotLost() {
    TopicClaim claim = storedClaim.get();
    if (claim.isLost()) {
      throw new PermanentFailureException(
          "Two clusters have copies of one store, and %s result %s"
              .formatted(
                  claim.state() == TopicClaim.State.IN_USE
                      ? "another running cluster holds"
                      : "the other one has taken over",
                  client.getTopic()),
          Diagnosis.ofKind(Diagnosis.Kind.TOPIC_IN_USE));
    }
  }

  /** Fails with a retriable exception unless the claim is held, and its generation is the last. */
  CompletableFuture<Void> checkHeld() {
    TopicClaim claim = storedClaim.get();
    CompletableFuture<Boolean> contention =
        claim.isHeld()
            ? registerMissingHolder(claim.generation())
                .thenCompose(ignored -> checkLockExistence(claim.generation() + 1))
            : CompletableFuture.completedFuture(true);
    return contention.thenAccept(
        isContended -> {
          if (isContended) {
            throw new TimeoutException(
                "The coordinators have not yet verified in Kafka that no other cluster writes "
                    + client.getTopic());
          }
        });
  }

  boolean needsReadOnlyStart() {
    return mayHaveEarlierWriter && !storedClaim.get().isHeld();
  }

  boolean isReadOnly() {
    return watchedOffsets != null;
  }

  /**
   * Returns the partitions' end offsets. A scan cannot pass an open transaction, so with one this
   * acts as {@link #endReadOnlyPhase}.
   */
  CompletableFuture<long[]> startReadOnlyPhase(
      Supplier<CompletableFuture<List<PartitionOffsets>>> offsetRequest) {
    return offsetRequest
        .get()
        .thenCompose(
            offsets -> {
              watchedOffsets = offsets;
              return offsets.stream()
                      .allMatch(bounds -> bounds.stableOffset() == bounds.endOffset())
                  ? CompletableFuture.completedFuture(
                      offsets.stream().mapToLong(PartitionOffsets::endOffset).toArray())
                  : endReadOnlyPhase(offsetRequest);
            });
  }

  /**
   * Watches the partitions, and always fails: permanently if another producer has written to them,
   * and otherwise so that the task initializes again, this time with a producer.
   */
  CompletableFuture<long[]> endReadOnlyPhase(
      Supplier<CompletableFuture<List<PartitionOffsets>>> offsetRequest) {
    List<PartitionOffsets> earlier = Objects.requireNonNull(watchedOffsets);
    watchedOffsets = null;
    CompletableFuture<Boolean> watchEnd = new CompletableFuture<>();
    client
        .thread()
        .scheduleAction(
            needsReadOnlyStart() ? watchDuration.toNanos() : 0, () -> watchEnd.complete(true));
    TransactionCoordinator adoption = new TransactionCoordinator(client, ids.formatAdoptionId());
    return watchEnd
        .thenCompose(ignored -> offsetRequest.get())
        .thenAccept(later -> checkNoGrowth(earlier, later))
        .thenCompose(ignored -> registerId(adoption))
        .thenApply(
            ignored -> {
              mayHaveEarlierWriter = false;
              throw new KafkaException(
                  "No cluster of an earlier release writes "
                      + client.getTopic()
                      + ", so this one adopts it");
            });
  }

  /**
   * Other clusters skip an acquired generation that has no holder id, so that id must exist before
   * the first row. The coordinators register it only in their next round.
   */
  private CompletableFuture<Void> registerMissingHolder(int generation) {
    CompletableFuture<Void> done = CompletableFuture.allOf();
    if (generation == TopicClaim.INITIAL.generation()) {
      return done;
    }
    TransactionCoordinator holder =
        new TransactionCoordinator(client, ids.formatHolderId(generation));
    return holder.checkExistence().thenCompose(exists -> exists ? done : registerId(holder));
  }

  private CompletableFuture<Boolean> checkLockExistence(int generation) {
    String probeId = ids.formatProbeId(generation, taskIndex);
    if (probe == null || !probe.getTransactionalId().equals(probeId)) {
      probe = new TransactionCoordinator(client, probeId);
    }
    // The last coordinator's address may have passed to another cluster.
    probe.invalidateCoordinator();
    return probe.checkExistenceAtLeader(ids.formatLockId(generation));
  }

  private CompletableFuture<Void> registerId(TransactionCoordinator id) {
    return Retry.repeatAttempt(
            client.thread(),
            KafkaResultWriter.TIMEOUT,
            () -> id.initializeProducer(ProducerIdAndEpoch.NONE))
        .thenAccept(producer -> {});
  }

  /** One offset can be the marker of a dead predecessor's transaction. */
  private void checkNoGrowth(List<PartitionOffsets> earlier, List<PartitionOffsets> later) {
    if (IntStream.range(0, earlier.size())
        .anyMatch(index -> later.get(index).endOffset() > earlier.get(index).endOffset() + 1)) {
      throw OtherWriterDetector.createFailure(client, "is writing to this sink's partitions");
    }
  }
}

package dev.braid.core.origin;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.state.format.BackupManifest;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.object.ObjectStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits until the workers have stored every base checkpoint of a new job, asks Kafka what it has of
 * the rest, and plans the start. It only reads, and a base never changes, so any coordinator can
 * repeat it.
 */
public final class StartPreparation {

  private static final Logger LOG = LoggerFactory.getLogger(StartPreparation.class);
  private static final int MAX_CONCURRENT_READS = 16;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The outcome.
   *
   * @param job has an origin that is started or refused
   * @param highestEpoch the highest epoch that has written a base checkpoint, or that the job's
   *     rescale names
   * @param frozenRecords the checkpoint records that the job takes over with a rescale
   */
  public record Plan(
      JobTopology job, int highestEpoch, Map<TaskId, CheckpointRecord> frozenRecords) {}

  private final JobTopology job;
  private final ObjectStore store;
  private final InputInspector inspector;
  private final Clock clock;
  private final Map<TaskId, CheckpointRecord> frozenRecords;
  private final BaseSummary summary;
  private final Deque<TaskId> unreadTasks = new ArrayDeque<>();
  private int requestCount;
  private long nextRequestNanos;
  private boolean isClosed;
  private @Nullable Plan plan;

  /**
   * {@code frozenRecords} has the original's record of each owner whose horizon a rescale has
   * frozen.
   */
  public StartPreparation(
      JobTopology job,
      Map<TaskId, CheckpointRecord> frozenRecords,
      ObjectStore store,
      InputInspector inspector,
      Clock clock) {
    this.job = job;
    this.store = store;
    this.inspector = inspector;
    this.clock = clock;
    this.frozenRecords = frozenRecords;
    this.summary = new BaseSummary(job);
    frozenRecords.forEach(
        (owner, record) ->
            summary.recordDiscardedWindows(owner, record.getRecordedHorizonMillis()));
    this.nextRequestNanos = clock.getNanos();
    job.listTasks().stream()
        .filter(task -> task.kind() != TaskKind.SINK && !job.parallelism().awaitsSplit(task))
        .forEach(unreadTasks::add);
  }

  /** Sends the requests that are due, and returns the plan once it exists. */
  public @Nullable Plan pollPlan() {
    sendRequests();
    return plan;
  }

  /** Returns whether the plan applies to {@code current}. */
  public boolean isFor(JobTopology current) {
    return job.equals(current);
  }

  public void close() {
    isClosed = true;
  }

  private void sendRequests() {
    if (isClosed || plan != null || clock.getNanos() < nextRequestNanos) {
      return;
    }
    while (requestCount < MAX_CONCURRENT_READS && !unreadTasks.isEmpty()) {
      requestCount++;
      readBase(unreadTasks.removeFirst());
    }
    if (requestCount == 0) {
      requestCount++;
      inspectInput();
    }
  }

  private void readBase(TaskId task) {
    store.get(
        job.getBackupPrefix(task) + BackupManifest.OBJECT_NAME,
        createReadCallback(
            task,
            object -> {
              Manifest checkpoint = BackupManifest.decode(object.content()).checkpoint();
              if (checkpoint == null) {
                throw new FormatException("the backup manifest has no checkpoint");
              }
              // The copy ends with this object.
              store.getRange(
                  job.getStoragePrefix(task) + ObjectName.ofCheckpoint(checkpoint.id()),
                  0,
                  1,
                  createReadCallback(
                      task,
                      firstByte -> {
                        summary.recordBase(task, checkpoint);
                        requestCount--;
                        sendRequests();
                      }));
            }));
  }

  private <T> Callback<Optional<T>> createReadCallback(TaskId task, Consumer<T> onPresent) {
    Consumer<Exception> onFailure =
        failure -> {
          unreadTasks.addFirst(task);
          handleFailure("read the base checkpoint of " + job.getTaskName(task), failure);
        };
    return Callback.of(
        result -> {
          if (result.isEmpty()) {
            unreadTasks.addFirst(task);
            delayRequests(POLL_INTERVAL_NANOS);
            return;
          }
          try {
            onPresent.accept(result.get());
          } catch (FormatException corruption) {
            onFailure.accept(corruption);
          }
        },
        onFailure);
  }

  private void inspectInput() {
    inspector.requestOffsets(
        job,
        summary.listQueries(),
        Callback.of(
            answers ->
                plan =
                    new Plan(
                        summary.planStart(answers, clock.getWallMillis()),
                        summary.getHighestEpoch(),
                        frozenRecords),
            failure -> handleFailure("get the offsets of the input topic", failure)));
  }

  private void handleFailure(String action, Exception failure) {
    LOG.warn("Cannot {} for job {}, retrying: {}", action, job.name(), failure.toString());
    delayRequests(RETRY_DELAY_NANOS);
  }

  /** Ends one request, and delays all further ones. */
  private void delayRequests(long delayNanos) {
    requestCount--;
    nextRequestNanos = clock.getNanos() + delayNanos;
  }
}

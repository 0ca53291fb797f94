package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.source.ChunkBudget;
import dev.braid.core.source.ReplayBasis;
import dev.braid.core.source.ReplayTask;
import dev.braid.core.source.SourceTask;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ReplayTask} whenever the source task of one epoch cannot serve recovering
 * receivers. The replay task is a part of that epoch, so whatever fences the epoch fences it too
 * (R6). See journal/replay-tasks.md.
 */
final class ReplayRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayRunner.class);

  /** A source task that has not started this long after its fence counts as stuck. */
  private static final long START_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private enum Phase {
    /** The source task is restoring its checkpoint. */
    BEFORE_SOURCE,
    /** The source task has started, and may still be far behind the cursors of receivers. */
    BESIDE_SOURCE,
    /** The source task is held or has failed. */
    AFTER_SOURCE,
    /** The epoch has stopped, or its input is in doubt. Only the start of its source ends this. */
    DISABLED
  }

  private final ChunkBudget chunkBudget;
  private final TaskExecutors.TaskExecutor executor;
  private final Function<Consumer<Runnable>, TaskContext> contextFactory;
  private Phase phase;
  private @Nullable SourceTask source;
  private @Nullable ReplayBasis finalBasis;
  private @Nullable TaskContext context;
  private @Nullable ReplayTask task;
  private @Nullable SourceChecksum inheritedPosition;
  private @Nullable SourceChecksum polledPosition;
  private int taskCount;
  private long sentOffset;

  /** Bounds the heads of replay tasks until the source task starts. */
  private long maxHead = Long.MAX_VALUE;

  private long backfilledRecordCount;
  private long startDeadlineNanos = Clock.NEVER;
  private long deadlineNanos = Clock.NEVER;

  /**
   * Creates a runner, which does nothing unless {@code isSource}.
   *
   * @param contextFactory creates a context of the epoch with the given event handler
   */
  ReplayRunner(
      boolean isSource,
      ChunkBudget chunkBudget,
      TaskExecutors.TaskExecutor executor,
      Function<Consumer<Runnable>, TaskContext> contextFactory) {
    this.phase = isSource ? Phase.BEFORE_SOURCE : Phase.DISABLED;
    this.chunkBudget = chunkBudget;
    this.executor = executor;
    this.contextFactory = contextFactory;
  }

  /** Takes the task that the epoch has restored, or null once it has discarded that. */
  void setSource(@Nullable Task restoredTask) {
    source = restoredTask instanceof SourceTask sourceTask ? sourceTask : null;
  }

  /** Must precede the start of the source task, and the first {@link #step}. */
  void setInheritedPosition(@Nullable SourceChecksum position) {
    inheritedPosition = position;
  }

  void handlePlacement(JobPlacement placement) {
    if (context != null) {
      context.setPlacement(placement);
    }
    if (task != null) {
      task.handlePlacement();
    }
  }

  /** Must precede {@link Task#start}, so that the source's head covers the replays (R7). */
  void prepareSourceStart() {
    if (source != null) {
      phase = Phase.BESIDE_SOURCE;
      maxHead = Long.MAX_VALUE;
      closeTask();
      source.setReplayedOffset(sentOffset);
      // A replay task sends nothing before it has checked inheritedPosition.
      source.checkInheritedPosition(selectLater(inheritedPosition, polledPosition));
    }
  }

  /** Must precede {@link Task#tryHalt}, so that the stored head covers the replays (R14). */
  void prepareSourceHalt() {
    enterPhase(Phase.DISABLED);
    if (source != null) {
      source.setReplayedOffset(sentOffset);
    }
  }

  /** Must be called before the source task is discarded and {@code finalState} is reported. */
  void prepareSourceEnd(TaskState finalState, Diagnosis diagnosis) {
    if (source != null && finalState != TaskState.STOPPED) {
      SourceTask endedSource = source;
      runGuarded(() -> finalBasis = endedSource.createReplayBasis());
    }
    boolean permitsReplays =
        finalState == TaskState.HELD
            || (finalState == TaskState.FAILED && permitsReplays(diagnosis.kind()));
    enterPhase(permitsReplays ? Phase.AFTER_SOURCE : Phase.DISABLED);
  }

  /** Returns whether {@code message} has to be kept from the source task. */
  boolean interceptMessage(Message message) {
    if (!isSourceUnavailable() || message.header().type() != MessageType.DELTA_STATUS) {
      return false;
    }
    boolean[] isTaken = {false};
    runGuarded(() -> isTaken[0] = offerStatus(message));
    // A source task that has not started only collects subscriptions.
    return isTaken[0] && phase == Phase.BESIDE_SOURCE;
  }

  boolean isDue(long nowNanos) {
    return nowNanos >= deadlineNanos;
  }

  /**
   * Returns the time of the next call. The worker must hold its lease, and every earlier epoch must
   * be fenced.
   */
  long step(long nowNanos) {
    if (!isSourceUnavailable()) {
      closeTask();
      return Clock.NEVER;
    }
    if (task == null && phase != Phase.BESIDE_SOURCE && !hasSourceHead()) {
      // This does not wait for a receiver, because the head would rise with the outage's length.
      startDeadlineNanos = Math.min(startDeadlineNanos, nowNanos + START_TIMEOUT_NANOS);
      if (nowNanos < startDeadlineNanos) {
        return startDeadlineNanos;
      }
      runGuarded(this::openTask);
    }
    ReplayTask current = task;
    if (current != null && isDue(nowNanos)) {
      deadlineNanos = Clock.NEVER;
      runGuarded(() -> scheduleStep(current.step(nowNanos)));
      runGuarded(this::maybeLowerHead);
    }
    return deadlineNanos;
  }

  /**
   * Returns the last batch that the epoch may have sent, if that is later than at the last call.
   */
  @Nullable SourceChecksum pollSentPosition() {
    SourceChecksum previous = polledPosition;
    polledPosition =
        selectLater(
            selectLater(previous, source == null ? null : source.findSentPosition()),
            task == null ? null : task.findSentPosition());
    return Objects.equals(polledPosition, previous) ? null : polledPosition;
  }

  void collectStatistics(TaskStatistics statistics) {
    long recordCount = backfilledRecordCount + (task == null ? 0 : task.getBackfilledRecordCount());
    if (recordCount > 0) {
      statistics.values().merge(TaskMetric.BACKFILLED_RECORDS, recordCount, Long::sum);
    }
  }

  /** A skip of lost input relies on the failure's head, which no replay may pass. */
  private static boolean permitsReplays(Diagnosis.Kind failure) {
    return switch (failure) {
      case EXTERNAL, STATE_LOST, STATE_OUTDATED, FUNCTION_FAILED -> true;
      default -> false;
    };
  }

  private static @Nullable SourceChecksum selectLater(
      @Nullable SourceChecksum first, @Nullable SourceChecksum second) {
    return first == null ? second : second == null ? first : first.selectLater(second);
  }

  private boolean isSourceUnavailable() {
    return phase != Phase.DISABLED && (source == null || !source.isPublishing());
  }

  private boolean hasSourceHead() {
    return source != null ? source.hasHead() : finalBasis != null && finalBasis.hasHead();
  }

  private boolean offerStatus(Message message) {
    DeltaStatus status = DeltaStatus.readFrom(message.copyPayload().payload());
    boolean isSelected =
        status.isRecovering()
            && (phase != Phase.BESIDE_SOURCE
                || (source != null && source.isFarBehind(status.cursor())));
    // A source task has a head only after its fence.
    if (task == null && isSelected && hasSourceHead()) {
      openTask();
    }
    if (task == null) {
      return false;
    }
    scheduleStep(0);
    return task.offerStatus(message.copyPayload(), status, isSelected);
  }

  /**
   * Replaces a task that waits for an Avro schema by one whose head is that record. A running
   * source task could pass the record meanwhile, and lowers its own head (R7).
   */
  private void maybeLowerHead() {
    OptionalLong unreadOffset =
        task == null || phase == Phase.BESIDE_SOURCE
            ? OptionalLong.empty()
            : task.findUnreadOffset();
    if (unreadOffset.isPresent()) {
      maxHead = unreadOffset.getAsLong();
      closeTask();
      openTask();
    }
  }

  private void openTask() {
    context = contextFactory.apply(this::handleEvent);
    ReplayBasis basis = source != null ? source.createReplayBasis() : finalBasis;
    task =
        new ReplayTask(
            context,
            ++taskCount,
            basis != null ? basis : ReplayBasis.createEmpty(context),
            maxHead,
            hasSourceHead() ? null : inheritedPosition,
            chunkBudget);
    scheduleStep(0);
  }

  private void enterPhase(Phase newPhase) {
    if (phase != newPhase && phase != Phase.DISABLED) {
      phase = newPhase;
      closeTask();
    }
  }

  private void closeTask() {
    if (context != null) {
      context.close();
      context = null;
    }
    if (task != null) {
      sentOffset = Math.max(sentOffset, task.getSentOffset());
      backfilledRecordCount += task.getBackfilledRecordCount();
      task.close();
      task = null;
    }
    deadlineNanos = Clock.NEVER;
  }

  private void scheduleStep(long nanos) {
    deadlineNanos = Math.min(deadlineNanos, nanos);
  }

  private void handleEvent(Runnable action) {
    scheduleStep(0);
    runGuarded(action);
  }

  /** A failure ends only the replays. The source task finds and reports a lasting cause itself. */
  private void runGuarded(Runnable action) {
    try {
      executor.execute(action);
    } catch (PermanentFailureException failure) {
      LOGGER.warn("Replays have to wait for task {}: {}", getName(), failure.getMessage());
      enterPhase(Phase.DISABLED);
    } catch (RuntimeException failure) {
      LOGGER.error("The replay task of {} has crashed", getName(), failure);
      enterPhase(Phase.DISABLED);
    }
  }

  private String getName() {
    return contextFactory.apply(this::handleEvent).getName();
  }
}

package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.lease.Lease;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.routing.Shard;
import dev.braid.core.source.SourceTask;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.core.task.LoopServices;
import dev.braid.core.task.ReusedEpochException;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskBackup;
import dev.braid.state.UnreadableSegmentException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one epoch of a task through its {@link TaskState states}. It loads the checkpoint at once,
 * so that loading and replay overlap with the wait for the fence. If that checkpoint turns out not
 * to be the newest, it loads again (R6).
 */
final class TaskRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskRunner.class);

  private final HostEnvironment environment;
  private final LoopServices services;
  private final Lease lease;
  private final FinalWritePacer finalWrites;
  private final Runnable stepRequester = this::requestStep;
  private final TaskExecutors.TaskExecutor executor;
  private final ReplayRunner replays;

  /**
   * Null unless the epoch only copies its base checkpoint. The job's start begins the next epoch.
   */
  private final @Nullable BaseCopyRunner baseCopy;

  /** Null unless the epoch only preloads its parent (R16). The split begins the next epoch. */
  private final @Nullable TaskPreloader parentPreload;

  /** That of the epoch's start, whose number of owners a source or partial task keeps. */
  private final Parallelism parallelism;

  /** That of the epoch's start. A task cannot widen its rows without a new epoch. */
  private final int layoutGeneration;

  private final BackupRequests backupRequests = new BackupRequests();
  private TaskAssignment assignment;
  private JobPlacement placement;
  private TaskState state = TaskState.RESTORING;
  private @Nullable LoadedTask loaded;

  /** The output buffer that a moving source's preload has filled, until the task starts. */
  private @Nullable EarlyLoad refill;

  private boolean hasLoadedBeforeFence;
  private boolean isLoadedAfterFence;
  private boolean isCheckingNewest;
  private boolean hasBeenRunning;
  private int preparedOwnerCount;
  private CheckpointRecord reportedCheckpoints = CheckpointRecord.NONE;
  private long restoredBytes;
  private @Nullable String endCause;
  private Diagnosis diagnosis = Diagnosis.EXTERNAL;
  private StopProgress stopProgress = StopProgress.NONE;
  private @Nullable StopActivity stopActivity;
  private List<ResultLoss> resultLosses = List.of();
  private long deadlineNanos;
  private long holdEndNanos;
  private long handoverRequestNanos;

  TaskRunner(
      HostEnvironment environment,
      LoopServices services,
      Lease lease,
      FinalWritePacer finalWrites,
      TaskAssignment assignment,
      JobPlacement placement) {
    this.environment = environment;
    this.services = services;
    this.lease = lease;
    this.finalWrites = finalWrites;
    this.executor = environment.taskExecutors().createExecutor(assignment);
    this.replays =
        new ReplayRunner(
            assignment.task().kind() == TaskKind.SOURCE && !placement.getTopology().awaitsStart(),
            environment.chunkBudget(),
            executor,
            this::createContext);
    this.baseCopy =
        placement.getTopology().awaitsStart()
            ? new BaseCopyRunner(
                environment.stores(),
                environment.connectors(),
                placement.getTopology(),
                assignment.task(),
                () -> deadlineNanos = 0)
            : null;
    replays.setInheritedPosition(assignment.inheritedPosition());
    this.assignment = assignment;
    this.placement = placement;
    this.parallelism =
        TaskContext.selectEpochTopology(
                placement.getTopology(), assignment.task(), assignment.epoch())
            .parallelism();
    this.layoutGeneration = placement.getTopology().getLayoutGeneration(assignment.task());
    this.parentPreload =
        baseCopy == null && parallelism.awaitsSplit(assignment.task())
            ? createParentPreload()
            : null;
    sendReport();
  }

  /** Continues with {@code early} as this new epoch's load from before the fence. */
  void adoptLoad(EarlyLoad early) {
    loaded = early.transferLoad(this::handleEvent);
    hasLoadedBeforeFence = loaded != null;
    handleLoadedEvent(current -> current.handlePlacement(placement));
  }

  void adoptRefill(@Nullable EarlyLoad preloadRefill) {
    refill = preloadRefill;
  }

  TaskAssignment getAssignment() {
    return assignment;
  }

  /** See {@link TaskHost#pollBackups}. */
  boolean pollBackup(long requestId) {
    return state.isPublishing()
        && loaded != null
        && loaded
            .findBackup()
            .filter(backup -> backupRequests.pollBackup(backup, requestId))
            .isPresent();
  }

  int getEpoch() {
    return assignment.epoch();
  }

  /** Returns whether the epoch has neither been running nor ended. */
  boolean isRecovering() {
    return !hasBeenRunning && !hasEnded() && parentPreload == null;
  }

  boolean isSource() {
    return assignment.task().kind() == TaskKind.SOURCE;
  }

  boolean isRestored() {
    return loaded != null && loaded.getTask() != null;
  }

  void handleAssignment(TaskAssignment newAssignment, JobPlacement newPlacement) {

    if (state != TaskState.HELD && countRebuilds(newPlacement) != countRebuilds(placement)) {
      // An idle sink task does not notice that its topic was deleted, or fails during the repair.
      restart(0, "its result topic was replaced");
    }
    if (!getKafkaAddress(newPlacement).equals(getKafkaAddress(placement))) {
      restart(0, "its bootstrap_servers have changed");
    } else if (isSource()
        && !Objects.equals(getRegistryUrl(newPlacement), getRegistryUrl(placement))) {
      restart(0, "its schema_registry_url has changed");
    }
    if (hasOtherOutput(newPlacement.getTopology())) {
      restart(0, "its commit_interval_ms or its view's columns have changed");
    }
    if (parentPreload != null && parentPreload.isOutdated(newPlacement.getTopology())) {
      restart(0, "the job or its parent's storage prefix has changed");
    }
    if (!hasEnded() && hasOtherSenders(newPlacement.getTopology())) {
      restart(0, TaskReport.SPLIT_CAUSE);
    }
    if (newAssignment.isHandingOver() && !assignment.isHandingOver()) {
      handoverRequestNanos = services.clock().getNanos();
    }
    if (newAssignment.needsFinalCheckpoint() && !assignment.needsFinalCheckpoint()) {
      holdEndNanos = 0;
    } else if (assignment.needsFinalCheckpoint() && !newAssignment.needsFinalCheckpoint()) {
      finalWrites.releasePermit(stepRequester);
      Task task = loaded == null ? null : loaded.getTask();
      if (task != null) {
        handleEvent(task::abandonFinalCheckpoint);
      }
    }
    boolean hasGainedSink =
        LoadedTask.hasGainedSink(
            assignment.task(), placement.getTopology(), newPlacement.getTopology());
    boolean hadOutdatedLayout = hasOutdatedLayout();
    assignment = newAssignment;
    placement = newPlacement;
    setStopProgress(stopProgress.withRequestId(assignment.stopRequestId()));
    replays.setInheritedPosition(assignment.inheritedPosition());
    replays.handlePlacement(newPlacement);
    handleLoadedEvent(current -> current.handlePlacement(newPlacement));
    if (!isRestored() && loaded != null && loaded.isOutdated()) {
      // The task would be created with the sink, on a store that was opened without its mark.
      restart(0, "a sink was added");
    } else if (hasOutdatedLayout() && !isRestored() && !hasEnded()) {
      restart(0, "aggregates were appended to its view");
    } else if ((hasGainedSink || hasOutdatedLayout() != hadOutdatedLayout)
        && state != TaskState.RESTORING
        && !hasEnded()) {
      sendReport();
    }
    deadlineNanos = 0;
  }

  void handleMessage(Message message) {
    if (baseCopy != null || parentPreload != null || isFromUnknownChild(message.header())) {
      return;
    }
    if (loaded == null && state == TaskState.RESTORING) {
      handleEvent(this::maybeLoadCheckpoint);
    }
    if (!replays.interceptMessage(message)) {
      handleLoadedEvent(current -> current.handleMessage(message));
    }
  }

  /** A task that is not restored yet has no subscription that a notice could belong to. */
  void handleNotice(int partition, DeltaFrame notice, SourceProgress progress) {
    Task task = loaded == null ? null : loaded.getTask();
    if (task != null) {
      handleEvent(() -> task.handleNotice(partition, notice, progress));
    }
  }

  /** Steps the task if it is due and {@code hasLease}, and returns the time of the next call. */
  long step(long nowNanos, boolean hasLease) {
    long epochDeadline = stepEpoch(nowNanos, hasLease);
    if (!hasLease || !assignment.permitsStart()) {
      return epochDeadline;
    }
    long replayDeadline = replays.step(nowNanos);
    SourceChecksum position = replays.pollSentPosition();
    if (position != null) {
      environment.listener().handleSentPosition(assignment.jobId(), assignment.task(), position);
    }
    return Math.min(epochDeadline, replayDeadline);
  }

  private long stepEpoch(long nowNanos, boolean hasLease) {
    if (state == TaskState.HELD) {
      if (nowNanos < holdEndNanos && !assignment.isHandingOver()) {
        return holdEndNanos;
      }
      setState(TaskState.STOPPED);
    }
    if (assignment.isHandingOver() && !state.isPublishing() && state != TaskState.STOPPED) {
      stop();
    }
    if ((hasEnded() && !isHalted()) || !hasLease) {
      return Clock.NEVER;
    }
    if (parentPreload != null) {
      return parentPreload.step(nowNanos);
    }
    if (nowNanos >= deadlineNanos) {
      deadlineNanos = Clock.NEVER;
      runGuarded(() -> stepTask(nowNanos));
    }
    return state == TaskState.HELD ? holdEndNanos : deadlineNanos;
  }

  boolean isDue(long nowNanos) {
    if (parentPreload != null) {
      return parentPreload.isDue(nowNanos);
    }
    return nowNanos >= deadlineNanos || replays.isDue(nowNanos);
  }

  /**
   * Discards the task's memory, as a crash would. It asks for a new epoch after {@code holdNanos}.
   */
  void restart(long holdNanos, String cause) {
    if (state != TaskState.STOPPED) {
      holdEndNanos = services.clock().getNanos() + holdNanos;
      endEpoch(TaskState.HELD, cause);
    }
  }

  void stop() {
    endEpoch(TaskState.STOPPED, endCause);
  }

  TaskStatistics collectStatistics() {
    TaskStatistics statistics =
        new TaskStatistics(
            assignment.jobId(),
            assignment.task(),
            getEpoch(),
            new EnumMap<>(TaskMetric.class),
            new ArrayList<>(),
            new ArrayList<>());
    statistics.values().put(TaskMetric.RESTORED_BYTES, getRestoredBytes());
    LoadedTask current = loaded;
    Task task = current == null ? null : current.getTask();
    if (current != null && task != null) {
      statistics.values().put(TaskMetric.RESTORE_PENDING_BYTES, current.getPendingBytes());
      statistics.values().put(TaskMetric.UNCACHED_BYTES, current.getUncachedBytes());
      statistics.values().put(TaskMetric.STATE_BYTES, current.getStateBytes());
      if (placement.getTopology().inheritsState(assignment.task())) {
        statistics.values().put(TaskMetric.INHERITED_BYTES, current.getInheritedBytes());
      }
      current
          .findBackup()
          .ifPresent(
              backup ->
                  statistics
                      .values()
                      .put(
                          TaskMetric.BACKUP_AGE_MILLIS,
                          TimeUnit.NANOSECONDS.toMillis(backup.getAgeNanos())));
      executor.collectStatistics(statistics);
      task.collectStatistics(statistics);
    }
    if (current != null) {
      current.findBackupProblem().ifPresent(statistics.problems()::add);
    }
    replays.collectStatistics(statistics);
    return statistics;
  }

  /** The child subscribes again once this task has restarted with the new number of owners. */
  private boolean isFromUnknownChild(MessageHeader header) {
    return (header.type() == MessageType.DELTA_STATUS || header.type() == MessageType.ROW_STATUS)
        && Shard.countCoveredReceivers(parallelism, header) == 0;
  }

  private TaskPreloader createParentPreload() {
    return new TaskPreloader(
        environment,
        placement.getTopology(),
        createParentAssignment(/* isStandby= */ false),
        this::handleParentPreload);
  }

  /**
   * {@link TaskState#CATCHING_UP} tells the coordinators that the child is ready for the split. It
   * may then wait for minutes, so it lists its parent only as often as a standby does.
   */
  private void handleParentPreload() {
    if (state == TaskState.RESTORING) {
      setState(TaskState.CATCHING_UP);
      Objects.requireNonNull(parentPreload)
          .handleAssignment(createParentAssignment(/* isStandby= */ true));
    }
  }

  private PreloadAssignment createParentAssignment(boolean isStandby) {
    return new PreloadAssignment(
        assignment.jobId(), parallelism.findCurrentOwner(assignment.task()), isStandby);
  }

  private void stepCopy(BaseCopyRunner copy, long nowNanos) {
    long copyDeadline = copy.step(nowNanos);
    deadlineNanos = Math.min(deadlineNanos, copyDeadline);
    // A stop need not wait, since the next epoch continues the copy.
    StopProgress complete =
        new StopProgress(
            assignment.stopRequestId(), FinalCheckpoint.DELIVERED, 0, computeSinkVersion(), 0);
    if (assignment.needsFinalCheckpoint() && !complete.equals(stopProgress)) {
      stopProgress = complete;
      sendReport();
    }
  }

  private void stepTask(long nowNanos) {
    if (baseCopy != null) {
      stepCopy(baseCopy, nowNanos);
      return;
    }
    maybeLoadCheckpoint();
    LoadedTask current = loaded;
    if (current == null) {
      return;
    }
    long storeDeadline = current.stepStore(nowNanos);
    deadlineNanos = Math.min(deadlineNanos, storeDeadline);
    Task task = current.getTask();
    if (task == null) {
      updateStopActivity(current, /* scanStepCount= */ 0, nowNanos);
      return;
    }
    if (isHalted()) {
      long haltDeadline = task.step(nowNanos);
      deadlineNanos = Math.min(deadlineNanos, haltDeadline);
      updateHaltDiagnosis(task);
      return;
    }
    replays.setSource(task);
    if (state == TaskState.RESTORING && assignment.permitsStart()) {
      maybeStartTask(current, task);
    }
    if (assignment.isHandingOver() && task.prepareHandover(handoverRequestNanos)) {
      stop();
      return;
    }
    updateFinalCheckpoint(current, task);
    long taskDeadline = task.step(nowNanos);
    updateResultLosses(task);
    updateFinalCheckpoint(current, task);
    updateStopActivity(current, task.countScanSteps(), nowNanos);
    deadlineNanos = Math.min(deadlineNanos, taskDeadline);
    CheckpointRecord checkpoints = task.describeCheckpoints();
    if (!checkpoints.equals(reportedCheckpoints)) {
      reportedCheckpoints = checkpoints;
      sendReport();
    }
    updateRescaleProgress(current, task);
    if (state != TaskState.RESTORING && task.isPublishing()) {
      setState(task.isCurrent() ? TaskState.RUNNING : TaskState.LAGGING);
    } else if (state != TaskState.RESTORING) {
      setState(TaskState.CATCHING_UP);
    }
  }

  private void updateFinalCheckpoint(LoadedTask current, Task task) {
    if (!assignment.needsFinalCheckpoint()) {
      return;
    }
    long taskCount = placement.getTopology().countTasks();
    current.setFinalWritesPermitted(finalWrites.hasPermit(stepRequester, taskCount));
    FinalCheckpoint progress = task.prepareFinalCheckpoint();
    // Sources are few, and all other tasks wait for them.
    if (progress == FinalCheckpoint.PENDING && !isSource() && state != TaskState.RESTORING) {
      finalWrites.requestPermit(stepRequester, taskCount);
    } else {
      finalWrites.releasePermit(stepRequester);
    }
    long offsetSum = progress.compareTo(FinalCheckpoint.COMPLETE) < 0 ? 0 : task.sumInputOffsets();
    setStopProgress(
        new StopProgress(
            assignment.stopRequestId(),
            progress,
            offsetSum,
            computeSinkVersion(),
            stopProgress.activityCount()));
  }

  private long computeSinkVersion() {
    return switch (assignment.task().kind()) {
      case AGGREGATE -> placement.sumSinkEpochs(assignment.task().stage());
      case SINK -> countRebuilds(placement);
      case SOURCE, PARTIAL -> 0;
    };
  }

  private void updateStopActivity(LoadedTask current, long scanStepCount, long nowNanos) {
    if (!assignment.needsFinalCheckpoint()) {
      stopActivity = null;
      return;
    }

    StopActivity activity =
        stopActivity == null
            ? new StopActivity(nowNanos, collectStatistics(), scanStepCount)
            : stopActivity;
    stopActivity = activity;
    if (nowNanos >= activity.getNextCheckNanos()
        && (activity.checkActivity(nowNanos, collectStatistics(), scanStepCount)
            || current.isWritingCheckpoint()
            || current.findBackup().filter(TaskBackup::isCopying).isPresent())) {
      setStopProgress(stopProgress.countActivity());
    }
    deadlineNanos = Math.min(deadlineNanos, activity.getNextCheckNanos());
  }

  private void setStopProgress(StopProgress progress) {
    // A task that is restoring answers no request, but reports its activity.
    if (!progress.equals(stopProgress)
        && (state != TaskState.RESTORING
            || (progress.requestId() == StopProgress.NO_REQUEST && baseCopy == null))
        && !hasEnded()) {
      stopProgress = progress;
      sendReport();
    }
  }

  private void updateResultLosses(Task task) {
    List<ResultLoss> currentLosses = task.listResultLosses();
    if (state != TaskState.RESTORING && !currentLosses.equals(resultLosses)) {
      resultLosses = currentLosses;
      sendReport();
    }
  }

  private void maybeLoadCheckpoint() {
    if (loaded == null && (assignment.isFenced() || !hasLoadedBeforeFence)) {
      isLoadedAfterFence = assignment.isFenced();
      hasLoadedBeforeFence |= !isLoadedAfterFence;
      loaded = new LoadedTask(environment, createContext(this::handleEvent), isLoadedAfterFence);
    }
  }

  private TaskContext createContext(Consumer<Runnable> eventHandler) {
    return new TaskContext(
        services,
        lease,
        placement,
        assignment.task(),
        getEpoch(),
        isLoadedAfterFence,
        eventHandler);
  }

  private void maybeStartTask(LoadedTask current, Task task) {
    current.checkEpochIsUnused();
    if (!isCheckingNewest) {
      isCheckingNewest = true;
      current.checkStillNewest(
          isNewest -> {
            if (isNewest) {
              startTask(task);
            } else if (isLoadedAfterFence) {
              restart(0, "its backup is newer than the restored checkpoint");
            } else {
              discardLoadedTask();
            }
          });
    }
  }

  private void startTask(Task task) {
    if (refill != null && task instanceof SourceTask source) {
      source.continueRefill(refill.findSource());
    }
    closeRefill();
    replays.prepareSourceStart();
    task.start();
    setState(TaskState.CATCHING_UP);
  }

  private void closeRefill() {
    if (refill != null) {
      refill.close();
      refill = null;
    }
  }

  private void handleLoadedEvent(Consumer<LoadedTask> action) {
    LoadedTask current = loaded;
    if (current != null) {
      handleEvent(() -> action.accept(current));
    }
  }

  private void requestStep() {
    deadlineNanos = 0;
  }

  private void handleEvent(Runnable action) {
    deadlineNanos = 0;
    if (!action.equals(TaskContext.STEP_REQUEST)) {
      runGuarded(action);
    }
  }

  private void runGuarded(Runnable action) {
    try {
      executor.execute(action);
    } catch (ReusedEpochException reuse) {
      restart(0, String.valueOf(reuse.getMessage()));
    } catch (RuntimeException failure) {
      boolean isUnreadable =
          failure instanceof PermanentFailureException
              || failure instanceof UnreadableSegmentException;
      if (isUnreadable && state == TaskState.RESTORING && !isLoadedAfterFence) {
        // The predecessor may have replaced what this load was reading.
        discardLoadedTask();
        deadlineNanos = 0;
      } else if (failure instanceof PermanentFailureException permanent) {
        failTask(
            loaded == null || state != TaskState.CATCHING_UP
                ? permanent
                : loaded.explainReplayFailure(permanent));
      } else {
        LOGGER.error(
            "Task {} epoch {} has crashed and will restart", getName(), getEpoch(), failure);
        restart(environment.settings().crashHoldNanos(), failure.toString());
      }
    }
  }

  private void failTask(PermanentFailureException failure) {
    Task task = loaded == null ? null : loaded.getTask();
    boolean halts = task != null && tryHaltSource(task, failure.getDiagnosis());
    if (halts && isHalted()) {
      return;
    }
    diagnosis =
        task == null || !halts ? failure.getDiagnosis() : task.findHaltDiagnosis().orElseThrow();
    String cause =
        RepairAdvice.describeFailure(placement.getTopology(), assignment.task(), failure);
    LOGGER.error("Task {} epoch {} has stopped: {}", getName(), getEpoch(), cause);
    if (halts) {
      endCause = cause;
      stopProgress = StopProgress.NONE;
      setState(TaskState.FAILED);
    } else {
      endEpoch(TaskState.FAILED, cause);
    }
  }

  private boolean tryHaltSource(Task task, Diagnosis failure) {
    if (!isSource() || !InputLoss.isInputLoss(assignment.task(), failure)) {
      return false;
    }
    replays.prepareSourceHalt();
    deadlineNanos = 0;
    return task.tryHalt(failure);
  }

  /** Returns whether the task has failed, but still serves what it has read (R14). */
  private boolean isHalted() {
    return state == TaskState.FAILED && loaded != null;
  }

  private void updateHaltDiagnosis(Task task) {
    Diagnosis current = task.findHaltDiagnosis().orElseThrow();
    if (!current.equals(diagnosis)) {
      diagnosis = current;
      sendReport();
    }
  }

  private boolean needsHandover() {
    return state.isPublishing() && loaded != null && (loaded.isOutdated() || hasOutdatedLayout());
  }

  private boolean hasOutdatedLayout() {
    return layoutGeneration < placement.getTopology().getLayoutGeneration(assignment.task());
  }

  private void updateRescaleProgress(LoadedTask current, Task task) {
    Parallelism target = placement.getTopology().parallelism();
    if (target.rescale() != null
        && preparedOwnerCount < target.aggregateCount()
        && state != TaskState.RESTORING
        && !target.rescale().isOutdatedSender(assignment.task(), getEpoch())
        && task.isPreparedForRescale()
        && (!placement.getTopology().inheritsState(assignment.task()) || current.isIndependent())) {
      preparedOwnerCount = target.aggregateCount();
      sendReport();
    }
  }

  private boolean hasEnded() {
    return state == TaskState.HELD || state == TaskState.STOPPED || state == TaskState.FAILED;
  }

  private void endEpoch(TaskState finalState, @Nullable String cause) {
    replays.prepareSourceEnd(finalState, diagnosis);
    if (baseCopy != null) {
      baseCopy.close();
    }
    if (parentPreload != null) {
      parentPreload.close();
    }
    closeRefill();
    discardLoadedTask();
    endCause = cause;
    stopProgress = StopProgress.NONE;
    setState(finalState);
  }

  private void discardLoadedTask() {
    finalWrites.releasePermit(stepRequester);
    restoredBytes = getRestoredBytes();
    if (loaded != null) {
      loaded.close();
      loaded = null;
      isCheckingNewest = false;
      replays.setSource(null);
    }
  }

  private long getRestoredBytes() {
    return restoredBytes + (loaded == null ? 0 : loaded.getRestoredBytes());
  }

  private void setState(TaskState newState) {
    if (state != newState) {
      state = newState;
      hasBeenRunning |= state == TaskState.RUNNING;
      sendReport();
    }
  }

  private void sendReport() {
    environment
        .listener()
        .handleTaskReport(
            new TaskReport(
                assignment.jobId(),
                assignment.task(),
                getEpoch(),
                state,
                getRestoredBytes(),
                endCause,
                state == TaskState.FAILED ? diagnosis : Diagnosis.EXTERNAL,
                stopProgress,
                placement.getTopology().results().size(),
                needsHandover(),
                preparedOwnerCount,
                reportedCheckpoints,
                resultLosses,
                layoutGeneration));
  }

  private String getName() {
    return placement.getTopology().name()
        + "/"
        + placement.getTopology().getTaskName(assignment.task());
  }

  private static @Nullable String getRegistryUrl(JobPlacement job) {
    return job.getTopology().plan().source().schemaRegistryUrl();
  }

  /** Returns the empty string for a task that does not use Kafka. */
  private String getKafkaAddress(JobPlacement job) {
    JobPlan plan = job.getTopology().plan();
    return switch (assignment.task().kind()) {
      case SOURCE -> plan.source().bootstrapServers();
      case SINK -> plan.sinks().get(assignment.task().stage()).bootstrapServers();
      case PARTIAL, AGGREGATE -> "";
    };
  }

  /** Returns whether this is a sink task that {@code job} gives another interval or format. */
  private boolean hasOtherOutput(JobTopology job) {
    if (assignment.task().kind() != TaskKind.SINK) {
      return false;
    }
    JobPlan plan = placement.getTopology().plan();
    SinkPlan sink = plan.sinks().get(assignment.task().stage());
    return sink.commitIntervalMillis()
            != job.plan().sinks().get(assignment.task().stage()).commitIntervalMillis()
        || plan.views().get(sink.view()).outputColumns().size()
            != job.plan().views().get(sink.view()).outputColumns().size();
  }

  /** Returns whether this is a sink task that other owners feed in {@code job} (R16). */
  private boolean hasOtherSenders(JobTopology job) {
    TaskId task = assignment.task();
    if (task.kind() != TaskKind.SINK
        || job.parallelism().equals(placement.getTopology().parallelism())) {
      return false;
    }
    int view = job.plan().sinks().get(task.stage()).view();
    return !new KeyRouter(job)
        .listSinkSenders(view, task)
        .equals(new KeyRouter(placement.getTopology()).listSinkSenders(view, task));
  }

  private int countRebuilds(JobPlacement job) {
    return job.getTopology().repairs().countRebuilds(assignment.task());
  }
}

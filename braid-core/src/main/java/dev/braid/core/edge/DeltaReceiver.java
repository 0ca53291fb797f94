package dev.braid.core.edge;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.EventTime;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Payload;
import dev.braid.core.channel.ReplayRefusal;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.channel.Subscription;
import dev.braid.core.channel.TruncationStatus;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.metadata.StoredCursors;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.task.Checkpointer.Urgency;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.core.task.SendIntervals;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.TaskStore;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a task's delta edges, one for each source. It applies each offset once (R2),
 * grants credit (R4), and holds the sources' part of the barrier (R7).
 */
public final class DeltaReceiver implements Subscriptions.Receiver {
  /** The credit shrinks with the task's share of the worker's memory, down to this. */
  private static final int MIN_CREDIT_BYTES = 32 << 10;

  /** Applies the entries of a frame, and returns the number of deltas among them. */
  public interface EntryApplier {
    /** {@code changeTimes} is from {@link ReplayAge#estimateTimes}, or null after the download. */
    int applyEntries(int partition, ByteReader entries, @Nullable IntToLongFunction changeTimes);
  }

  private final TaskContext context;
  private final TaskStore store;
  private final int group;
  private final EntryApplier deltaApplier;
  private final Subscriptions subscriptions;
  private final Cursors cursors;
  private final ReplayVolume replayVolume;
  private final ReplayAge replayAge;
  private final BackupCursors backupCursors;
  private final String viewName;

  /** Whether this epoch has started from a state before its last checkpoints. */
  private boolean isRestoring;

  /** The partitions in which a restoring task has yet to see that Kafka can serve its replay. */
  private final BitSet unservedPartitions = new BitSet(0);

  private final boolean sealsWindows;

  /** Null unless the view has a retention. */
  private final @Nullable InputProgress inputProgress;

  private final DeferredFrames deferredFrames;
  private final PoolAccount frameMemory;
  private final EdgeProgress edgeProgress;

  /**
   * The partitions in which this task has not reached the head of a current source since its
   * restart.
   */
  private final BitSet laggingPartitions = new BitSet();

  /** The partitions whose source has lost input. A skip waits for their cursors' checkpoints. */
  private int[] haltedPartitions = new int[0];

  private final BitSet backlogPartitions = new BitSet();
  private final BitSet uncheckedPartitions = new BitSet(0);
  private final BitSet partitionsAwaitingCredit = new BitSet();
  private final BitSet partitionsWithNewLeader = new BitSet(0);

  /**
   * The {@link SourceProgress#checkProgressCount} of each of {@link #partitionsWithNewLeader} whose
   * source still waits for some owner's version check.
   */
  private final Int2IntMap checkProgressCounts = new Int2IntOpenHashMap(0);

  private final AppliedPositions appliedPositions = new AppliedPositions();

  /** By partition, the input of an owner's slots that its cursor has yet to reach. */
  private final Map<Integer, InputPosition> slotPositions = new TreeMap<>();

  /** The {@link SourceProgress#replayNumber} of each partition's last frame. The default is 0. */
  private final Int2IntMap replayNumbers = new Int2IntOpenHashMap(0);

  // These two wrap around, and are only subtracted.
  private int[] consumedBytes = new int[0];
  private int[] creditBytes = new int[0];

  private long[] completeThroughMillis = new long[0];

  /**
   * The restored time, or the time just before the last partition was added. A restarted source
   * reports no time while a producer's transaction stays open, and an added one none at first.
   */
  private long fallbackCompleteThroughMillis;

  /**
   * When the fallback time takes the place of an unknown one. Current times normally precede it.
   */
  private long restoredTimeNanos = Clock.NEVER;

  private @Nullable Barrier barrier;
  private long nextRecoveryStatusNanos;
  private boolean hasRecoveredWithAllOwners;
  private boolean hasPassedVersionCheck;
  private boolean hasOwnCheckProgress;
  private boolean hasReportedCheckProgress;
  private boolean mayFollowUncleanElection;

  /**
   * Until then the task acknowledges nothing, since it may fall back behind its checkpoints (R11).
   * Final checkpoints are the exception, because a stop must not wait for the download.
   */
  private boolean isRestoreVerified;

  private long deltaCount;
  private boolean isStopping;

  /** Whether the last checkpoint's acknowledgement was left to the periodic status. */
  private boolean hasDeferredAcknowledgement;

  /** Subscribes from the {@code stored} cursors, or from the job's start offsets. */
  public DeltaReceiver(
      TaskContext context, TaskStore store, StoredCursors stored, EntryApplier deltaApplier) {
    this.context = context;
    this.store = store;
    this.isRestoreVerified = store.isRestoreVerified();
    this.frameMemory = context.openMemoryAccount(MemoryArea.DEFERRED_FRAMES);
    this.deferredFrames = new DeferredFrames(this::applyFrame, store::isFull, frameMemory);
    this.group = context.getTopology().findGroup(context.getId().stage());
    this.deltaApplier = deltaApplier;
    this.edgeProgress = new EdgeProgress(context);
    ViewPlan view = context.getTopology().plan().views().get(context.getId().stage());
    this.viewName = view.name();
    this.isRestoring = ReplayCheck.hasLostState(context, store);
    this.sealsWindows = context.getTopology().sealsWindows(context.getId());
    this.inputProgress =
        view.findExpiringWindow().isEmpty()
            ? null
            : new InputProgress(
                context.getSettings().statusIntervalNanos() / 2,
                context.getSettings().getIdleTimeoutNanos());
    this.cursors = new Cursors(stored);
    this.replayVolume = new ReplayVolume(context, cursors);
    this.replayAge =
        new ReplayAge(
            context.getServices().clock(),
            copyCursors(),
            stored.checksums(),
            stored.completeThroughMillis());
    this.fallbackCompleteThroughMillis = stored.completeThroughMillis();
    this.backupCursors = new BackupCursors(context, store.getBackup(), cursors, group);
    this.subscriptions = new Subscriptions(context, MessageType.DELTA_STATUS, this);
    handlePlacement();
  }

  /** Takes the barrier. Heads count only on the subscriptions that are opened from here on. */
  public void start() {
    long[] restoredCursors =
        IntStream.range(0, cursors.size()).mapToLong(cursors::getCaptured).toArray();
    isRestoring |= ReplayCheck.hasLostState(context, store);
    ReplayCheck.checkReplay(context, store, restoredCursors, isRestoring);
    unservedPartitions.set(0, cursors.size(), isRestoring);
    laggingPartitions.set(0, cursors.size(), !context.isFirstEpoch());
    barrier = new Barrier(cursors.size());
    subscriptions.subscribeAll(cursors.size());
    nextRecoveryStatusNanos = context.getSendIntervals().getNextNoticeNanos(context.getNanos());
  }

  public boolean isStarted() {
    return barrier != null;
  }

  /** Declares that an earlier release captured the checkpoint during a replay of lost state. */
  public void resumeReplay() {
    isRestoring = true;
  }

  /**
   * See {@link dev.braid.core.task.Checkpointer.Subject#mayCheckpoint}. A full store takes no frame
   * until a checkpoint.
   */
  public boolean mayCheckpoint() {
    return unservedPartitions.isEmpty() || store.isFull();
  }

  /** Returns whether the task has two checkpoints, so that a successor finds at least one. */
  public boolean hasRetainedCheckpoint() {
    return isRestoreVerified && cursors.hasRetainedCheckpoint();
  }

  /** Returns whether a head of the barrier came before a truncation was excluded. */
  public boolean hasRecoveredAfterLeaderChange() {
    return !partitionsWithNewLeader.isEmpty();
  }

  /** Returns the partitions of those heads. The caller must not modify the result. */
  public BitSet getPartitionsWithNewLeader() {
    return partitionsWithNewLeader;
  }

  /**
   * Records the input of a partial task's rows. A position stays until the cursor reaches it,
   * unless a higher one has the same leader epoch and source epoch, because a loss can lie between
   * two epochs.
   */
  public void recordSlotPositions(List<InputPosition> positions) {
    appliedPositions.recordPositions(positions);
    for (InputPosition position : positions) {
      int partition = position.partition();
      if (partition >= cursors.size() || position.offset() > cursors.get(partition)) {
        slotPositions.merge(
            partition,
            position,
            (known, added) ->
                added.leaderEpoch() == known.leaderEpoch()
                        && added.getSourceEpoch() == known.getSourceEpoch()
                        && added.offset() > known.offset()
                    ? added
                    : known);
      }
    }
  }

  public List<InputPosition> captureSlotPositions() {
    return List.copyOf(slotPositions.values());
  }

  public AppliedPositions getAppliedPositions() {
    return appliedPositions;
  }

  /** Returns whether the source of such a head knew of no owner that had kept running. */
  public boolean hasRecoveredWithAllOwners() {
    return hasRecoveredWithAllOwners;
  }

  /** Declares that no result topic shows a truncation that such a head may follow. */
  public void recordVersionCheck() {
    if (!hasPassedVersionCheck) {
      hasPassedVersionCheck = true;
      partitionsWithNewLeader.stream().forEach(subscriptions::sendStatus);
    }
  }

  /** Tells the other owners, through one source, that this owner's version check has advanced. */
  public void sendCheckProgress() {
    int partition = checkProgressCounts.keySet().intStream().min().orElse(-1);
    if (partition >= 0) {
      hasOwnCheckProgress = true;
      subscriptions.sendStatus(partition);
      hasOwnCheckProgress = false;
    }
  }

  /** Returns whether a source has reported progress of a version check since the previous call. */
  public boolean pollCheckProgress() {
    boolean hasProgress = hasReportedCheckProgress;
    hasReportedCheckProgress = false;
    return hasProgress;
  }

  /**
   * Returns whether the sources of those heads know that all their owners have passed the check.
   */
  public boolean haveAllOwnersPassedVersionCheck() {
    return checkProgressCounts.isEmpty();
  }

  /** See {@link DeltaStatus#isAwaitingChecks}. */
  public boolean isAwaitingChecks(int partition) {
    return checkProgressCounts.containsKey(partition);
  }

  /** Returns whether that head's topic permits unclean elections. */
  public boolean mayFollowUncleanElection() {
    return mayFollowUncleanElection;
  }

  /** A skipped checkpoint may have sealed a window to which this epoch adds events (R15). */
  public boolean hasPassedBarrier() {
    return barrier != null
        && barrier.isPassed()
        && (!sealsWindows || store.getBackup().abandonSkippedCheckpoints());
  }

  /**
   * Returns whether the task has, since its restart, applied all that each current source had sent.
   */
  public boolean hasCaughtUp() {
    return hasPassedBarrier() && laggingPartitions.isEmpty();
  }

  public void handlePlacement() {
    List<Long> startOffsets = context.getTopology().getGroup(group).startOffsets();
    if (startOffsets.size() > consumedBytes.length) {
      cursors.addPartitions(
          context.getTopology().repairs().listInitialCursors(context.getId(), startOffsets));
      if (context.getTopology().repairs().countResets(context.getId()) > 0) {
        cursors.requireCheckpoint();
      }
      consumedBytes = Arrays.copyOf(consumedBytes, cursors.size());
      creditBytes = Arrays.copyOf(creditBytes, cursors.size());
      fallbackCompleteThroughMillis = computeLastKnownMillis();
      completeThroughMillis = Arrays.copyOf(completeThroughMillis, cursors.size());
      if (barrier != null && !barrier.isPassed()) {
        barrier.addPartitions(cursors.size());
      }
    }
    haltedPartitions =
        context.getPlacement().listInputLosses().stream()
            .map(InputLoss::task)
            .filter(task -> task.kind() == TaskKind.SOURCE && task.stage() == group)
            .mapToInt(TaskId::index)
            .toArray();
    subscriptions.followPlacement(startOffsets.size());
  }

  public void handleFrame(Message message) {
    handleFrame(
        message.header().sender().index(),
        DeltaFrame.readFrom(message.payload()),
        SourceProgress.decode(message.header().fields()));
  }

  public void handleFrame(int partition, DeltaFrame frame, SourceProgress progress) {
    if (!acceptFrame(partition, frame.subscription(), progress.replayNumber())) {
      return;
    }
    boolean isNotice = !frame.deltas().hasRemaining();
    if (!deferredFrames.offerFrame(partition, frame, progress, !hasCaughtUp() && !isNotice)) {
      // The new subscription has no credit while the store is full. The notice that answers it is
      // dropped without another one, and a later frame reveals the gap if that notice covered
      // offsets.
      if (!isNotice) {
        subscriptions.subscribe(partition);
      }
    }
    if (isNotice && deferredFrames.isBlocked()) {
      // Without a status, the source would regard this task as down and stop pacing itself (R4).
      subscriptions.sendStatus(partition);
    }
  }

  /**
   * Stops the task, unless it replays ahead of its fence, from a checkpoint that may be outdated.
   */
  public void handleRefusal(Message message) {
    ReplayRefusal refusal = ReplayRefusal.readFrom(message.payload());
    if (!subscriptions.acceptMessage(message.header().sender().index(), refusal.subscription())
        || !isStarted()) {
      return;
    }
    Diagnosis loss = refusal.diagnosis();
    if (loss.kind() != Diagnosis.Kind.STATE_LOST) {
      throw new PermanentFailureException(refusal.cause(), loss);
    }
    // Otherwise the next status repeats the subscription, and the source may know of the repair by
    // then.
    if (!context.getTopology().repairs().permitsRewind(context.getId())) {
      throw new PermanentFailureException(refusal.cause(), Diagnosis.ofKind(loss.kind()));
    }
  }

  public long step(long nowNanos) {
    if (!isRestoreVerified && store.isRestoreVerified()) {
      isRestoreVerified = true;
      subscriptions.sendAllStatuses();
    }
    if (backupCursors.pollChange() || (hasDeferredAcknowledgement && !mayDeferAcknowledgement())) {
      hasDeferredAcknowledgement = false;
      subscriptions.sendAllStatuses();
    }
    if (isStarted() && isRestoreVerified) {
      backupCursors.maybeReplaceBackupBeforeGap();
    }
    deferredFrames.applyFrames();
    if (restoredTimeNanos == Clock.NEVER && hasPassedBarrier()) {
      SendIntervals intervals = context.getSendIntervals();
      restoredTimeNanos = intervals.getNextNoticeNanos(intervals.getNextNoticeNanos(nowNanos));
    }
    if (!partitionsAwaitingCredit.isEmpty() && !deferredFrames.isRefusingDeltas()) {
      for (int partition : partitionsAwaitingCredit.stream().toArray()) {
        partitionsAwaitingCredit.clear(partition);
        subscriptions.sendStatus(partition);
      }
    }
    long deadlineNanos = Math.min(subscriptions.step(nowNanos), repeatRecoveryStatuses(nowNanos));
    if (deferredFrames.isBlocked()) {
      return Math.min(deadlineNanos, nowNanos + context.getSettings().retryIntervalNanos());
    }
    return deferredFrames.isEmpty() ? deadlineNanos : nowNanos;
  }

  /**
   * Returns the time before which all acknowledged events are applied, or zero while that is
   * unknown.
   */
  public long computeCompleteThroughMillis() {
    return context.getNanos() >= restoredTimeNanos
        ? computeLastKnownMillis()
        : computeReportedMillis();
  }

  /** Returns whether a replay task has served this epoch in place of a source. */
  public boolean hasUsedReplayTask() {
    return !replayNumbers.isEmpty();
  }

  /** Returns the first offset of each partition that is not applied. */
  public long[] copyCursors() {
    long[] offsets = new long[cursors.size()];
    Arrays.setAll(offsets, cursors::get);
    return offsets;
  }

  /** Returns the {@link InputProgress}, or {@link Horizon#NO_TIME} while that is unknown. */
  public long getProgressMillis() {
    return inputProgress == null ? Horizon.NO_TIME : inputProgress.getMillis();
  }

  /** From now on, asks for checkpoints until both retained ones hold the current cursors. */
  public FinalCheckpoint prepareFinalCheckpoint() {
    isStopping = true;
    if (!mayCheckpoint()) {
      // The task has published nothing, and a source that has failed may never serve its replay.
      return FinalCheckpoint.SAVED;
    }
    return FinalCheckpoint.of(backupCursors.prepareFinalBackup(), hasPassedBarrier());
  }

  public void abandonFinalCheckpoint() {
    isStopping = false;
  }

  public void collectStatistics(TaskStatistics statistics) {
    statistics.values().put(TaskMetric.DELTAS_APPLIED, deltaCount);
    edgeProgress.findStall(this::getSender).ifPresent(statistics.problems()::add);
    if (inputProgress != null) {
      inputProgress
          .findStall(
              context.getNanos(),
              partition -> context.getTopology().getTaskName(getSender(partition)))
          .ifPresent(statistics.problems()::add);
    }
  }

  public Urgency getUrgency() {
    if (isStopping && !cursors.areRetained()) {
      return context.areFinalWritesPermitted() ? Urgency.IMMEDIATE : Urgency.NONE;
    }
    if (hasUnsavedHaltedPartition()) {
      return Urgency.BY_VOLUME;
    }
    if (replayVolume.isOverBudget(backlogPartitions.nextClearBit(0) == cursors.size())) {
      return Urgency.BY_REPLAY;
    }
    return cursors.isAheadOfRetained() ? Urgency.BY_AGE : Urgency.NONE;
  }

  /** Returns zero while it is unknown. */
  public long getPartitionCompleteThroughMillis(int partition) {
    return completeThroughMillis[partition];
  }

  public StoredCursors captureCursors() {
    replayVolume.recordCapture();
    return cursors.captureState(computeLastKnownMillis());
  }

  public void handleConfirmation() {
    backupCursors.recordPendingCursors();
    cursors.confirmCapture();
    hasDeferredAcknowledgement = mayDeferAcknowledgement();
    if (!hasDeferredAcknowledgement) {
      subscriptions.sendAllStatuses();
    }
  }

  @Override
  public TaskId getSender(int partition) {
    return TaskId.ofSource(group, partition);
  }

  @Override
  public void resetEdge(int partition) {
    consumedBytes[partition] = 0;
    creditBytes[partition] = 0;
    if (inputProgress != null) {
      inputProgress.resetEdge(partition);
    }
  }

  @Override
  public Payload createStatus(int partition, Subscription subscription) {
    boolean isWithheld = deferredFrames.isRefusingDeltas();
    partitionsAwaitingCredit.set(partition, isWithheld);
    if (!isWithheld) {
      creditBytes[partition] = consumedBytes[partition] + getWindowBytes();
    }
    return new DeltaStatus(
        subscription,
        cursors.get(partition),
        cursors.getLeaderEpoch(partition),
        creditBytes[partition],
        isRestoreVerified || isStopping ? cursors.getRetained(partition) : 0,
        backupCursors.getCursor(partition),
        backupCursors.getPendingCursor(partition),
        isRecovering(partition),
        uncheckedPartitions.get(partition),
        hasRecoveredAfterLeaderChange() && !hasPassedVersionCheck,
        isAwaitingChecks(partition),
        hasOwnCheckProgress,
        isRecovering(partition) && isRestoring,
        slotPositions.get(partition),
        subscriptions.isAnswered(partition) ? null : cursors.getChecksum(partition));
  }

  /** Only the trimming of output buffers waits for it, except in a stop or before a skip. */
  private boolean mayDeferAcknowledgement() {
    return context.getSendIntervals().defersAcknowledgements()
        && !isStopping
        && haltedPartitions.length == 0;
  }

  private boolean hasUnsavedHaltedPartition() {
    for (int partition : haltedPartitions) {
      if (cursors.getRetained(partition) < cursors.get(partition)) {
        return true;
      }
    }
    return false;
  }

  private long computeLastKnownMillis() {
    long millis = computeReportedMillis();
    return millis == 0 ? fallbackCompleteThroughMillis : millis;
  }

  private long computeReportedMillis() {
    long minMillis = completeThroughMillis.length == 0 ? 0 : Long.MAX_VALUE;
    for (long millis : completeThroughMillis) {
      minMillis = Math.min(minMillis, millis);
    }
    return minMillis;
  }

  private boolean isRecovering(int partition) {
    return barrier == null || barrier.isPending(partition);
  }

  /**
   * A source task and its replay tasks count cursors and credit separately. So a subscription
   * belongs to the first that answers it, and a frame of another one opens a new subscription.
   */
  private boolean acceptFrame(int partition, long subscriptionId, int replayNumber) {
    if (subscriptions.isCurrent(partition, subscriptionId)
        && replayNumber != replayNumbers.get(partition)) {
      replayNumbers.put(partition, replayNumber);
      if (subscriptions.isAnswered(partition)) {
        subscriptions.subscribe(partition);
      }
    }
    return subscriptions.acceptMessage(partition, subscriptionId);
  }

  /** A replay task that takes over in the middle of a replay learns of it only from a status. */
  private long repeatRecoveryStatuses(long nowNanos) {
    if (barrier == null || barrier.isPassed()) {
      return Clock.NEVER;
    }
    if (nowNanos >= nextRecoveryStatusNanos) {
      nextRecoveryStatusNanos = context.getSendIntervals().getNextNoticeNanos(nowNanos);
      barrier.forEachPending(subscriptions::sendStatus);
    }
    return nextRecoveryStatusNanos;
  }

  private void applyFrame(int partition, DeltaFrame frame, SourceProgress progress) {
    if (!subscriptions.isCurrent(partition, frame.subscription())) {
      return;
    }
    boolean isNotice = !frame.deltas().hasRemaining();
    long cursor = cursors.get(partition);
    if (frame.toOffset() > cursor) {
      if (frame.fromOffset() != cursor) {
        subscriptions.subscribeAfterLoss(partition);
        return;
      }
      consumedBytes[partition] += frame.deltas().getRemaining();
      IntToLongFunction changeTimes =
          store.getPendingBytes() > 0
              ? replayAge.estimateTimes(partition, frame, progress.head(), progress.checksum())
              : null;
      int frameDeltaCount = deltaApplier.applyEntries(partition, frame.deltas(), changeTimes);
      deltaCount += frameDeltaCount;
      cursors.advance(partition, frame.toOffset(), frame.leaderEpoch());
      if (progress.checksum() != null) {
        cursors.setChecksum(partition, progress.checksum());
      }
      if (!slotPositions.isEmpty()) {
        slotPositions.computeIfPresent(
            partition,
            (unused, position) -> position.offset() > frame.toOffset() ? position : null);
      }
      if (!isNotice) {
        appliedPositions.recordPosition(
            partition, frame.toOffset(), frame.leaderEpoch(), progress.checksum());
      }
      replayVolume.recordFrame(group, partition, frameDeltaCount);
    }
    long previousMillis = completeThroughMillis[partition];
    recordProgress(partition, progress);
    if (frame.toOffset() > cursor || !isRecovering(partition)) {
      unservedPartitions.clear(partition);
    }
    if (frame.toOffset() > cursor || completeThroughMillis[partition] != previousMillis) {
      edgeProgress.recordProgress(partition, cursors.size());
    }
    if (progress.replayNumber() > 0 && !isRecovering(partition)) {
      // Only the source task sends what follows the head.
      subscriptions.subscribe(partition);
      return;
    }
    boolean isSourceWaiting = isNotice && cursors.get(partition) < progress.head();
    if (isSourceWaiting
        || creditBytes[partition] - consumedBytes[partition] < getWindowBytes() / 2) {
      subscriptions.sendStatus(partition);
    }
  }

  private void recordProgress(int partition, SourceProgress progress) {
    if (progress.sourceCount() > cursors.size()) {
      return;
    }
    long cursor = cursors.get(partition);
    if (progress.truncation().requiresVersionCheck() && isRecovering(partition)) {
      partitionsWithNewLeader.set(partition);
      checkProgressCounts.putIfAbsent(partition, 0);
      hasRecoveredWithAllOwners |= progress.truncation().isPossible();
      mayFollowUncleanElection |=
          progress.truncation() == TruncationStatus.POSSIBLE_BY_UNCLEAN_ELECTION;
    }
    if (!checkProgressCounts.isEmpty()) {
      recordCheckProgress(partition, progress);
    }
    boolean isTruncationExcluded = progress.truncation().isExcludedByCursors();
    if (isTruncationExcluded || isRecovering(partition)) {
      uncheckedPartitions.set(partition, !isTruncationExcluded);
    }
    if (barrier != null) {
      barrier.recordProgress(
          partition,
          isRecovering(partition) && hasSilentPartialTask(progress)
              ? SourceProgress.UNKNOWN_HEAD
              : progress.getBarrierHead(),
          cursor);
    }
    backlogPartitions.set(partition, progress.hasBacklog());
    if (progress.isCurrent() && cursor >= progress.head()) {
      laggingPartitions.clear(partition);
    }
    long previousMillis = completeThroughMillis[partition];
    // The latest time counts, not the highest, which may come from a clock that was since set back.
    // A cursor beyond the head covers records that a truncation has removed.
    if (cursor >= progress.completeThroughOffset()
        && cursor <= progress.head()
        && progress.completeThroughMillis() > 0) {
      completeThroughMillis[partition] = progress.completeThroughMillis();
    }
    if (inputProgress != null && completeThroughMillis[partition] != previousMillis) {
      EventTime time = Objects.requireNonNull(progress.eventTimes().get(viewName));
      inputProgress.recordReport(partition, time, completeThroughMillis, context.getNanos());
    }
  }

  private void recordCheckProgress(int partition, SourceProgress progress) {
    if (progress.truncation() == TruncationStatus.EXCLUDED) {
      checkProgressCounts.remove(partition);
    } else if (checkProgressCounts.containsKey(partition)) {
      int previousCount = checkProgressCounts.put(partition, progress.checkProgressCount());
      hasReportedCheckProgress |= progress.checkProgressCount() > previousCount;
    }
  }

  /** Such a task may send its snapshot although its cursor would reveal a truncation (R7). */
  private boolean hasSilentPartialTask(SourceProgress progress) {
    return !progress.silentPartialTasks().isEmpty()
        && context.getId().kind() == TaskKind.AGGREGATE
        && context.getRouter().listCandidates(context.getId()).stream()
            .anyMatch(progress.silentPartialTasks()::contains);
  }

  private int getWindowBytes() {
    long shareBytes = Math.max(MIN_CREDIT_BYTES, frameMemory.getShareBytes());
    return (int)
        Math.max(2, Math.min(context.getSettings().creditBytes(), shareBytes) / cursors.size());
  }
}

package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.ReadBudget;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.edge.DeltaReceiver;
import dev.braid.core.edge.ReplayAge;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.metadata.OwnerMetadata;
import dev.braid.core.metadata.StoredSink;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.rank.CandidateServer;
import dev.braid.core.read.PageServer;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.ReadServer;
import dev.braid.core.read.WindowSubsets;
import dev.braid.core.routing.Shard;
import dev.braid.core.task.Checkpointer;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import dev.braid.state.KeyFilter;
import dev.braid.state.KeyTime;
import dev.braid.state.TaskStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Owns a hash range of one view. It applies the sources' deltas and its partial tasks' rows, and,
 * once it has passed its barrier (R7), answers reads and feeds the sinks.
 */
public final class AggregateTask implements Task, Checkpointer.Subject, WindowExpiry.Owner {
  private final TaskContext context;

  /** A reader that does not know of a split sends the keys of all children to the first (R16). */
  private final KeyFilter ownKeys;

  private final Slots slots;
  private final @Nullable WindowExpiry expiry;
  private final OwnedRows ownedRows;
  private final DeltaReceiver deltas;
  private final PartialInput partialInput;
  private final RowReceiver partials;
  private final SnapshotBarrier snapshots;

  /** By mark, the indexes of the sinks that the view had at the load, including dropped ones. */
  private final int[] sinks;

  // These three are parallel, and have one element for each of those sinks that is not dropped.
  private int[] activeMarks;
  private SinkOutput[] outputs;
  private ClaimBarrier[] claimBarriers;

  private final LostInputBarrier lostInput;
  private final Checkpointer checkpointer;
  private final PageServer pages;
  private final CandidateServer candidates;
  private final PendingMerges merges;

  private final CompleteThroughTimes completeThrough;

  /** When this epoch learned of a sink that only its successor can feed. */
  private long sinkAdditionNanos = Clock.NEVER;

  /** Since when this task has been publishing while its job stops. */
  private long stopNanos = Clock.NEVER;

  /** Whether the restored slots may lack published events of a partial task that was reset. */
  private final boolean precedesReset;

  public AggregateTask(TaskContext context, TaskStore store) {
    JobPlan plan = context.getTopology().plan();
    int view = context.getId().stage();
    OwnedRowLayout layout = OwnedRowLayout.of(plan, view);
    OwnerMetadata metadata = (OwnerMetadata) Checkpointer.restoreMetadata(context, store);
    boolean hasCheckpoint = store.getRestoredCheckpoint().isPresent();
    this.context = context;
    Parallelism parallelism = context.getTopology().parallelism();
    Shard shard = Shard.ofOwner(parallelism, context.getId());
    this.ownKeys =
        shard.modulus() == parallelism.countOriginalOwners()
            ? KeyFilter.ALL
            : shard.createKeyFilter(plan.views().get(view));
    this.slots =
        new Slots(
            store,
            plan.views().get(view),
            layout,
            context.getRouter().listCandidates(context.getId()));
    this.expiry =
        plan.views()
            .get(view)
            .findExpiringWindow()
            .map(
                window ->
                    new WindowExpiry(
                        context,
                        store,
                        slots,
                        this,
                        window,
                        Objects.requireNonNull(metadata.expiry()),
                        metadata.childCounts()))
            .orElse(null);
    this.snapshots =
        new SnapshotBarrier(context.getTopology().parallelism().fanOut(), context.isFirstEpoch());
    this.ownedRows = new OwnedRows(store.getLazyTable(), slots, snapshots, layout, expiry);
    this.candidates = new CandidateServer(context, ownedRows);
    this.merges = new PendingMerges(context, store);
    this.deltas = new DeltaReceiver(context, store, metadata.cursors(), this::applyEntries);
    slots.restoreFrom(metadata.slots(), ownKeys);
    deltas.recordSlotPositions(metadata.slotPositions());
    this.precedesReset = slots.applyResets(context.getTopology().repairs()) && hasCheckpoint;
    this.partialInput =
        new PartialInput(
            context, store, deltas, slots, snapshots, expiry, this::queueRow, metadata);
    this.partials = partialInput.getReceiver();
    this.completeThrough = partialInput.getCompleteThroughTimes();
    this.sinks = OwnedRowLayout.listSinks(plan, view);
    this.activeMarks =
        IntStream.range(0, sinks.length)
            .filter(mark -> !plan.sinks().get(sinks[mark]).isDropped())
            .toArray();
    this.claimBarriers =
        Arrays.stream(activeMarks)
            .mapToObj(mark -> partialInput.addClaimBarrier(sinks[mark]))
            .toArray(ClaimBarrier[]::new);
    this.outputs =
        Arrays.stream(activeMarks)
            .mapToObj(
                mark ->
                    new SinkOutput(
                        context,
                        store,
                        ownedRows,
                        deltas.getAppliedPositions(),
                        sinks[mark],
                        mark,
                        metadata.sinks().stream().skip(mark).findFirst()))
            .toArray(SinkOutput[]::new);
    this.lostInput = new LostInputBarrier(context, deltas, outputs, ownedRows);
    this.checkpointer = new Checkpointer(context, store, this);
    this.pages =
        new PageServer(
            context.getServices().outbox(),
            context.createHeader(MessageType.PAGE_REPLY),
            () -> context.getTopology().plan().views().get(view),
            ownedRows,
            store::estimateRowCapacity,
            shard,
            parallelism.countOriginalOwners());
    // No epoch restores a state of an earlier release once the task has a backup.
    if (store.getBackup().getCheckpoint().isEmpty() && !plan.deduplicates()) {
      for (int index = 0; index < outputs.length; index++) {
        if (mayTopicsHaveOtherRows()
            || (hasCheckpoint && mayHaveEarlierTakeover(sinks[activeMarks[index]]))) {
          outputs[index].resendAllRows();
        }
      }
    }
  }

  @Override
  public void start() {
    if (expiry != null) {
      expiry.start();
    }
    deltas.start();
    if (precedesReset && context.getTopology().origin() == null) {
      throw new PermanentFailureException(
          "the task's saved state is from before an earlier release rebuilt one of its partial tasks without their events",
          Diagnosis.ofKind(Diagnosis.Kind.SPLIT_EVENTS_LOST));
    }
    lostInput.start();
    partials.startWithClosedEdges();
  }

  @Override
  public void handleMessage(Message message) {
    switch (message.header().type()) {
      case DELTA_FRAME -> deltas.handleFrame(message);
      case REPLAY_REFUSAL -> deltas.handleRefusal(message);
      case ROW_FRAME -> partials.handleFrame(message);
      case ROW_STATUS -> handleSinkStatus(message);
      case VERSION_QUERY -> lostInput.handleVersionQuery(message, this::queueRow);
      case CANDIDATE_QUERY -> candidates.handleQuery(message);
      case PAGE_QUERY -> pages.handleQuery(message, context.getNanos());
      case READ_QUERY ->
          ReadServer.answerQuery(context.getServices().outbox(), message, this::readKey);
      case WINDOW_QUERY ->
          ReadServer.answerWindowQuery(context.getServices().outbox(), message, this::mergeWindows);
      default ->
          throw new FormatException(
              "an aggregate task got a message of type " + message.header().type());
    }
  }

  @Override
  public void handleNotice(int partition, DeltaFrame notice, SourceProgress progress) {
    deltas.handleFrame(partition, notice, progress);
  }

  @Override
  public void handlePlacement() {
    deltas.handlePlacement();
    candidates.handlePlacement();
    if (slots.applyResets(context.getTopology().repairs())) {
      candidates.discardCandidates();
      merges.discardMerges();
    }
    partialInput.handlePlacement();
    closeDroppedOutputs();
    Arrays.stream(outputs).forEach(SinkOutput::adoptCommitInterval);
    if (lacksSinkOutput()) {
      sinkAdditionNanos = Math.min(sinkAdditionNanos, context.getNanos());
    }
  }

  @Override
  public long step(long nowNanos) {
    long deadline = Math.min(partialInput.applyPendingFrames(nowNanos), deltas.step(nowNanos));
    partialInput.updateBarrier();
    if (expiry != null) {
      deadline = Math.min(deadline, expiry.step(nowNanos));
    }
    // This follows the steps above, because their markers and backups open edges.
    deadline = Math.min(deadline, partialInput.stepEdges(nowNanos));
    if (isPublishing()) {
      lostInput.updateVersionChecks();
    }
    for (int index = 0; index < outputs.length; index++) {
      SinkOutput output = outputs[index];
      if (deltas.isStarted() && !isPublishing() && !context.isFirstEpoch()) {
        output.announceSnapshots();
      }
      output.setHasWithheldKeys(isPublishing() && snapshots.hasWithheldKeys());
      output.setSnapshotUrgent(lostInput.isWaitingForSinks());
      output.setCompleteThrough(isPublishing() ? completeThrough.getTaskMillis() : 0);
      boolean sendsRows = claimBarriers[index].checkProgress() && isPublishing();
      deadline = Math.min(deadline, output.step(nowNanos, sendsRows, isCurrent()));
    }
    if (isPublishing()) {
      completeThrough.startPublishing(nowNanos);
      deadline = Math.min(deadline, lostInput.step(nowNanos));
    }
    if (candidates.hasRankings() && isPublishing()) {
      deadline =
          Math.min(
              deadline,
              candidates.step(
                  nowNanos,
                  isPublishingAllKeys() && permitsReadsOfAllKeys(),
                  completeThrough.getTaskMillis()));
    }
    deadline = Math.min(deadline, merges.step(nowNanos, ownedRows));
    if (pages.hasQueries()
        && isPublishingAllKeys()
        && permitsReadsOfAllKeys()
        && (expiry == null || expiry.isSettled())) {
      deadline = Math.min(deadline, pages.step(nowNanos, completeThrough.getTaskMillis()));
    }
    return deltas.isStarted() ? Math.min(deadline, checkpointer.step(nowNanos)) : deadline;
  }

  @Override
  public boolean isPublishing() {
    return snapshots.isPassedForUnmarkedKeys() && (expiry == null || expiry.permitsPublishing());
  }

  @Override
  public boolean isPublishingAllKeys() {
    return isPublishing() && !snapshots.hasWithheldKeys();
  }

  @Override
  public boolean checkClaimBarriers() {
    for (ClaimBarrier barrier : claimBarriers) {
      if (!barrier.checkPermitsSealing()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean hasMarkers(int candidate) {
    return partialInput.hasMarkers(candidate);
  }

  @Override
  public boolean isCurrent() {
    return partialInput.hasCaughtUp() && !lostInput.isWaitingForSinks();
  }

  @Override
  public boolean prepareHandover(long requestNanos) {
    return checkpointer.requestCheckpointAfter(requestNanos);
  }

  @Override
  public FinalCheckpoint prepareFinalCheckpoint() {
    FinalCheckpoint progress = deltas.prepareFinalCheckpoint();
    // The wait for a permit does not count toward the sinks' timeout.
    boolean isStopping =
        isPublishingAllKeys()
            && (progress == FinalCheckpoint.COMPLETE || context.areFinalWritesPermitted());
    stopNanos = isStopping ? Math.min(stopNanos, context.getNanos()) : Clock.NEVER;
    for (SinkOutput output : outputs) {
      output.setCheckRequired(progress == FinalCheckpoint.COMPLETE);
    }
    if (progress != FinalCheckpoint.COMPLETE
        || lacksSinkOutput()
        || (outputs.length > 0 && isDeliveringRows())) {
      return progress;
    }
    if (Arrays.stream(outputs).anyMatch(SinkOutput::hasUnconfirmedRows)) {
      return FinalCheckpoint.DELIVERY_BLOCKED;
    }
    return Arrays.stream(outputs).allMatch(SinkOutput::prepareFinalBackup)
        ? FinalCheckpoint.DELIVERED
        : FinalCheckpoint.PENDING;
  }

  @Override
  public void abandonFinalCheckpoint() {
    stopNanos = Clock.NEVER;
    deltas.abandonFinalCheckpoint();
    Arrays.stream(outputs).forEach(output -> output.setCheckRequired(false));
  }

  @Override
  public boolean isPreparedForRescale() {
    return expiry == null || expiry.getSplit().isPrepared();
  }

  @Override
  public long sumInputOffsets() {
    return Arrays.stream(deltas.copyCursors()).sum();
  }

  @Override
  public CheckpointRecord describeCheckpoints() {
    if (expiry != null) {
      return expiry.describeCheckpoints();
    }
    return deltas.hasRetainedCheckpoint()
        ? CheckpointRecord.HAS_CHECKPOINTS
        : CheckpointRecord.NONE;
  }

  @Override
  public void collectStatistics(TaskStatistics statistics) {
    deltas.collectStatistics(statistics);
    partialInput.collectStatistics(statistics);
    SinkProgress.findUnfedSink(context.getNanos() - sinkAdditionNanos)
        .ifPresent(statistics.problems()::add);
    candidates.findStall().ifPresent(statistics.problems()::add);
    checkpointer.collectStatistics(statistics);
    statistics.values().put(TaskMetric.SPLIT_ROWS, slots.countKeys());
    if (expiry != null) {
      expiry.collectStatistics(statistics);
    }
    for (SinkOutput output : outputs) {
      output.collectStatistics(statistics);
    }
    if (completeThrough.getTaskMillis() > 0) {
      statistics.values().put(TaskMetric.COMPLETE_THROUGH_MILLIS, completeThrough.getTaskMillis());
    }
  }

  @Override
  public List<ResultLoss> listResultLosses() {
    return expiry == null ? List.of() : expiry.getLossDetector().listLosses();
  }

  @Override
  public boolean mayCheckpoint() {
    return deltas.mayCheckpoint();
  }

  @Override
  public Checkpointer.Urgency getUrgency() {
    for (SinkOutput output : outputs) {
      if (output.needsFillLimit()) {
        return Checkpointer.Urgency.IMMEDIATE;
      }
    }
    for (SinkOutput output : outputs) {
      if (output.needsCheckpoint()) {
        return Checkpointer.Urgency.BY_VOLUME;
      }
    }
    if (partialInput.hasUncapturedRowsOfEndedEpoch()) {
      return Checkpointer.Urgency.BY_VOLUME;
    }
    if (outputs.length == 1 && outputs[0].hasUnsavedIds()) {
      return Collections.max(List.of(deltas.getUrgency(), Checkpointer.Urgency.BY_AGE));
    }
    return expiry == null
        ? deltas.getUrgency()
        : Collections.max(List.of(deltas.getUrgency(), expiry.getUrgency()));
  }

  @Override
  public long getInputProgressMillis() {
    return deltas.getProgressMillis();
  }

  @Override
  public long getCompleteThroughMillis() {
    return completeThrough.getTaskMillis();
  }

  @Override
  public boolean lacksSinkOutput() {
    return OwnedRowLayout.listSinks(context.getTopology().plan(), context.getId().stage()).length
        > sinks.length;
  }

  @Override
  public long findFirstUnconfirmedTime(KeyTime keyTime) {
    return Arrays.stream(outputs)
        .mapToLong(output -> output.findFirstUnconfirmedTime(keyTime))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  @Override
  public OwnerMetadata captureMetadata() {
    return new OwnerMetadata(
        deltas.captureCursors(),
        slots.captureState(),
        deltas.captureSlotPositions(),
        partialInput.captureStamps(),
        partialInput.captureMarkers(),
        expiry == null ? null : expiry.captureState(),
        captureSinks(),
        expiry == null ? null : expiry.getSplit().captureState());
  }

  @Override
  public void handleConfirmation() {
    if (expiry != null) {
      expiry.handleConfirmation();
    }
    deltas.handleConfirmation();
    for (SinkOutput output : outputs) {
      output.handleConfirmation();
    }
  }

  /** The rows keep the marks of a dropped sink, which nothing reads any more. */
  private void closeDroppedOutputs() {
    JobPlan plan = context.getTopology().plan();
    for (int index = outputs.length - 1; index >= 0; index--) {
      if (plan.sinks().get(sinks[activeMarks[index]]).isDropped()) {
        removeOutput(index);
      }
    }
  }

  private void removeOutput(int removedIndex) {
    outputs[removedIndex].close();
    int[] indexes =
        IntStream.range(0, outputs.length).filter(index -> index != removedIndex).toArray();
    activeMarks = Arrays.stream(indexes).map(index -> activeMarks[index]).toArray();
    claimBarriers =
        Arrays.stream(indexes).mapToObj(index -> claimBarriers[index]).toArray(ClaimBarrier[]::new);
    outputs = Arrays.stream(indexes).mapToObj(index -> outputs[index]).toArray(SinkOutput[]::new);
    lostInput.setOutputs(outputs);
  }

  private List<StoredSink> captureSinks() {
    List<StoredSink> stored =
        new ArrayList<>(Collections.nCopies(sinks.length, StoredSink.DROPPED));
    for (int index = 0; index < outputs.length; index++) {
      stored.set(activeMarks[index], outputs[index].captureState());
    }
    return List.copyOf(stored);
  }

  private boolean permitsReadsOfAllKeys() {
    return lostInput.permitsReads() && !completeThrough.isPending(completeThrough.getTaskMillis());
  }

  private boolean isDeliveringRows() {
    return !isPublishingAllKeys()
        || !partialInput.hasAllSplitEvents()
        || Arrays.stream(outputs).anyMatch(output -> output.isDelivering(stopNanos));
  }

  /**
   * After a gap, an earlier release could switch between states with different rows without
   * correcting the topics.
   */
  private boolean mayTopicsHaveOtherRows() {
    JobTopology job = context.getTopology();
    return job.selectGroup(job.findGroup(context.getId().stage())).repairs().hasInputGap();
  }

  /**
   * Returns whether an earlier release may have taken the topic of {@code sink} from a copy of the
   * store, whose lowered rows it kept. Releases before 0.4.0 stored no claim that would exclude it.
   */
  private boolean mayHaveEarlierTakeover(int sink) {
    JobTopology job = context.getTopology();
    ViewPlan view = job.plan().views().get(context.getId().stage());
    return job.origin() == null
        && view.languageVersion() < ViewPlan.V4_RULES_LANGUAGE_VERSION
        && (view.isFromReleaseWithoutStateNames()
            || context.getPlacement().getClaim(sink).generation() > 0);
  }

  private int applyEntries(
      int partition, ByteReader entries, @Nullable IntToLongFunction changeTimes) {
    if (entries.hasRemaining()) {
      candidates.handleInput(deltas.getPartitionCompleteThroughMillis(partition));
    }
    OwnedRows.ChangeListener listener =
        changeTimes == null
            ? this::queueRow
            : (row, key, offset, length) -> {
              queueRow(row, key, offset, length);
              long changeMillis = changeTimes.applyAsLong(offset);
              if (changeMillis != ReplayAge.PUBLISHED) {
                ownedRows.loadUnpublishedRow(row, changeMillis);
              }
            };
    return ownedRows.mergeDeltas(
        entries, listener, marker -> partialInput.handleMarker(partition, marker));
  }

  private void queueRow(int row, byte[] key, int offset, int length) {
    candidates.handleChange(key, offset, length);
    merges.handleChange(key, offset, length);
    for (SinkOutput output : outputs) {
      output.addChangedRow(row, key, offset, length);
    }
  }

  private void handleSinkStatus(Message message) {
    for (SinkOutput output : outputs) {
      output.handleStatus(message, isPublishing());
    }
  }

  /** Reads the key before the barrier too, so that its value is loaded by then. */
  private ReadResult readKey(byte[] key) {
    if (!ownKeys.containsKey(key, 0, key.length)) {
      return ReadResult.UNAVAILABLE;
    }
    long completeThroughMillis = completeThrough.getKeyMillis(key);
    ReadResult result = ownedRows.readKey(key, completeThroughMillis);
    return releaseResult(result, completeThroughMillis);
  }

  private ReadResult mergeWindows(byte[] subset, ReadBudget budget) {
    ViewPlan view = context.getTopology().plan().views().get(context.getId().stage());
    List<byte[]> keys = WindowSubsets.listKeys(subset, view);
    long completeThroughMillis = Long.MAX_VALUE;
    for (byte[] key : keys) {
      if (!ownKeys.containsKey(key, 0, key.length)) {
        return ReadResult.UNAVAILABLE;
      }
      completeThroughMillis = Math.min(completeThroughMillis, completeThrough.getKeyMillis(key));
    }
    return releaseResult(
        ownedRows.mergeWindows(keys, completeThroughMillis, budget, merges), completeThroughMillis);
  }

  /** Returns {@code result} if this task may answer reads. */
  private ReadResult releaseResult(ReadResult result, long completeThroughMillis) {
    return isPublishing()
            && !completeThrough.isPending(completeThroughMillis)
            && lostInput.permitsReads()
        ? result
        : ReadResult.UNAVAILABLE;
  }
}

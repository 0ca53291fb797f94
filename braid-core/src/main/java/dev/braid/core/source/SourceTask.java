package dev.braid.core.source;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.memory.MemoryArea;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.LogPosition;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.channel.TruncationStatus;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.metadata.SourceOffsets;
import dev.braid.core.routing.HotSetHistory;
import dev.braid.core.routing.PinnedBlocks;
import dev.braid.core.task.Checkpointer;
import dev.braid.core.task.Checkpointer.Urgency;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition and turns it into deltas. Its checkpoint holds no deltas, only what it needs
 * to derive them again: its position, the hot sets that a replay may need (R8), and its emit limit
 * (R7).
 */
public final class SourceTask implements Task, Checkpointer.Subject, Backfill.Listener {
  /**
   * Between two steps the loop may do other work for 10 ms or more. A source that has caught up
   * must be able to read all that arrives meanwhile, or its lag would delay every key (P3). See
   * journal/recovery-time.md.
   */
  private static final int MAX_LIVE_BLOCKS_PER_STEP = 8;

  /**
   * {@link #maintainHotSets} visits every receiver, so a large job calls it less often: every 5 s
   * with 40,000 receivers.
   */
  private static final int RECEIVERS_PER_OFFSETS_RESPONSE = 2048;

  private final TaskContext context;
  private final IntConsumer onPartitionsAdded;
  private final PartitionObserver observer;
  private final PartitionClocks clocks;
  private final LeaderEpochHistory leaderEpochs;
  private final RecordReader records;
  private final PartitionGaps gaps;

  private final Receivers receivers;
  private final DeltaSender sender;
  private final EmitLimit emitLimit;
  private final OverdueRelease overdueRelease;
  private final RuleSwitch ruleSwitch;
  private final Checkpointer checkpointer;
  private final SourceBackup backup;
  private final OutputBuffer buffer;
  private final InputPartition input;
  private final LiveReader reader;
  private final Backfill backfill;
  private final PartitionMonitor monitor;
  private final InputHealth health;
  private final ChecksumCheck checksums;
  private final InheritedPositionCheck inheritedPosition;
  private final FirstBatches firstBatches;
  private final SiblingSources siblings;
  private final long restoredPosition;
  private final BatchChecksum restoredChecksum;
  private long inheritedLimit;

  /** The position of an empty state that has replaced unreadable checkpoints, or -1. */
  private final long unservedPosition;

  private final TruncationEvidence evidence;

  /** At least every offset that an earlier epoch has sent. */
  private long initialHead = SourceProgress.UNKNOWN_HEAD;

  /** How far a {@link ReplayTask} of this epoch has sent before this task's start. */
  private long replayedOffset;

  /** The head in the predecessor's final checkpoint, or {@link EmitLimit#NONE} (R14). */
  private long finalHead = EmitLimit.NONE;

  /** The head of the source's stored {@link InputLoss}, or {@link EmitLimit#NONE} (R14). */
  private long storedHead;

  /** Exists once the source has found input lost. */
  private @Nullable InputHalt halt;

  private int capturedLeaderEpoch;
  private BatchChecksum capturedChecksum;
  private long truncationCheckCount;
  private boolean isCurrent;

  /** Whether this epoch follows a planned move, so that its refill competes with no recovery. */
  private boolean isMoved;

  private long offsetsResponseCount;

  /** All earlier epochs were fenced before this time. */
  private long startNanos = Clock.NEVER;

  /** Exists while the job stops. */
  private @Nullable StopAlignment stopAlignment;

  /** The last captured checkpoint, the last confirmed one, and the one before that. */
  private Coverage captured;

  private Coverage confirmed;
  private Coverage retained;

  /** A checkpoint's position, and the block of its trim offset. */
  private record Coverage(long position, long trimBlock) {}

  /** {@code onPartitionsAdded} gets the topic's partition count while the job lists fewer. */
  public SourceTask(
      TaskContext context,
      TaskStore store,
      ChunkBudget chunkBudget,
      IntConsumer onPartitionsAdded,
      Consumer<SwitchProposal> onSwitchProposal) {
    JobTopology topology = context.getTopology();
    int partition = context.getId().index();
    SourceMetadata metadata = (SourceMetadata) Checkpointer.restoreMetadata(context, store);
    SourceOffsets offsets = metadata.offsets();
    long position = offsets.position();
    this.context = context;
    this.onPartitionsAdded = onPartitionsAdded;
    this.unservedPosition =
        store.describeDamage().isPresent() && store.getRestoredCheckpoint().isEmpty()
            ? position
            : -1;
    this.inheritedLimit =
        store
            .getRestoredCheckpoint()
            .map(
                checkpoint ->
                    EmitLimit.selectTrustedLimit(
                        offsets.emitLimit(), checkpoint, context.getEpoch()))
            .orElse(EmitLimit.NONE);
    this.observer =
        new PartitionObserver(topology, partition, metadata.hotKeys(), metadata.rejections());
    this.leaderEpochs = new LeaderEpochHistory(topology.describePartition(partition));
    leaderEpochs.restoreFrom(metadata.leaderEpochs());
    this.clocks = new PartitionClocks(context, metadata.clocks());
    this.gaps = new PartitionGaps(topology, partition);
    leaderEpochs.setTruncations(gaps.listTruncations());
    // The history also covers the records that were polled ahead of the position.
    long lastCheckedOffset = leaderEpochs.createCheck().offset() - 1;
    gaps.findOmittedStart(position).ifPresent(leaderEpochs::discardFrom);
    gaps.findOmittedStart(lastCheckedOffset).ifPresent(leaderEpochs::discardFrom);

    this.emitLimit = new EmitLimit(context.getSettings(), position, context.getNanos());
    this.overdueRelease = new OverdueRelease(store, emitLimit);
    this.ruleSwitch = new RuleSwitch(context, onSwitchProposal);
    this.checkpointer = new Checkpointer(context, store, this);
    this.backup = new SourceBackup(context, store.getBackup(), offsets.trimOffset());
    this.receivers = new Receivers(context, leaderEpochs);
    this.input =
        RepairedPartition.openPartition(context.getServices().connectors(), topology, partition);
    this.capturedChecksum = metadata.lastBatch();
    this.firstBatches = new FirstBatches(metadata.firstBatches());
    this.records =
        input
            .withSchemaIdChecks()
            .openReader(
                position,
                leaderEpochs.findEpochBefore(position),
                capturedChecksum,
                context::requestStep);
    this.monitor =
        new PartitionMonitor(context, input, clocks, leaderEpochs, gaps, this::handleOffsets);
    this.health = new InputHealth(context, monitor, records);
    this.buffer = new OutputBuffer(context.openMemoryAccount(MemoryArea.OUTPUT_BUFFERS));
    this.sender =
        new DeltaSender(
            context, receivers, buffer, this::describeProgress, offsets.trimOffset(), position);
    this.backfill =
        new Backfill(
            context, input, receivers, sender, buffer, observer.getHistory(), this, chunkBudget);
    this.reader =
        new LiveReader(
            context,
            new RecordWindow(
                records,
                leaderEpochs,
                firstBatches,
                position,
                context.openMemoryAccount(MemoryArea.DECODING)),
            observer,
            clocks,
            sender,
            chunkBudget);
    this.captured = new Coverage(position, getTrimBlock());
    this.confirmed = captured;
    this.retained =
        store.isRestoredFromBackup()
            ? captured
            : new Coverage(offsets.fallbackPosition(), offsets.fallbackTrimBlock());
    this.capturedLeaderEpoch =
        metadata.checkedLeaderEpoch() == RecordBatch.UNKNOWN_LEADER_EPOCH
            ? Math.max(0, leaderEpochs.createCheck().leaderEpoch())
            : metadata.checkedLeaderEpoch();
    this.evidence = new TruncationEvidence(context, capturedLeaderEpoch, TruncationStatus.CHECKING);
    this.checksums = new ChecksumCheck(context, input, this::handleMessage);
    checksums.trustOwnEpoch();
    this.inheritedPosition = new InheritedPositionCheck(context, input, checksums);

    this.siblings =
        new SiblingSources(
            context,
            needsReply ->
                evidence.createReport(
                    needsReply, context.getPlacement().findInputLoss(context.getId()).isPresent()));
    this.restoredPosition = position;
    this.restoredChecksum = capturedChecksum;
    this.storedHead = findStoredHead();
    if (EmitLimit.isFinalLimit(inheritedLimit, position)) {
      finalHead = position;
      inheritedLimit = EmitLimit.NONE;
    }
  }

  @Override
  public void start() {
    if (inheritedLimit <= getReleasedLimit()) {
      // The checkpoint is a backup, or the later ones were deleted.
      inheritedLimit = EmitLimit.NONE;
    }
    if (finalHead < getReleasedLimit()) {
      finalHead = EmitLimit.NONE;
    }
    if (monitor.hasUncheckedLoss() && reader.getPosition() > captured.position()) {
      // This epoch was loaded before the loss was stored, and may have read replacements.
      throw getStoredLoss().createFailure();
    }
    if (context.isFirstEpoch()) {
      initialHead = 0;
      isCurrent = true;
    }
    startNanos = context.getNanos();
    sender.start();
  }

  @Override
  public void handleMessage(Message message) {
    if (message.header().type() == MessageType.STOP_POSITION) {
      if (stopAlignment != null) {
        stopAlignment.handlePosition(message);
      }
      return;
    }
    if (message.header().type() == MessageType.SIBLING_REPORT) {
      siblings.handleReport(message);
      return;
    }
    if (message.header().type() != MessageType.DELTA_STATUS) {
      throw new FormatException("a source task got a message of type " + message.header().type());
    }
    DeltaStatus status = DeltaStatus.readFrom(message.copyPayload().payload());
    if (halt != null) {
      halt.recordStatus(message.header(), status);
    }
    if ((halt != null && !halt.isServing()) || checksums.withholdStatus(message, status)) {
      return;
    }
    if (halt == null && !evidence.isFinal()) {
      evidence.recordStatus(message.header(), status);
      updateTruncationStatus();
    }
    sender.handleStatus(message);
  }

  @Override
  public void handlePlacement() {
    if (receivers.adoptDroppedViews()) {
      evidence.adoptDroppedViews();
      if (halt != null) {
        halt.excludeViews(context.getTopology().plan().computeDroppedViewMask());
      }
    }
    storedHead = findStoredHead();
    emitLimit.releaseLimits(getReleasedLimit(), reader.getPosition());
    if (ruleSwitch.adoptStoredSwitch()) {
      reader.setRules(ruleSwitch.getRules());
    }
  }

  @Override
  public long step(long nowNanos) {
    if (halt != null) {
      return stepHalted(halt, nowNanos);
    }

    long deadline = stepInheritedPosition(nowNanos);
    deadline = readRecordsOrAwaitHead(nowNanos) ? nowNanos : deadline;
    deadline = Math.min(deadline, reader.step(nowNanos));
    maybeLowerHead();

    checksums.recordReadOffset(getKnownBatch().lastOffset());
    deadline = Math.min(deadline, Math.min(checksums.step(nowNanos), checkSiblings(nowNanos)));
    if (!isCurrent
        && isPublishing()
        && monitor.hasReachedRecentEnd(sender.getEndOffset(), nowNanos)) {
      isCurrent = true;
      sender.requestNotices();
    }
    updateTruncationStatus();
    boolean wasPaced = receivers.isMajorityBehind(nowNanos);
    deadline = Math.min(deadline, sender.step(nowNanos));
    if (wasPaced && !receivers.isMajorityBehind(nowNanos)) {
      deadline = nowNanos;
    }
    if (isMoved && isCurrent) {
      backfill.startRefill();
    }
    deadline = Math.min(deadline, backfill.step(nowNanos));
    trimBuffer();
    if (sender.isStarted()) {
      deadline =
          Math.min(
              deadline,
              overdueRelease.maybeReleaseLimit(getReleasedLimit(), reader.getPosition(), nowNanos));
      long seenOffset = Math.max(sender.getHighestSeenOffset(), checksums.getMissingEndOffset());
      deadline = Math.min(deadline, monitor.step(nowNanos, Math.max(initialHead, seenOffset)));
      backup.maybeReplaceBackupBeforeGap(retained.position());
      deadline = Math.min(deadline, checkpointer.step(nowNanos));
      if (stopAlignment != null) {
        deadline = Math.min(deadline, stopAlignment.step(nowNanos, reader.getPosition()));
      }
    }
    return deadline;
  }

  @Override
  public boolean isPublishing() {
    return hasHead() && reader.getPosition() >= initialHead;
  }

  @Override
  public boolean isCurrent() {
    return isCurrent;
  }

  @Override
  public boolean prepareHandover(long requestNanos) {
    return checkpointer.requestCheckpointAfter(requestNanos);
  }

  @Override
  public FinalCheckpoint prepareFinalCheckpoint() {
    if (stopAlignment == null) {
      stopAlignment = new StopAlignment(context, gaps);
    }
    if (monitor.hasReachedAnyRecentEnd(reader.getPosition(), stopAlignment.getStartNanos())) {
      stopAlignment.recordReachedEnd();
    }
    FinalCheckpoint progress =
        FinalCheckpoint.of(
            !isAheadOfRetained()
                && backup.prepareFinalBackup(retained.position(), retained.trimBlock())
                && !(hasReachedStop() && emitLimit.lacksFinalLimit(reader.getPosition())),
            isPublishing() && findCheckpointedOffset().orElse(-1) >= reader.getPosition());
    return stopAlignment.refineProgress(progress, reader.getPosition());
  }

  @Override
  public void abandonFinalCheckpoint() {
    stopAlignment = null;
  }

  @Override
  public long sumInputOffsets() {
    return reader.getPosition();
  }

  @Override
  public CheckpointRecord describeCheckpoints() {
    return CheckpointRecord.ofEmitLimit(emitLimit.getReleasableLimit());
  }

  @Override
  public void collectStatistics(TaskStatistics statistics) {
    Map<TaskMetric, Long> values = statistics.values();
    values.put(TaskMetric.BACKFILLED_RECORDS, backfill.getBackfilledRecordCount());
    if (halt != null) {
      // The offsets may belong to a log that no longer exists.
      return;
    }
    values.put(TaskMetric.POSITION, JobOffsets.toKafkaOffset(reader.getPosition()));
    values.put(TaskMetric.POSITION_TIME_MILLIS, context.getWallMillis());
    values.put(TaskMetric.RECORDS_READ, reader.getRecordCount());
    values.put(TaskMetric.RECORDS_READ_IN_PARALLEL, reader.getChunkRecordCount());
    values.put(TaskMetric.TRUNCATION_CHECKS, truncationCheckCount);
    values.put(TaskMetric.BUFFER_BYTES, buffer.getSizeBytes());
    values.put(TaskMetric.BUFFER_LIMIT_BYTES, buffer.getLimitBytes());
    values.put(TaskMetric.REPLAYED_BUFFER_BYTES, sender.getReplayedByteCount());

    findCheckpointedOffset()
        .ifPresent(
            checkpointedOffset -> {
              values.put(
                  TaskMetric.CHECKPOINTED_OFFSET, JobOffsets.toKafkaOffset(checkpointedOffset));
              PartitionOffsets offsets = monitor.getOffsets();
              if (offsets != null) {
                values.put(
                    TaskMetric.RETENTION_MARGIN_OFFSETS,
                    checkpointedOffset - offsets.startOffset());
              }
            });
    if (isPublishing()) {
      observer.collectStatistics(statistics, context.getFirstView());
    }
    health.collectStatistics(statistics, reader.getPosition());
    checkpointer.collectStatistics(statistics);
  }

  @Override
  public boolean tryHalt(Diagnosis diagnosis) {
    if (halt != null) {
      halt.stopServing();
      if (BatchChecksum.isMismatch(diagnosis)) {
        halt.replaceLoss(describeLoss(diagnosis));
      }
    } else if (sender.isStarted()) {
      halt = createHalt(diagnosis);
      if (halt.getLoss().isTruncation()) {
        firstBatches.listBatches().forEach(checksums::addBatch);
        checksums.addBatch(getKnownBatch());
        if (diagnosis.kind() == Diagnosis.Kind.TRUNCATED) {
          long offset = gaps.findJobOffset(JobOffsets.toKafkaOffset(diagnosis.toOffset()));
          checksums.addBatch(reader.findBatchBefore(offset));
        }
      }
      sender.requestNotices();
    }
    return halt != null;
  }

  @Override
  public Optional<Diagnosis> findHaltDiagnosis() {
    if (halt == null) {
      return Optional.empty();
    }
    boolean needsCheckpoint =
        halt.isServing() && reader.isConsistent() && reader.getPosition() > retained.position();
    return Optional.of(halt.describeLoss(!needsCheckpoint && isLossConfirmed(halt.getLoss())));
  }

  @Override
  public void close() {
    buffer.close();
    backfill.close();
    reader.close();
    input.close();
  }

  @Override
  public boolean mayCheckpoint() {
    return reader.getPosition() > unservedPosition || isPublishing();
  }

  @Override
  public Urgency getUrgency() {
    long position = reader.getPosition();
    if (halt != null) {
      return position > retained.position() ? Urgency.IMMEDIATE : Urgency.NONE;
    }
    boolean needsLimit =
        hasReachedStop()
            ? emitLimit.lacksFinalLimit(position)
            : emitLimit.needsCheckpoint(position, computeHead(position), getStableOffset());
    if (needsLimit || overdueRelease.needsCheckpoint(position, context.getNanos())) {
      return Urgency.IMMEDIATE;
    }
    if (stopAlignment != null && isAheadOfRetained()) {
      return Urgency.IMMEDIATE;
    }
    if (position - captured.position() > context.getCheckpointBudget().getReplayBudget()) {
      return Urgency.BY_VOLUME;
    }
    if (evidence.getCheckedLeaderEpoch() != capturedLeaderEpoch) {
      return Urgency.BY_VOLUME;
    }
    // Kafka can reuse only a leader epoch above 0, and only a batch of that epoch reveals it.
    if (reader.getPassedChecksum().leaderEpoch() > Math.max(0, capturedChecksum.leaderEpoch())) {
      return Urgency.BY_VOLUME;
    }
    return isAheadOfRetained() ? Urgency.BY_AGE : Urgency.NONE;
  }

  @Override
  public SourceMetadata captureMetadata() {
    long position = reader.getPosition();
    captured = new Coverage(position, getTrimBlock());
    long limit =
        hasReachedStop()
            ? emitLimit.captureFinalLimit(position)
            : emitLimit.captureLimit(
                position, computeHead(position), getStableOffset(), context.getNanos());
    leaderEpochs.discardBefore(sender.getTrimOffset());
    capturedLeaderEpoch = evidence.getCheckedLeaderEpoch();
    if (!reader.getPassedChecksum().isNone()) {
      capturedChecksum = reader.getPassedChecksum();
    }
    return new SourceMetadata(
        new SourceOffsets(
            position, sender.getTrimOffset(), confirmed.position(), confirmed.trimBlock(), limit),
        observer.captureHotKeys(),
        observer.getRejections().captureState(),
        leaderEpochs.captureState(),
        capturedLeaderEpoch,
        capturedChecksum,
        firstBatches.listBatches(),
        clocks.captureState());
  }

  @Override
  public void handleConfirmation() {
    retained = confirmed;
    confirmed = captured;
    emitLimit.confirmLimit(reader.getPosition());
    emitLimit.releaseLimits(getReleasedLimit(), reader.getPosition());
  }

  @Override
  public void checkBatch(RecordBatch batch) {
    leaderEpochs.checkBatch(batch);
  }

  @Override
  public BatchChecksum getKnownBatch() {
    return restoredChecksum.selectLater(reader.getPolledChecksum());
  }

  @Override
  public void handleLoss(int receiver, Diagnosis.Kind kind, long resumeOffset, String cause) {
    sender.refuseReplay(receiver, kind, resumeOffset, cause);
  }

  /**
   * Replaces {@link #step} in a load that is never started, on the target of a planned move. It
   * reads only below the restored position, where the checkpoint verifies each record (R3).
   */
  public long stepRefill(long nowNanos) {
    backfill.startRefill();
    long deadline = backfill.step(nowNanos);
    trimBuffer();
    return deadline;
  }

  public boolean hasEndedRefill() {
    return backfill.hasEndedRefill();
  }

  /**
   * Declares that this epoch follows a planned move, and takes the batches of {@code preloaded},
   * which has run only {@link #stepRefill}. A repair, a rule switch or a rescale makes them
   * invalid.
   */
  public void continueRefill(@Nullable SourceTask preloaded) {
    isMoved = true;
    if (preloaded != null
        && preloaded.context.getTopology().equals(context.getTopology())
        && context.getPlacement().listInputLosses().isEmpty()) {
      preloaded.buffer.transferBatches(buffer, restoredPosition);
    }
  }

  public void setReplayedOffset(long replayedOffset) {
    this.replayedOffset = replayedOffset;
  }

  /** Must precede {@link #start}. {@code position} is that of all earlier senders, if known. */
  public void checkInheritedPosition(@Nullable SourceChecksum position) {
    inheritedPosition.startCheck(position, gaps);
    if (!inheritedPosition.isPassed()) {
      TruncationCheck check = inheritedPosition.getCheck();
      receivers.addUnreadOffset(check.offset(), check.leaderEpoch());
    }
  }

  /**
   * Returns a batch that covers all that this task has sent, once it also covers earlier epochs.
   */
  public @Nullable SourceChecksum findSentPosition() {
    return sender.isStarted() && halt == null && inheritedPosition.isPassed()
        ? SourceChecksum.ofBatch(context.getEpoch(), getKnownBatch())
        : null;
  }

  public boolean hasHead() {
    return initialHead != SourceProgress.UNKNOWN_HEAD;
  }

  /** Returns whether reading up to {@code cursor} takes longer than an ordinary replay. */
  public boolean isFarBehind(long cursor) {
    return cursor - reader.getPosition() > context.getSettings().replayBudget();
  }

  public ReplayBasis createReplayBasis() {
    long lastBlock =
        Math.floorDiv(sender.getEndOffset() - 1, context.getTopology().hotKeyPolicy().blockSize());
    return new ReplayBasis(
        describeProgress(),
        sender.getTrimOffset(),
        observer.getHistory().copyThrough(lastBlock),
        leaderEpochs.copyHistory(),
        evidence.getCheckedLeaderEpoch());
  }

  private long stepInheritedPosition(long nowNanos) {
    PartitionOffsets offsets = monitor.getOffsets();
    if (offsets == null || inheritedPosition.isPassed()) {
      return Clock.NEVER;
    }
    long deadline = inheritedPosition.step(nowNanos);
    handleOffsets(offsets);
    return deadline;
  }

  private InputHalt createHalt(Diagnosis diagnosis) {
    Diagnosis loss =
        monitor.hasUncheckedLoss() ? getStoredLoss().diagnosis() : describeLoss(diagnosis);
    long earlierHead = Math.min(finalHead, storedHead);
    if (isPublishing() && evidence.isExcluded() && findSiblingLoss().isEmpty()) {
      // Until then, Kafka's end offset may precede records that were published and lost.
      earlierHead = Math.min(earlierHead, initialHead);
    }
    boolean mayHaveReplacements =
        loss.isTruncation() && !evidence.isExcluded() && !monitor.hasUncheckedLoss();
    // After a reused leader epoch, a backfill could not tell replacements from the lost records.
    boolean isServing =
        sender.isConsistent() && !mayHaveReplacements && !BatchChecksum.isMismatch(loss);
    long lastOffset = reader.isConsistent() ? reader.getPosition() : sender.getEndOffset();
    long sentOffset = Math.max(replayedOffset, isServing ? lastOffset : receivers.getSentOffset());
    return new InputHalt(context, loss, sentOffset, earlierHead, isServing);
  }

  private Diagnosis describeLoss(Diagnosis diagnosis) {
    // Deletion also takes the records that a successor would read again.
    long fromOffset =
        diagnosis.kind() == Diagnosis.Kind.DELETED
            ? Math.min(
                diagnosis.fromOffset(), Math.min(sender.getTrimOffset(), retained.position()))
            : diagnosis.fromOffset();
    long lossOffset =
        diagnosis.kind() == Diagnosis.Kind.TRUNCATED
            ? gaps.findJobOffset(JobOffsets.toKafkaOffset(diagnosis.toOffset()))
            : fromOffset;
    TruncationCheck lastRead = leaderEpochs.createCheck();
    for (TruncationCheck check :
        List.of(evidence.getHighestCursor(), inheritedPosition.getCheck())) {
      if (check.offset() > lastRead.offset()
          && gaps.findOmittedStart(check.offset() - 1).isEmpty()) {
        lastRead = check;
      }
    }
    return new Diagnosis(
        diagnosis.kind(),
        context.getId().index(),
        fromOffset,
        mayHaveRestoredLostLog(diagnosis) ? AcceptedGap.UNKNOWN_READ_OFFSET : diagnosis.toOffset(),
        diagnosis.sentOffset(),
        leaderEpochs.findEpochBefore(lossOffset),
        diagnosis.lastRead().equals(LogPosition.NONE)
            ? lastRead.toLogPosition()
            : diagnosis.lastRead(),
        Diagnosis.HeadStatus.UNKNOWN);
  }

  /**
   * The other batch can be from the log of an accepted truncation, whose counted part is unknown.
   */
  private boolean mayHaveRestoredLostLog(Diagnosis diagnosis) {
    return BatchChecksum.isMismatch(diagnosis)
        && gaps.listGaps().stream()
            .filter(AcceptedGap::isTruncation)
            .map(AcceptedGap::lastRead)
            .anyMatch(
                lastRead ->
                    lastRead == null || lastRead.offset() == AcceptedGap.UNKNOWN_READ_OFFSET);
  }

  /** Returns the time of the next call. */
  private long stepHalted(InputHalt current, long nowNanos) {
    long deadline = current.isServing() ? serveReadRecords(nowNanos) : Clock.NEVER;
    if (!BatchChecksum.isMismatch(current.getLoss())) {
      deadline = Math.min(deadline, checksums.step(nowNanos));
    }
    if (checksums.getMissingEndOffset() > 0) {
      current.discardTruncationOffset();
    }
    return isLossConfirmed(current.getLoss())
        ? deadline
        : Math.min(deadline, siblings.requestReports(nowNanos));
  }

  /**
   * Returns whether a skip would hide nothing: the truncation begins where the leader epochs show
   * it, and no other source of the partition still needs this one's finding (R14).
   */
  private boolean isLossConfirmed(Diagnosis loss) {
    return !loss.isTruncation()
        || BatchChecksum.isMismatch(loss)
        || (!checksums.hasPendingLookups()
            && siblings.findSettledLeaderEpoch() > loss.lastRead().leaderEpoch());
  }

  /** Stops the source if an owner may have published records that a sibling has found lost. */
  private long checkSiblings(long nowNanos) {
    if (!evidence.dependsOnSiblings()) {
      return Clock.NEVER;
    }
    Optional<InputLoss> loss = findSiblingLoss();
    if (loss.isPresent()) {
      throw new PermanentFailureException(
          "%s was truncated, as task %s has found, and this task's owners may have published the lost records"
              .formatted(
                  context.getTopology().describePartition(context.getId().index()),
                  context.getPlacement().getTopology().getTaskName(loss.get().task())),
          BatchChecksum.diagnoseUnlocatedLoss(loss.get().diagnosis().lastRead().offset()));
    }
    boolean isUnaffected = hasExactRestoredHead() || siblings.findTruncation().isPresent();
    evidence.recordSiblings(
        isUnaffected ? Integer.MAX_VALUE : siblings.findGroupLeaderEpoch(),
        siblings.pollCheckProgress());
    return siblings.requestReports(nowNanos);
  }

  /** An emit limit can show that no earlier epoch has reached the lost records. */
  private Optional<InputLoss> findSiblingLoss() {
    if (!evidence.dependsOnSiblings() || hasExactRestoredHead()) {
      return Optional.empty();
    }
    return siblings
        .findTruncation()
        .filter(
            loss ->
                loss.diagnosis().kind() != Diagnosis.Kind.TRUNCATED
                    || inheritedLimit
                        > gaps.findJobOffset(
                            JobOffsets.toKafkaOffset(loss.diagnosis().toOffset())));
  }

  private boolean hasExactRestoredHead() {
    return finalHead != EmitLimit.NONE || storedHead != EmitLimit.NONE;
  }

  private long serveReadRecords(long nowNanos) {
    long deadline =
        reader.isConsistent()
            ? Math.min(reader.step(nowNanos), checkpointer.step(nowNanos))
            : Clock.NEVER;
    deadline = Math.min(deadline, Math.min(sender.step(nowNanos), backfill.step(nowNanos)));
    trimBuffer();
    return deadline;
  }

  private void trimBuffer() {
    if (!buffer.discardCoveredSections(receivers.size(), receivers::getNeededOffset)) {
      buffer.evictOverBudget();
    }
  }

  private long findStoredHead() {
    OptionalLong head =
        context
            .getPlacement()
            .findInputLoss(context.getId())
            .map(InputLoss::findHead)
            .orElse(OptionalLong.empty());
    return head.isPresent() ? gaps.skipOmitted(head.getAsLong()) : EmitLimit.NONE;
  }

  /** A gap of an earlier release may not tell restored records from those of a new leader. */
  private boolean needsCurrentLeaderEpoch() {
    return gaps.findLastGap()
        .filter(
            gap ->
                gap.isTruncation()
                    && gap.lastRead() == null
                    && leaderEpochs.createCheck().offset() <= gap.toOffset()
                    && reader.getPosition() <= gap.toOffset())
        .isPresent();
  }

  private InputLoss getStoredLoss() {
    return context.getPlacement().findInputLoss(context.getId()).orElseThrow();
  }

  private long getReleasedLimit() {
    return context.getPlacement().getCheckpointRecord(context.getId()).releasedEmitLimit();
  }

  private boolean isAheadOfRetained() {
    return reader.getPosition() > retained.position() || getTrimBlock() > retained.trimBlock();
  }

  /**
   * Returns the offset below which no checkpoint or backup of this source or of a receiver needs
   * the input, if that is known.
   */
  private OptionalLong findCheckpointedOffset() {
    PartitionOffsets offsets = monitor.getOffsets();
    long checkpointOffset = Math.min(findFirstNeededOffset(), retained.position());
    return offsets == null
        ? OptionalLong.empty()
        : backup.findFirstNeededOffset(receivers, offsets.startOffset(), getTrimBlock()).stream()
            .map(backupOffset -> gaps.skipOmitted(Math.min(backupOffset, checkpointOffset)))
            .findFirst();
  }

  private long getReadLimit() {
    if (!monitor.isGapChecked()
        || monitor.hasUncheckedLoss()
        || (!hasHead() && needsCurrentLeaderEpoch())) {
      return 0;
    }
    long limit = Math.min(storedHead, Math.min(emitLimit.getLimit(), ruleSwitch.getReadLimit()));
    return Math.min(limit, computeStopOffset());
  }

  private long computeStopOffset() {
    long position = reader.getPosition();
    return stopAlignment == null
        ? Long.MAX_VALUE
        : Math.max(
            StopOffset.computeOffset(context, initialHead, position),
            stopAlignment.getTargetOffset(position));
  }

  private boolean hasReachedStop() {
    return isPublishing() && reader.getPosition() >= computeStopOffset();
  }

  /**
   * A successor keeps the hot sets of its restored trim offset's block and of the next. It may
   * discard later ones, and then derives them again from the block before.
   */
  private long findFirstNeededOffset() {
    long neededOffset = backfill.findFirstNeededOffset();
    if (getTrimBlock() == retained.trimBlock()) {
      return neededOffset;
    }
    long startOffset = context.getTopology().input().startOffsets().get(context.getId().index());
    long firstBlock =
        getTrimBlock() - retained.trimBlock() == 1 ? getTrimBlock() : getTrimBlock() - 1;
    long blockOffset = firstBlock * context.getTopology().hotKeyPolicy().blockSize();
    return Math.min(neededOffset, Math.max(startOffset, blockOffset));
  }

  private long getTrimBlock() {
    return sender.getTrimOffset() / context.getTopology().hotKeyPolicy().blockSize();
  }

  /**
   * Ends the recovery at a record that waits for its Avro schema, if no epoch can have passed it.
   * Otherwise every recovering task would wait for that schema too (R7).
   */
  private void maybeLowerHead() {
    if (!isCurrent && hasHead() && reader.isAtUnreadRecord(startNanos)) {
      initialHead = Math.min(initialHead, reader.getPosition());
      isCurrent = true;
      sender.requestNotices();
    }
  }

  /**
   * A halted source gets no head, which its recovering receivers need before a skip. So deleted
   * records stop a started source only once it has one. The reader repeats that failure.
   */
  private boolean readRecordsOrAwaitHead(long nowNanos) {
    try {
      return readRecords(nowNanos);
    } catch (PermanentFailureException failure) {
      if (failure.getDiagnosis().kind() == Diagnosis.Kind.DELETED
          && sender.isStarted()
          && !hasHead()) {
        return false;
      }
      throw failure;
    }
  }

  /** Returns whether there may be more records to read at once. */
  private boolean readRecords(long nowNanos) {
    int blockLimit = isCurrent ? MAX_LIVE_BLOCKS_PER_STEP : 1;
    long offsetLimit = getReadLimit();
    for (int blockCount = 0; blockCount < blockLimit; blockCount++) {
      if ((sender.isStarted() && receivers.isMajorityBehind(nowNanos))
          || !reader.readRecords(offsetLimit, nowNanos)) {
        return false;
      }
      if (reader.isStepOverdue(nowNanos)) {
        break;
      }
    }
    return true;
  }

  /**
   * The monitor first asks after the start, so its answer covers all that fenced epochs have read.
   */
  private void handleOffsets(PartitionOffsets offsets) {
    if (!inheritedPosition.isPassed()) {
      return;
    }
    if (initialHead == SourceProgress.UNKNOWN_HEAD) {
      initialHead = Math.min(offsets.stableOffset(), Math.min(inheritedLimit, storedHead));
      initialHead = Math.max(initialHead, replayedOffset);
      initialHead = gaps.skipOmitted(initialHead);
      sender.getUncombinedRange().limitToHead(initialHead);
      if (offsets.stableOffset() > restoredPosition && finalHead == EmitLimit.NONE) {
        // A restored Kafka can reuse any leader epoch of which the checkpoint has no batch.
        evidence.limitCheckedLeaderEpoch(Math.max(0, restoredChecksum.leaderEpoch()));
      }
      evidence.recordHeadLeader(offsets);
      if (needsCurrentLeaderEpoch()) {
        long gapEndOffset = gaps.findLastGap().orElseThrow().toOffset();
        leaderEpochs.requireEpoch(offsets.leaderEpoch(), gapEndOffset);
      }
      sender.requestNotices();
    }
    if (monitor.mayFollowRestore()) {
      // The reader verifies its last batch before it fetches more, so a higher mark needs no
      // lookup.
      BatchChecksum lastBatch = getKnownBatch().selectLater(records.getFetchedChecksum());
      if (offsets.endOffset() <= lastBatch.lastOffset() + 1) {
        checksums.repeatLookup(lastBatch);
      }
    }
    if (isPublishing() && monitor.isIntactThrough(initialHead)) {
      evidence.recordCheckedLeader(offsets.leaderEpoch());
      truncationCheckCount += evidence.isExcluded() ? 1 : 0;
    }
    ruleSwitch.maybeProposeSwitch(offsets, reader.getPosition());
    health.recordOffsets(offsets, reader.getPosition());
    reader.recordStableOffset(offsets.stableOffset(), isCurrent);
    if (offsetsResponseCount++ % (1 + receivers.size() / RECEIVERS_PER_OFFSETS_RESPONSE) == 0) {
      maintainHotSets(offsets.startOffset());
    }
    if (offsets.partitionCount()
        > context.getTopology().countTopicPartitions(context.getId().index())) {
      onPartitionsAdded.accept(offsets.partitionCount());
    }
  }

  /** Bounds the history of hot sets, and derives those again that a backup needs (R8, R15). */
  private void maintainHotSets(long logStartOffset) {
    HotSetHistory history = observer.getHistory();
    int blockSize = context.getTopology().hotKeyPolicy().blockSize();
    int maxSetCount = context.getSettings().maxHotSetCount();
    long startBlock = logStartOffset / blockSize;
    PinnedBlocks pinned =
        history.isCompleteAndWithinLimits(startBlock, maxSetCount)
            ? PinnedBlocks.NONE
            : backup.findPinnedBlocks(receivers);
    history.trimSets(startBlock, Math.max(startBlock, getTrimBlock()), maxSetCount, pinned);
    backfill.requestHotSets(pinned.blocks(), logStartOffset, backup::requestFreshBackup);
  }

  private void updateTruncationStatus() {
    if (!evidence.isFinal() && evidence.updateStatus(this::checkCursorsThrough)) {
      sender.requestNotices();
    }
  }

  /** Once the checking has ended, a new cursor is checked by the notice that answers it. */
  private boolean checkCursorsThrough(long offset) {
    boolean hasRecords = offset <= sender.getEndOffset();
    if (hasRecords && evidence.getStatus() == TruncationStatus.CHECKING) {
      receivers.checkCursors();
    }
    return hasRecords;
  }

  private SourceProgress describeProgress() {
    PartitionMonitor.TimeMark mark =
        checksums.awaitsRepeatedLookup()
            ? monitor.getReachedMark()
            : monitor.findReachedMark(sender.getEndOffset());
    OptionalLong exactHead = halt == null ? OptionalLong.empty() : halt.findHead();
    return new SourceProgress(
        exactHead.orElse(computeHead(sender.getEndOffset())),
        mark.wallMillis(),
        mark.endOffset(),
        context.getTopology().countSources(),
        isCurrent,
        getStableOffset() - reader.getPosition() > context.getSettings().backlogThresholdOffsets(),
        exactHead.isPresent() ? evidence.getStatusForExactHead() : evidence.getStatus(),
        exactHead.isPresent() ? List.of() : evidence.listSilentPartialTasks(),
        evidence.getCheckProgressCount(),
        /* replayNumber= */ 0,
        SourceChecksum.ofBatch(context.getEpoch(), getKnownBatch()),
        clocks.describeTimes(mark));
  }

  /** Returns the head once this epoch has sent everything before {@code offset}. */
  private long computeHead(long offset) {
    return initialHead == SourceProgress.UNKNOWN_HEAD ? initialHead : Math.max(initialHead, offset);
  }

  private long getStableOffset() {
    PartitionOffsets offsets = monitor.getOffsets();
    return offsets == null ? 0 : offsets.stableOffset();
  }
}

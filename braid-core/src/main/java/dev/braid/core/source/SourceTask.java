package dev.braid.core.source;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.task.Checkpointer;
import dev.braid.core.task.Checkpointer.Urgency;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskStore;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition and turns it into deltas. Its checkpoint holds no deltas, only what it needs
 * to derive them again: its position, the hot sets that a replay may need (R8), and its emit limit
 * (R7).
 */
public final class SourceTask implements Task, Checkpointer.Subject {
  /**
   * Between two steps the loop may apply a replay for 10 ms or more. A source that has caught up
   * must be able to read all that arrives meanwhile, or its lag would delay every key (P3). See
   * journal/recovery-time.md.
   */
  private static final int MAX_LIVE_BLOCKS_PER_STEP = 8;

  private final TaskContext context;
  private final IntConsumer onPartitionsAdded;
  private final PartitionObserver observer;
  private final LeaderEpochHistory leaderEpochs;
  private final BatchBuilder builder;
  private final Receivers receivers;
  private final DeltaSender sender;
  private final EmitLimit emitLimit;
  private final Checkpointer checkpointer;
  private final OutputBuffer buffer;
  private final InputPartition input;
  private final RecordReader reader;
  private final Backfill backfill;
  private final PartitionMonitor monitor;
  private final long inheritedLimit;
  private @Nullable RecordBatch records;

  /** At least every offset that an earlier epoch has sent. */
  private long initialHead = SourceProgress.UNKNOWN_HEAD;

  private boolean isCurrent;
  private long nextFlushNanos;

  /**
   * The positions in the last captured checkpoint, the last confirmed one, and the one before that.
   */
  private long capturedPosition;

  private long confirmedPosition;
  private long retainedPosition;

  /** The block of the trim offset in the same three checkpoints. */
  private long capturedTrimBlock;

  private long confirmedTrimBlock;
  private long retainedTrimBlock;

  /** {@code onPartitionsAdded} gets the topic's partition count while the job lists fewer. */
  public SourceTask(
      TaskContext context, TaskStore store, BufferBudget budget, IntConsumer onPartitionsAdded) {
    JobTopology topology = context.getTopology();
    int partition = context.getId().index();
    long startOffset = topology.input().startOffsets().get(partition);
    Optional<ByteReader> metadata = Checkpointer.openMetadata(store);
    long position = metadata.map(ByteReader::readVarLong).orElse(startOffset);
    long trimOffset = metadata.map(ByteReader::readVarLong).orElse(startOffset);
    long fallbackPosition = metadata.map(ByteReader::readVarLong).orElse(startOffset);
    long storedLimit = metadata.map(ByteReader::readVarLong).orElse(EmitLimit.NONE);
    this.context = context;
    this.onPartitionsAdded = onPartitionsAdded;
    this.inheritedLimit =
        store
            .getRestoredCheckpoint()
            .map(
                checkpoint ->
                    EmitLimit.selectTrustedLimit(storedLimit, checkpoint, context.getEpoch()))
            .orElse(EmitLimit.NONE);
    this.observer = new PartitionObserver(topology, partition, startOffset, metadata);
    this.leaderEpochs = new LeaderEpochHistory(topology.plan().source().topic(), partition);
    Optional<ByteReader> version2Fields =
        metadata.filter(
            unused -> Checkpointer.getMetadataVersion(store) >= Checkpointer.LEADER_EPOCHS_VERSION);
    version2Fields.ifPresent(leaderEpochs::restoreFrom);
    this.builder = new BatchBuilder(topology, partition, observer, observer.getHistory(), position);
    this.capturedPosition = position;
    this.confirmedPosition = position;
    this.retainedPosition = fallbackPosition;
    this.emitLimit = new EmitLimit(context.getSettings(), position, context.getNanos());
    this.checkpointer = new Checkpointer(context, store, this);
    this.receivers = new Receivers(context, leaderEpochs);
    this.input = context.getServices().connectors().openInputPartition(topology, partition);
    this.reader =
        input.openReader(position, leaderEpochs.findEpochBefore(position), context::requestStep);
    this.monitor = new PartitionMonitor(context, input, this::handleOffsets);
    this.buffer = new OutputBuffer(budget);
    this.sender =
        new DeltaSender(context, receivers, buffer, this::describeProgress, trimOffset, position);
    this.backfill =
        new Backfill(
            context, input, receivers, sender, buffer, observer.getHistory(), leaderEpochs);
    this.confirmedTrimBlock = getTrimBlock();
    this.retainedTrimBlock = version2Fields.map(ByteReader::readVarLong).orElse(confirmedTrimBlock);
  }

  @Override
  public void start() {
    if (context.getEpoch() == 1) {
      initialHead = 0;
      isCurrent = true;
    }
    sender.start();
  }

  @Override
  public void handleMessage(Message message) {
    if (message.header().type() != MessageType.DELTA_STATUS) {
      throw new FormatException("a source task got a message of type " + message.header().type());
    }
    sender.handleStatus(message);
  }

  @Override
  public void handlePlacement() {}

  @Override
  public long step(long nowNanos) {
    long deadline = readRecords(nowNanos) ? nowNanos : Clock.NEVER;
    if (!builder.isEmpty()) {
      if (nowNanos >= nextFlushNanos) {
        flushBatch(nowNanos);
      } else {
        deadline = Math.min(deadline, nextFlushNanos);
      }
    }
    if (!isCurrent
        && isPublishing()
        && monitor.hasReachedRecentEnd(sender.getEndOffset(), nowNanos)) {
      isCurrent = true;
      sender.requestNotices();
    }
    boolean wasPaced = receivers.isMajorityBehind(nowNanos);
    deadline = Math.min(deadline, sender.step(nowNanos));
    if (wasPaced && !receivers.isMajorityBehind(nowNanos)) {
      deadline = nowNanos;
    }
    deadline = Math.min(deadline, backfill.step(nowNanos));
    buffer.evictOverBudget();
    if (sender.isStarted()) {
      deadline = Math.min(deadline, monitor.step(nowNanos, sender.getHighestSeenOffset()));
      deadline = Math.min(deadline, checkpointer.step(nowNanos));
    }
    return deadline;
  }

  @Override
  public boolean isPublishing() {
    return initialHead != SourceProgress.UNKNOWN_HEAD && builder.getPosition() >= initialHead;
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
  public void collectStatistics(TaskStatistics statistics) {
    Map<TaskMetric, Long> values = statistics.values();
    values.put(TaskMetric.POSITION, builder.getPosition());
    values.put(TaskMetric.RECORDS_READ, builder.getRecordCount());
    values.put(TaskMetric.BUFFER_BYTES, buffer.getSizeBytes());
    values.put(TaskMetric.BUFFER_LIMIT_BYTES, buffer.getLimitBytes());
    values.put(TaskMetric.REPLAYED_BUFFER_BYTES, sender.getReplayedByteCount());
    values.put(TaskMetric.BACKFILLED_RECORDS, backfill.getBackfilledRecordCount());
    long checkpointedOffset = Math.min(findFirstNeededOffset(), retainedPosition);
    values.put(TaskMetric.CHECKPOINTED_OFFSET, checkpointedOffset);
    PartitionOffsets offsets = monitor.getOffsets();
    if (offsets != null) {
      values.put(
          TaskMetric.LAG_OFFSETS, Math.max(0, offsets.stableOffset() - builder.getPosition()));
      values.put(TaskMetric.RETENTION_MARGIN_OFFSETS, checkpointedOffset - offsets.startOffset());
    }
    if (isPublishing()) {
      observer.collectStatistics(statistics);
    }
    checkpointer.collectStatistics(statistics);
  }

  @Override
  public void close() {
    buffer.close();
    backfill.close();
    reader.close();
    input.close();
  }

  @Override
  public Urgency getUrgency() {
    long position = builder.getPosition();
    if (emitLimit.needsCheckpoint(position, computeHead(position), getStableOffset())) {
      return Urgency.IMMEDIATE;
    }
    if (position - capturedPosition > context.getSettings().replayBudget()) {
      return Urgency.BY_VOLUME;
    }
    return position > retainedPosition || getTrimBlock() > retainedTrimBlock
        ? Urgency.BY_AGE
        : Urgency.NONE;
  }

  @Override
  public void captureMetadata(ByteWriter metadata) {
    capturedPosition = builder.getPosition();

    capturedTrimBlock = getTrimBlock();
    metadata.writeVarLong(capturedPosition);
    metadata.writeVarLong(sender.getTrimOffset());
    metadata.writeVarLong(confirmedPosition);
    metadata.writeVarLong(
        emitLimit.captureLimit(
            capturedPosition,
            computeHead(capturedPosition),
            getStableOffset(),
            context.getNanos()));
    observer.captureMetadata(metadata);
    leaderEpochs.discardBefore(sender.getTrimOffset());
    leaderEpochs.writeTo(metadata);
    metadata.writeVarLong(confirmedTrimBlock);
  }

  @Override
  public void handleConfirmation() {
    retainedPosition = confirmedPosition;
    confirmedPosition = capturedPosition;
    retainedTrimBlock = confirmedTrimBlock;
    confirmedTrimBlock = capturedTrimBlock;
    emitLimit.confirmLimit(builder.getPosition());
  }

  /**
   * A successor keeps the hot sets at its restored trim offset. It may discard later ones, and then
   * derives them again from the block before.
   */
  private long findFirstNeededOffset() {
    long neededOffset = backfill.findFirstNeededOffset();
    if (getTrimBlock() == retainedTrimBlock) {
      return neededOffset;
    }
    long startOffset = context.getTopology().input().startOffsets().get(context.getId().index());
    long previousBlockOffset =
        (getTrimBlock() - 1) * context.getTopology().hotKeyPolicy().blockSize();
    return Math.min(neededOffset, Math.max(startOffset, previousBlockOffset));
  }

  private long getTrimBlock() {
    return sender.getTrimOffset() / context.getTopology().hotKeyPolicy().blockSize();
  }

  /** Adds records to the open batch, and returns whether there may be more. */
  private boolean readRecords(long nowNanos) {
    int blockLimit = isPublishing() ? MAX_LIVE_BLOCKS_PER_STEP : 1;
    for (int blockCount = 0; blockCount < blockLimit; blockCount++) {
      if (!readBlock(nowNanos)) {
        return false;
      }
    }
    return true;
  }

  /** Adds at most one block of records to the open batch, and returns whether there may be more. */
  private boolean readBlock(long nowNanos) {
    long position = builder.getPosition();
    if (position >= emitLimit.getLimit()
        || (sender.isStarted() && receivers.isMajorityBehind(nowNanos))) {
      return false;
    }
    if (records == null || position >= records.toOffset()) {
      records = reader.pollBatch();
      if (records == null) {
        return false;
      }
      leaderEpochs.appendBatch(records);
    }
    long cutOffset = sender.findNextCut(position);
    builder.addRecords(records, Math.min(cutOffset, emitLimit.getLimit()));
    if (builder.getPosition() == cutOffset
        || builder.isFull(context.getSettings().maxBatchDeltas())) {
      flushBatch(nowNanos);
    }
    return true;
  }

  private void flushBatch(long nowNanos) {
    nextFlushNanos = context.getCadence().getNextFlushNanos(nowNanos);
    sender.sendBatch(builder.finishBatch());
  }

  /**
   * The monitor first asks after the start, so its answer covers all that fenced epochs have read.
   */
  private void handleOffsets(PartitionOffsets offsets) {
    if (initialHead == SourceProgress.UNKNOWN_HEAD) {
      initialHead = Math.min(offsets.stableOffset(), inheritedLimit);
      sender.requestNotices();
    }
    long firstReplayableOffset = Math.max(sender.getTrimOffset(), offsets.startOffset());
    observer
        .getHistory()
        .trimSets(
            firstReplayableOffset / context.getTopology().hotKeyPolicy().blockSize(),
            context.getSettings().maxHotSetCount());
    if (offsets.partitionCount() > context.getTopology().countSources()) {
      onPartitionsAdded.accept(offsets.partitionCount());
    }
  }

  private SourceProgress describeProgress() {
    PartitionMonitor.TimeMark mark = monitor.findReachedMark(sender.getEndOffset());
    return new SourceProgress(
        computeHead(sender.getEndOffset()),
        mark.wallMillis(),
        mark.endOffset(),
        context.getTopology().countSources(),
        isCurrent);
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

package dev.braid.core.source;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.runtime.Clock;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.task.TaskContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Turns a partition's next records into batches and passes them to the sender. It decodes them on
 * the event loop, except for those that its {@link ChunkPipeline} has taken.
 */
final class LiveReader {
  /** Builders may keep their tables up to this fraction of the area. The rest is for chunks. */
  private static final double BUILDER_MEMORY_FRACTION = 0.5;

  /** Only costly expressions or a cold JVM reach this before the limit on offsets. */
  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final TaskContext context;
  private final RecordWindow window;
  private final PartitionObserver observer;
  private final PartitionClocks clocks;
  private final DeltaSender sender;
  private final DecodingLimits limits;
  private final ChunkBudget chunkBudget;
  private final PartitionGaps gaps;
  private ChunkPipeline chunks;
  private PartitionRules rules;

  /** Null while the source has released it, which it does between batches when memory is short. */
  private @Nullable BatchBuilder builder;

  /** Stays set after a failure has interrupted the decoding, whose batch must not be sent. */
  private boolean isDecoding;

  private long builderBytes;
  private long recordCount;
  private long chunkRecordCount;
  private long nextFlushNanos;

  /** {@code window} and {@code observer} are at the sender's end offset. */
  LiveReader(
      TaskContext context,
      RecordWindow window,
      PartitionObserver observer,
      PartitionClocks clocks,
      DeltaSender sender,
      ChunkBudget chunkBudget) {
    this.context = context;
    this.window = window;
    this.observer = observer;
    this.clocks = clocks;
    this.sender = sender;
    this.limits = DecodingLimits.of(context, MemoryArea.DECODING);
    this.rules = PartitionRules.of(context.getTopology(), context.getId().index());
    this.gaps = new PartitionGaps(context.getTopology(), context.getId().index());
    this.chunkBudget = chunkBudget;
    this.chunks = new ChunkPipeline(context, window, sender, chunkBudget);
  }

  /** Returns the first offset that has not been read. */
  long getPosition() {
    return builder == null ? sender.getEndOffset() : builder.getPosition();
  }

  /** See {@link RecordWindow#getPassedChecksum}. */
  BatchChecksum getPassedChecksum() {
    return window.getPassedChecksum();
  }

  /** See {@link RecordWindow#getPolledChecksum}. */
  BatchChecksum getPolledChecksum() {
    return window.getPolledChecksum();
  }

  /** See {@link RecentBatches#findBatchBefore}. */
  BatchChecksum findBatchBefore(long offset) {
    return window.findBatchBefore(offset);
  }

  /** See {@link RecordWindow#isAtUnreadRecord}. */
  boolean isAtUnreadRecord(long sinceNanos) {
    return window.isAtUnreadRecord(getPosition(), sinceNanos);
  }

  long getRecordCount() {
    return recordCount + chunkRecordCount;
  }

  long getChunkRecordCount() {
    return chunkRecordCount;
  }

  /**
   * Reads at most one block or one chunk before {@code limit}, and returns whether there may be
   * more.
   */
  boolean readRecords(long limit, long nowNanos) {
    long position = getPosition();
    RecordBatch records = position < limit ? window.advanceTo(position) : null;
    if (records == null) {
      return false;
    }
    chunks.startChunks(position, Math.min(limit, gaps.findFirstAffected(position)), nowNanos);
    if (position == chunks.getNextChunkOffset()) {
      return takeChunk(nowNanos);
    }
    long cutOffset = sender.findNextCut(position);
    BatchBuilder batch = openBuilder();
    batch.setCombining(!sender.getUncombinedRange().containsOffset(position));
    long previousRecordCount = batch.getRecordCount();
    isDecoding = true;
    batch.addRecords(records, Math.min(cutOffset, limit), () -> isStepOverdue(nowNanos));
    isDecoding = false;
    recordCount += batch.getRecordCount() - previousRecordCount;
    clocks.observeRecords(window, position, batch.getPosition());
    if (batch.getPosition() == cutOffset || batch.isFull(limits.maxBatchDeltas())) {
      flushBatch(nowNanos);
    }
    setBuilderBytes(batch.getMemoryBytes());
    return true;
  }

  boolean isStepOverdue(long stepStartNanos) {
    return context.getNanos() - stepStartNanos >= MAX_STEP_NANOS;
  }

  /** Takes the stored switch, which lies at or after the position. */
  void setRules(PartitionRules newRules) {
    rules = newRules;
    if (builder != null && builder.canApplyRules(rules)) {
      builder.setRules(rules);
    }
    // The pipeline's decoders, and the chunks that they have started, would apply the old rules to
    // all offsets.
    chunks.close();
    chunks = new ChunkPipeline(context, window, sender, chunkBudget);
  }

  /** Takes the partition's latest stable offset, and whether the source is current. */
  void recordStableOffset(long stableOffset, boolean isCurrent) {
    chunks.recordLag(stableOffset - getPosition(), !isCurrent);
  }

  /** Sends the open batch if it is due, and returns the time of the next call. */
  long step(long nowNanos) {
    window.discardBatchesBefore(getPosition());
    chunks.maybeReleaseDecoders(nowNanos);
    if (builder != null && window.getMemory().exceedsFraction(BUILDER_MEMORY_FRACTION)) {
      flushBatch(nowNanos);
      builder = null;
      setBuilderBytes(0);
    } else if (nowNanos >= nextFlushNanos) {
      flushBatch(nowNanos);
    }
    return builder == null || builder.isEmpty() ? Clock.NEVER : nextFlushNanos;
  }

  /** Returns whether the observer has seen exactly the records before the position. */
  boolean isConsistent() {
    return !isDecoding;
  }

  void close() {
    chunks.close();
    window.close();
  }

  private boolean takeChunk(long nowNanos) {
    ChunkDecoder.Chunk chunk = chunks.pollChunk();
    if (chunk == null) {
      return false;
    }
    flushBatch(nowNanos);
    long position = getPosition();
    int blockSize = context.getTopology().hotKeyPolicy().blockSize();
    chunk.batches().forEach(sender::sendBatch);
    clocks.observeRecords(window, position, sender.getEndOffset());
    observer.appendBlocks(
        chunk.observer(),
        position / blockSize,
        sender.getEndOffset() / blockSize,
        context.getTopology().plan().computeDroppedViewMask());
    if (builder != null) {
      builder.seek(observer, observer.getHistory(), sender.getEndOffset());
    }
    chunkRecordCount += chunk.recordCount();
    return true;
  }

  private BatchBuilder openBuilder() {
    if (builder != null && !builder.canApplyRules(rules)) {
      flushBatch(context.getNanos());
      builder = null;
    }
    if (builder == null) {
      builder =
          new BatchBuilder(
              context.getTopology(), context.getId().index(), observer, sender.getEndOffset());
      builder.setProgressListener(context.getServices().clock()::reportProgress);
      builder.setRules(rules);
      builder.setLimits(limits);
    }
    builder.setWholeJob(context.getPlacement().getTopology(), context.getId());
    return builder;
  }

  private void setBuilderBytes(long byteCount) {
    window.getMemory().addBytes(byteCount - builderBytes);
    builderBytes = byteCount;
  }

  /** Sends the open batch, if there is one. */
  private void flushBatch(long nowNanos) {
    if (builder != null && !builder.isEmpty()) {
      nextFlushNanos = context.getSendIntervals().getNextFlushNanos(nowNanos);
      sender.sendBatch(builder.finishBatch());
      setBuilderBytes(builder.getMemoryBytes());
    }
  }
}

package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.task.TaskContext;

/**
 * Turns a partition's next records into batches and passes them to the sender. It decodes them on
 * the event loop, except for those that its {@link ChunkPipeline} has taken.
 */
final class LiveReader {
  private final TaskContext context;
  private final RecordWindow window;
  private final PartitionObserver observer;
  private final PartitionClocks clocks;
  private final DeltaSender sender;
  private final BatchBuilder builder;
  private final ChunkBudget chunkBudget;
  private final PartitionGaps gaps;
  private ChunkPipeline chunks;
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
    this.builder =
        new BatchBuilder(
            context.getTopology(), context.getId().index(), observer, sender.getEndOffset());
    this.gaps = new PartitionGaps(context.getTopology(), context.getId().index());
    this.chunkBudget = chunkBudget;
    this.chunks = new ChunkPipeline(context, window, sender, chunkBudget);
  }

  /** Returns the first offset that has not been read. */
  long getPosition() {
    return builder.getPosition();
  }

  long getRecordCount() {
    return builder.getRecordCount() + chunkRecordCount;
  }

  long getChunkRecordCount() {
    return chunkRecordCount;
  }

  /**
   * Reads at most one block or one chunk before {@code limit}, and returns whether there may be
   * more.
   */
  boolean readRecords(long limit, long nowNanos) {
    long position = builder.getPosition();
    RecordBatch records = position < limit ? window.advanceTo(position) : null;
    if (records == null) {
      return false;
    }
    chunks.startChunks(position, Math.min(limit, gaps.findFirstAffected(position)), nowNanos);
    if (position == chunks.getNextChunkOffset()) {
      return takeChunk(nowNanos);
    }
    long cutOffset = sender.findNextCut(position);
    builder.addRecords(records, Math.min(cutOffset, limit));
    clocks.observeRecords(window, position, builder.getPosition(), nowNanos);
    if (builder.getPosition() == cutOffset
        || builder.isFull(context.getSettings().maxBatchDeltas())) {
      flushBatch(nowNanos);
    }
    return true;
  }

  /** Takes the stored switch, which lies at or after the position. */
  void setRules(PartitionRules rules) {
    builder.setRules(rules);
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
    chunks.maybeReleaseDecoders(nowNanos);
    if (!builder.isEmpty() && nowNanos >= nextFlushNanos) {
      flushBatch(nowNanos);
    }
    return builder.isEmpty() ? Clock.NEVER : nextFlushNanos;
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
    if (!builder.isEmpty()) {
      flushBatch(nowNanos);
    }
    int blockSize = context.getTopology().hotKeyPolicy().blockSize();
    chunk.batches().forEach(sender::sendBatch);
    clocks.observeRecords(window, builder.getPosition(), sender.getEndOffset(), nowNanos);
    observer.appendBlocks(
        chunk.observer(), builder.getPosition() / blockSize, sender.getEndOffset() / blockSize);
    builder.seek(observer, observer.getHistory(), sender.getEndOffset());
    chunkRecordCount += chunk.recordCount();
    return true;
  }

  private void flushBatch(long nowNanos) {
    nextFlushNanos = context.getCadence().getNextFlushNanos(nowNanos);
    sender.sendBatch(builder.finishBatch());
  }
}

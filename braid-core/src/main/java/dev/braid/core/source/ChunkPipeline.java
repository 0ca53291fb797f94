package dev.braid.core.source;

import dev.braid.core.connector.RecordBatch;
import dev.braid.core.task.TaskContext;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a source's backlog in chunks, on several background threads. A chunk is a pure function
 * of the partition's records (R1), so the source may take it in place of decoding those offsets, or
 * discard it. Chunks form only while records arrive faster than the source decodes them.
 */
final class ChunkPipeline {
  private static final class PendingChunk {
    final long fromOffset;
    final long toOffset;
    ChunkDecoder.@Nullable Chunk result;

    PendingChunk(long fromOffset, long toOffset) {
      this.fromOffset = fromOffset;
      this.toOffset = toOffset;
    }
  }

  private final TaskContext context;
  private final RecordWindow window;
  private final DeltaSender sender;
  private final ChunkBudget budget;
  private final int blockSize;
  private final ArrayDeque<PendingChunk> chunks = new ArrayDeque<>(0);
  private final ArrayDeque<ChunkDecoder> idleDecoders = new ArrayDeque<>(0);
  private long decodersExpiryNanos;
  private boolean isLagging;
  private boolean isRecovering = true;

  /** Each chunk counts toward {@code budget} until it is taken or discarded. */
  ChunkPipeline(TaskContext context, RecordWindow window, DeltaSender sender, ChunkBudget budget) {
    this.context = context;
    this.window = window;
    this.sender = sender;
    this.budget = budget;
    this.blockSize = context.getTopology().hotKeyPolicy().blockSize();
  }

  /**
   * A source that {@code isRecovering} shares its loop with running tasks, and always uses chunks.
   */
  void recordLag(long lagOffsets, boolean isRecovering) {
    boolean isLagging = lagOffsets > context.getSettings().replayBudget();
    budget.addLaggingSources(Boolean.compare(isLagging, this.isLagging));
    this.isLagging = isLagging;
    this.isRecovering = isRecovering;
  }

  /** Returns the offset up to which the source has to decode by itself. */
  long getNextChunkOffset() {
    return chunks.isEmpty() ? Long.MAX_VALUE : chunks.getFirst().fromOffset;
  }

  /** Starts chunks between {@code position} and {@code limit}, and discards those that pass it. */
  void startChunks(long position, long limit, long nowNanos) {
    while (!chunks.isEmpty() && chunks.getLast().toOffset > limit) {
      chunks.removeLast();
      budget.releaseChunks(1);
    }
    while ((isRecovering || budget.hasIdleCore(isLagging)) && budget.tryAcquireChunk()) {
      // The first chunk needs a whole block before it in the window.
      long fromOffset =
          chunks.isEmpty()
              ? context.getTopology().hotKeyPolicy().findFirstDerivableOffset(position)
              : chunks.getLast().toOffset;
      long toOffset = collectRecords(fromOffset, limit);
      if (toOffset <= fromOffset) {
        budget.releaseChunks(1);
        return;
      }
      startChunk(new PendingChunk(fromOffset, toOffset));
      decodersExpiryNanos = nowNanos + context.getSettings().statusIntervalNanos();
    }
  }

  /** Returns the chunk at {@link #getNextChunkOffset}, or null until it is decoded. */
  ChunkDecoder.@Nullable Chunk pollChunk() {
    ChunkDecoder.Chunk chunk = chunks.getFirst().result;
    if (chunk != null) {
      chunks.removeFirst();
      budget.releaseChunks(1);
    }
    return chunk;
  }

  /** Frees the decoders' tables once no chunk has started for a while. */
  void maybeReleaseDecoders(long nowNanos) {
    if (nowNanos >= decodersExpiryNanos) {
      idleDecoders.clear();
    }
  }

  void close() {
    recordLag(0, false);
    budget.releaseChunks(chunks.size());
    chunks.clear();
  }

  /**
   * Reads ahead, and returns the end of the chunk at {@code fromOffset}, or 0 if it is incomplete.
   */
  private long collectRecords(long fromOffset, long limit) {
    long toOffset =
        fromOffset
            + (long) Math.max(1, context.getSettings().backfillRecords() / 2 / blockSize)
                * blockSize;
    if (toOffset > limit) {
      return 0;
    }
    long sizeBytes = 0;
    for (RecordBatch batch : window.listBatches(fromOffset - 2L * blockSize, toOffset)) {
      sizeBytes += batch.computeValueBytes();
    }
    while (window.getEndOffset() < toOffset
        && sizeBytes < context.getSettings().getMaxDecodingJobBytes()) {
      RecordBatch batch = window.pollBatch();
      if (batch == null) {
        return 0;
      }
      sizeBytes += batch.computeValueBytes();
    }
    return Math.min(toOffset, window.getEndOffset() / blockSize * blockSize);
  }

  private void startChunk(PendingChunk chunk) {
    List<RecordBatch> records = window.listBatches(chunk.fromOffset - blockSize, chunk.toOffset);
    LongSortedSet cuts = sender.listCuts(chunk.fromOffset, chunk.toOffset);
    ChunkDecoder decoder =
        idleDecoders.isEmpty()
            ? new ChunkDecoder(
                context.getTopology(),
                context.getId().index(),
                context.getSettings().maxBatchDeltas())
            : idleDecoders.removeLast();
    chunks.add(chunk);
    context.computeInBackground(
        () -> decoder.decodeChunk(records, chunk.fromOffset, cuts),
        result -> {
          chunk.result = result;
          idleDecoders.add(decoder);
        });
  }
}

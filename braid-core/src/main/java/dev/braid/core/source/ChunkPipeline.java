package dev.braid.core.source;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.PoolAccount;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.task.TaskContext;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a source's backlog in chunks, on several background threads. A chunk is a pure function
 * of the partition's records (R1), so the source may take it in place of decoding those offsets, or
 * discard it. Chunks form only while records arrive faster than the source decodes them, and while
 * the worker has memory for them.
 */
final class ChunkPipeline {
  private static final class PendingChunk {
    final long fromOffset;
    final long toOffset;
    ChunkDecoder.@Nullable Chunk result;
    long memoryBytes;

    PendingChunk(long fromOffset, long toOffset) {
      this.fromOffset = fromOffset;
      this.toOffset = toOffset;
    }
  }

  private final TaskContext context;
  private final RecordWindow window;
  private final DeltaSender sender;
  private final ChunkBudget budget;
  private final PoolAccount memory;
  private final DecodingLimits limits;
  private final int blockSize;
  private final int maxBlockCount;
  private final ArrayDeque<PendingChunk> chunks = new ArrayDeque<>(0);
  private final ArrayDeque<ChunkDecoder> idleDecoders = new ArrayDeque<>(0);

  /**
   * The length of the next chunk. It halves, down to zero, when a chunk exceeds the output limit.
   */
  private int blockCount;

  private long blockCountExpiryNanos;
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
    this.memory = window.getMemory();
    this.limits = DecodingLimits.of(context, MemoryArea.DECODING);
    this.maxBlockCount = Math.max(1, context.getSettings().backfillRecords() / 2 / blockSize);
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
      releaseChunk(chunks.removeLast());
    }
    if (nowNanos >= blockCountExpiryNanos) {
      blockCount = maxBlockCount;
    }
    while (blockCount > 0
        && (isRecovering || budget.hasIdleCore(isLagging))
        && budget.tryAcquireChunk()) {
      // The first chunk needs a whole block before it in the window.
      long fromOffset =
          chunks.isEmpty()
              ? context.getTopology().hotKeyPolicy().findFirstDerivableOffset(position)
              : chunks.getLast().toOffset;
      long toOffset = 0;
      long reusedBytes = idleDecoders.isEmpty() ? 0 : idleDecoders.getLast().getMemoryBytes();
      long neededBytes =
          limits.maxInputBytes() + Math.max(0, limits.getWorkingBytes() - reusedBytes);
      if (memory.tryReserve(neededBytes)) {
        toOffset = collectRecords(fromOffset, limit);
        // The window now counts the records, and a chunk that starts counts the rest.
        memory.addBytes(-neededBytes);
      }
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
      releaseChunk(chunks.removeFirst());
    }
    return chunk;
  }

  /** Frees the decoders' tables once no chunk has started for a while, or memory is short. */
  void maybeReleaseDecoders(long nowNanos) {
    if (!idleDecoders.isEmpty() && (nowNanos >= decodersExpiryNanos || memory.isExceeded())) {
      releaseDecoders();
    }
  }

  void close() {
    recordLag(0, false);
    chunks.forEach(this::releaseChunk);
    chunks.clear();
    releaseDecoders();
  }

  private void releaseChunk(PendingChunk chunk) {
    budget.releaseChunks(1);
    setMemoryBytes(chunk, 0);
  }

  private void setMemoryBytes(PendingChunk chunk, long memoryBytes) {
    memory.addBytes(memoryBytes - chunk.memoryBytes);
    chunk.memoryBytes = memoryBytes;
  }

  private void releaseDecoders() {
    while (!idleDecoders.isEmpty()) {
      removeIdleDecoder();
    }
  }

  private ChunkDecoder removeIdleDecoder() {
    ChunkDecoder decoder = idleDecoders.removeLast();
    memory.addBytes(-decoder.getMemoryBytes());
    return decoder;
  }

  /**
   * Reads ahead, and returns the end of the chunk at {@code fromOffset}, or 0 if it is incomplete.
   */
  private long collectRecords(long fromOffset, long limit) {
    long toOffset = fromOffset + (long) blockCount * blockSize;
    if (toOffset > limit) {
      return 0;
    }
    while (window.getEndOffset() < toOffset
        && window.sumMemoryBytes(fromOffset - 2L * blockSize, toOffset) < limits.maxInputBytes()) {
      if (window.pollBatch() == null) {
        return 0;
      }
    }
    return Math.min(toOffset, window.getEndOffset() / blockSize * blockSize);
  }

  private void startChunk(PendingChunk chunk) {
    List<RecordBatch> records = window.listBatches(chunk.fromOffset - blockSize, chunk.toOffset);
    LongSortedSet cuts = sender.listCuts(chunk.fromOffset, chunk.toOffset);
    ChunkDecoder decoder =
        idleDecoders.isEmpty()
            ? new ChunkDecoder(context.getTopology(), context.getId().index(), limits)
            : removeIdleDecoder();
    decoder.setWholeJob(context.getPlacement().getTopology(), context.getId());
    decoder.setCombining(!sender.getUncombinedRange().containsOffset(chunk.fromOffset));
    chunks.add(chunk);
    setMemoryBytes(chunk, limits.getWorkingBytes());
    context.computeInBackground(
        () -> decoder.decodeChunk(records, chunk.fromOffset, cuts),
        result -> handleResult(chunk, result, decoder));
  }

  private void handleResult(PendingChunk chunk, ChunkDecoder.Chunk result, ChunkDecoder decoder) {
    if (!chunks.contains(chunk)) {
      return;
    }
    if (result.getEndOffset() < chunk.toOffset) {
      // The source decodes these offsets itself, one batch at a time.
      chunks.remove(chunk);
      releaseChunk(chunk);
      blockCount = (int) Math.min(blockCount, (chunk.toOffset - chunk.fromOffset) / blockSize / 2);
      blockCountExpiryNanos = context.getNanos() + context.getSettings().statusIntervalNanos();
    } else {
      chunk.result = result;
      setMemoryBytes(chunk, DeltaBatch.sumMemoryBytes(result.batches()));
      idleDecoders.add(decoder);
      memory.addBytes(decoder.getMemoryBytes());
    }
  }
}

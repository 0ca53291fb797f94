package dev.braid.core.source;

import dev.braid.core.task.TaskContext;

/**
 * The offsets whose deltas a sender keeps apart, with an {@link EntryIndex}. Receivers' cursors lie
 * where an earlier sender has ended its batches, and this one learns of each only when its receiver
 * has restored. A combined batch would have to be derived again for each of them. See
 * journal/recovery-convoy.md.
 */
final class UncombinedRange {
  /** Each owner adds 1,024 offsets by default, which bounds the deltas that it gets uncombined. */
  private static final int OWNERS_PER_FULL_BATCH = 16;

  /** Uncombined deltas are larger, and must not cause an eviction. */
  private static final double MAX_BUFFER_FRACTION = 0.5;

  private final OutputBuffer buffer;
  private final long fromOffset;
  private long toOffset;

  /** The range lies around {@code startOffset}, where the sender's first new batch will start. */
  UncombinedRange(TaskContext context, OutputBuffer buffer, long startOffset) {
    long offsetCount =
        (long) context.getTopology().parallelism().aggregateCount()
            * context.getSettings().maxBatchDeltas()
            / OWNERS_PER_FULL_BATCH;
    this.buffer = buffer;
    this.fromOffset = startOffset - offsetCount;
    this.toOffset = context.isFirstEpoch() ? startOffset : startOffset + offsetCount;
  }

  /** Declares that no earlier sender has passed {@code head}. */
  void limitToHead(long head) {
    toOffset = Math.min(toOffset, head);
  }

  boolean containsOffset(long offset) {
    return offset < toOffset
        && offset >= fromOffset
        && !buffer.hasEvicted()
        && !buffer.exceedsFraction(MAX_BUFFER_FRACTION);
  }
}

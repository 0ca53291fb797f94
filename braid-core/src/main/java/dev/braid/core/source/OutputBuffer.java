package dev.braid.core.source;

import dev.braid.base.memory.PoolAccount;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A source's batches, in one log for all receivers (R3). It is a cache: any range may be missing,
 * and backfill may add batches that overlap others.
 */
final class OutputBuffer {
  private final PoolAccount memory;
  private final NavigableMap<Long, DeltaBatch> batchesByOffset = new TreeMap<>();

  private boolean hasEvicted;
  private long pinnedFromOffset;
  private long pinnedToOffset;

  /** Where {@link #discardCoveredSections} continues. */
  private long nextUncheckedOffset;

  OutputBuffer(PoolAccount memory) {
    this.memory = memory;
  }

  void addBatch(DeltaBatch batch) {
    DeltaBatch replaced = batchesByOffset.put(batch.fromOffset(), batch);
    memory.addBytes(batch.getMemoryBytes() - (replaced == null ? 0 : replaced.getMemoryBytes()));
  }

  /** Moves the batches that end by {@code endOffset} to {@code target}, and drops the others. */
  void transferBatches(OutputBuffer target, long endOffset) {
    List<DeltaBatch> batches = List.copyOf(batchesByOffset.values());
    discardBefore(Long.MAX_VALUE);
    batches.stream().filter(batch -> batch.toOffset() <= endOffset).forEach(target::addBatch);
  }

  /** Returns a batch that continues the receiver's deltas from {@code cursor}, or null. */
  @Nullable DeltaBatch findBatch(int receiver, long cursor) {
    Map.Entry<Long, DeltaBatch> entry = batchesByOffset.floorEntry(cursor);
    return entry != null && entry.getValue().canServe(receiver, cursor) ? entry.getValue() : null;
  }

  /** Returns the first offset from {@code offset} on that no batch covers. */
  long findGapStart(long offset) {
    long gapStart = offset;
    for (Map.Entry<Long, DeltaBatch> entry = batchesByOffset.floorEntry(gapStart);
        entry != null && entry.getValue().toOffset() > gapStart;
        entry = batchesByOffset.floorEntry(gapStart)) {
      gapStart = entry.getValue().toOffset();
    }
    return gapStart;
  }

  /**
   * Returns where the first batch after {@code offset} starts, or {@code defaultOffset} if there is
   * none.
   */
  long findNextBatchStart(long offset, long defaultOffset) {
    return Objects.requireNonNullElse(batchesByOffset.higherKey(offset), defaultOffset);
  }

  /**
   * Exempts one range from eviction, in place of the previous one, so that backfill makes progress.
   */
  void pinRange(long fromOffset, long toOffset) {
    pinnedFromOffset = fromOffset;
    pinnedToOffset = toOffset;
  }

  /** Drops the batches that no receiver can ask for any more. */
  void discardBefore(long offset) {
    while (!batchesByOffset.isEmpty()
        && batchesByOffset.firstEntry().getValue().toOffset() <= offset) {
      memory.addBytes(-batchesByOffset.pollFirstEntry().getValue().getMemoryBytes());
    }
  }

  /**
   * While the worker is over its budget, drops the sections that their receivers' checkpoints
   * cover, oldest first. A long outage of one receiver then costs only that receiver's deltas. Each
   * batch is copied once, after at least half of the receivers have covered it. See
   * journal/output-buffer.md.
   *
   * @param getNeededOffset returns the lowest offset that a receiver may still ask for
   * @return whether that was enough. Another source may exceed the budget again at any time.
   */
  boolean discardCoveredSections(int receiverCount, IntToLongFunction getNeededOffset) {
    while (isOverBudget()) {
      Map.Entry<Long, DeltaBatch> entry = batchesByOffset.ceilingEntry(nextUncheckedOffset);
      if (entry == null) {
        return false;
      }
      DeltaBatch batch = entry.getValue();
      IntPredicate needsBatch =
          receiver -> getNeededOffset.applyAsLong(receiver) < batch.toOffset();
      if (2 * IntStream.range(0, receiverCount).filter(needsBatch).count() > receiverCount) {
        return false;
      }
      addBatch(batch.retainSections(needsBatch));
      nextUncheckedOffset = batch.fromOffset() + 1;
    }
    return true;
  }

  /** Drops the oldest batches until the worker is within its budget. */
  void evictOverBudget() {
    Iterator<DeltaBatch> batches = batchesByOffset.values().iterator();
    while (batches.hasNext() && isOverBudget()) {
      DeltaBatch batch = batches.next();
      if (batch.fromOffset() < pinnedFromOffset || batch.fromOffset() >= pinnedToOffset) {
        batches.remove();
        memory.addBytes(-batch.getMemoryBytes());
        hasEvicted = true;
      }
    }
  }

  /** Returns whether the budget has ever been too small for this buffer. */
  boolean hasEvicted() {
    return hasEvicted;
  }

  /** See {@link PoolAccount#exceedsFraction}. */
  boolean exceedsFraction(double fraction) {
    return memory.exceedsFraction(fraction);
  }

  long getLimitBytes() {
    return memory.getPool().getLimitBytes();
  }

  long getSizeBytes() {
    return memory.getUsedBytes();
  }

  void close() {
    discardBefore(Long.MAX_VALUE);
    memory.close();
  }

  /** A buffer within its share also shrinks if the others have not yet made room for it. */
  private boolean isOverBudget() {
    return memory.isExceeded() || memory.getPool().getUsedBytes() > getLimitBytes();
  }
}

package dev.braid.base.memory;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * The heap that one worker may fill with data that grows with its input, as one {@link MemoryPool}
 * for each {@link MemoryArea}. It is thread-safe.
 */
public final class MemoryBudget {
  /** For the libraries' own objects and the cluster's state, which do not shrink with the heap. */
  private static final long FIXED_RESERVE_BYTES = 64 << 20;

  /** The garbage collector needs this fraction of the heap to allocate and to copy objects. */
  private static final int COLLECTOR_RESERVE_DIVISOR = 8;

  private final Map<MemoryArea, MemoryPool> pools = new EnumMap<>(MemoryArea.class);

  public MemoryBudget(ToLongFunction<MemoryArea> getLimitBytes) {
    for (MemoryArea area : MemoryArea.values()) {
      pools.put(area, new MemoryPool(getLimitBytes.applyAsLong(area)));
    }
  }

  /** Divides what a heap of {@code heapBytes} has beyond its reserves, which take at most half. */
  public static MemoryBudget forHeap(long heapBytes) {
    long reserveBytes = FIXED_RESERVE_BYTES + heapBytes / COLLECTOR_RESERVE_DIVISOR;
    long limitBytes = heapBytes - Math.min(heapBytes / 2, reserveBytes);
    return new MemoryBudget(area -> limitBytes * area.getPercent() / 100);
  }

  public MemoryPool getPool(MemoryArea area) {
    return Objects.requireNonNull(pools.get(area));
  }

  public long getLimitBytes(MemoryArea area) {
    return getPool(area).getLimitBytes();
  }

  /** Returns the sum of all areas' limits. */
  public long getTotalLimitBytes() {
    return pools.values().stream().mapToLong(MemoryPool::getLimitBytes).sum();
  }
}

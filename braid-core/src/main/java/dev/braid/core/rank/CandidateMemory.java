package dev.braid.core.rank;

import dev.braid.base.memory.PoolAccount;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps all rankings of one owner within one account of the {@code state} area. Beyond half of its
 * share, the sets shrink to what the rankers ask for, and spare windows are evicted. The other
 * windows are evicted only while the area is full.
 */
final class CandidateMemory {
  private static final int CHANGED_KEYS_SHARE_DIVISOR = 4;
  private static final long MIN_CHECK_GROWTH_BYTES = 16 << 10;
  private static final int CHECK_GROWTH_SHARE_DIVISOR = 32;
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final PoolAccount account;
  private final Collection<RankingIndex> indexes;
  private long candidateBytes;
  private long changedKeyBytes;
  private long nextCheckBytes = MIN_CHECK_GROWTH_BYTES;
  private long nextCheckNanos = Long.MIN_VALUE;

  /** {@code indexes} is a live view. */
  CandidateMemory(PoolAccount account, Collection<RankingIndex> indexes) {
    this.account = account;
    this.indexes = indexes;
  }

  long computeChangedKeysLimitBytes() {
    return account.getShareBytes() / CHANGED_KEYS_SHARE_DIVISOR;
  }

  /** Must follow each offered row, because one page can add to every set of every ranking. */
  void handleOffer() {
    candidateBytes = sumCandidateBytes();
    if (candidateBytes >= nextCheckBytes) {
      freeMemory();
    }
  }

  /** Publishes the sizes, and reacts to a share that has fallen. */
  void updateAccount(long nowNanos, long newChangedKeyBytes) {
    changedKeyBytes = newChangedKeyBytes;
    candidateBytes = sumCandidateBytes();
    if (nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      freeMemory();
    }
    account.setUsedBytes(candidateBytes + changedKeyBytes);
  }

  private void freeMemory() {
    long shareBytes = account.getShareBytes();
    if (candidateBytes > shareBytes / 2) {
      indexes.forEach(RankingIndex::shrinkCandidates);
      candidateBytes = sumCandidateBytes();
    }
    account.setUsedBytes(candidateBytes + changedKeyBytes);
    if (candidateBytes > shareBytes / 2) {
      evictWindows(shareBytes);
    }
    nextCheckBytes =
        candidateBytes + Math.max(MIN_CHECK_GROWTH_BYTES, shareBytes / CHECK_GROWTH_SHARE_DIVISOR);
  }

  /** One queried window always stays, so that each query gets its answer in turn. */
  private void evictWindows(long shareBytes) {
    List<WindowUsage> windows =
        indexes.stream()
            .flatMap(RankingIndex::describeWindows)
            .sorted(Comparator.comparing(WindowUsage::demand).thenComparing(WindowUsage::priority))
            .toList();
    int remainingCount = windows.size();
    for (WindowUsage window : windows) {
      boolean isOverLimit =
          window.demand() == WindowUsage.Demand.SPARE
              ? candidateBytes > shareBytes / 2
              : candidateBytes > shareBytes - shareBytes / CHANGED_KEYS_SHARE_DIVISOR
                  && account.isExceeded();
      if (!isOverLimit || (--remainingCount == 0 && window.isQueried())) {
        return;
      }
      window.index().evictWindow(window.startMillis());
      candidateBytes = sumCandidateBytes();
      account.setUsedBytes(candidateBytes + changedKeyBytes);
    }
  }

  private long sumCandidateBytes() {
    long sizeBytes = 0;
    for (RankingIndex index : indexes) {
      sizeBytes += index.getMemoryBytes();
    }
    return sizeBytes;
  }
}

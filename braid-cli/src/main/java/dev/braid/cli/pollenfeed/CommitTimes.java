package dev.braid.cli.pollenfeed;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The time at which a reader first saw each last stable offset of one partition. */
final class CommitTimes {
  private final NavigableMap<Long, Long> nanosByStableOffset = new TreeMap<>();

  void recordStableOffset(long stableOffset, long nowNanos) {
    nanosByStableOffset.putIfAbsent(stableOffset, nowNanos);
  }

  /** Returns when {@code offset} was first below a stable offset. Offsets must not decrease. */
  long getCommitNanos(long offset) {
    Map.Entry<Long, Long> commit = nanosByStableOffset.firstEntry();
    while (commit.getKey() <= offset) {
      nanosByStableOffset.remove(commit.getKey());
      commit = nanosByStableOffset.firstEntry();
    }
    return commit.getValue();
  }
}

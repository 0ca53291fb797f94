package dev.braid.simulation.runtime;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Counts how often a run reaches the paths that are worth testing. */
public final class Coverage {
  private final Map<String, Long> counts = new TreeMap<>();

  public void countPath(String path) {
    countPath(path, 1);
  }

  public void countPath(String path, long count) {
    if (count > 0) {
      counts.merge(path, count, Long::sum);
    }
  }

  public long getCount(String path) {
    return counts.getOrDefault(path, 0L);
  }

  public Map<String, Long> getCounts() {
    return Collections.unmodifiableMap(counts);
  }
}

package dev.braid.benchmarks.freshness;

import dev.braid.cli.client.KeyPath;
import java.util.Set;

/** The tasks that an event passes on its way into one view (P3). */
record EventPath(String source, KeyPath key) {
  /**
   * Returns the probability that the event passes one of {@code tasks}. It is 0 or 1 unless the key
   * is split: then its events are taken to be spread evenly over its partial tasks.
   */
  double getProbabilityOfPassing(Set<String> tasks, Channel channel) {
    String sink = key.sink();
    if (tasks.contains(source)
        || tasks.contains(key.owner())
        || (channel == Channel.TOPIC && sink != null && tasks.contains(sink))) {
      return 1;
    }
    return key.partials().stream()
        .mapToInt(partial -> tasks.contains(partial) ? 1 : 0)
        .average()
        .orElse(0);
  }
}

package dev.braid.benchmarks.throughput;

import dev.braid.cli.CommandException;
import dev.braid.cli.DurationConverter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The settings of one throughput job, and its {@code label} in the summary. */
public record JobVariant(String label, Duration commitInterval, Map<String, String> peerSettings) {
  private static final String COMMIT_INTERVAL = "commit-interval";

  /** Parses comma-separated {@code NAME=VALUE} pairs: {@code commit-interval} or peer settings. */
  public static JobVariant parseVariant(String text, Duration defaultCommitInterval) {
    Map<String, String> settings = new HashMap<>();
    for (String pair : text.split(",", -1)) {
      int separatorIndex = pair.indexOf('=');
      if (separatorIndex < 1) {
        throw new CommandException("--variant has '" + pair + "', expected NAME=VALUE");
      }
      settings.put(pair.substring(0, separatorIndex), pair.substring(separatorIndex + 1));
    }
    String interval = settings.remove(COMMIT_INTERVAL);
    return new JobVariant(
        "[" + text + "]",
        interval == null ? defaultCommitInterval : new DurationConverter().convert(interval),
        Map.copyOf(settings));
  }
}

package dev.braid.benchmarks.cluster;

import dev.braid.cli.pollenfeed.Verification;
import java.util.List;

/**
 * What one benchmark found: its lines of the summary, and the check of all keys.
 *
 * @param seriesRows the rows for {@code --series}
 */
public record BenchmarkResult(
    String name, List<String> summaryLines, List<String> seriesRows, Verification verification) {
  public BenchmarkResult(String name, List<String> summaryLines, Verification verification) {
    this(name, summaryLines, List.of(), verification);
  }

  public String formatCheckLine() {
    return "check %s %s events=%s keys=%s violations=%s"
        .formatted(
            name,
            verification.isExact() ? "EXACT" : "WRONG",
            verification.eventCount(),
            verification.keyCount(),
            verification.violationCount());
  }
}

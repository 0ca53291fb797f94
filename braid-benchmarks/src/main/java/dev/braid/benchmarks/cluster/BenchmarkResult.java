package dev.braid.benchmarks.cluster;

import dev.braid.cli.pollenfeed.Verification;
import java.util.List;

/** What one benchmark found on its cluster: its lines of the summary, and the check of all keys. */
public record BenchmarkResult(String name, List<String> summaryLines, Verification verification) {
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

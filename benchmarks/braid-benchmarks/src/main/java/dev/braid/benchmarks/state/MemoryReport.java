package dev.braid.benchmarks.state;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The most memory that any live worker used. */
final class MemoryReport {
  private static final long SAMPLE_PERIOD_MILLIS = 500;
  private static final Pattern STATE_BYTES =
      Pattern.compile("(?m)^braid_state_memory_bytes (\\S+)$");
  private static final Pattern PEAK_RESIDENT_KIBIBYTES = Pattern.compile("VmHWM:\\s*([0-9]+) kB");

  private final BenchmarkCluster cluster;
  private double maxStateBytes;

  MemoryReport(BenchmarkCluster cluster) {
    this.cluster = cluster;
  }

  /** Samples the memory that the workers' stores account for, at least once. */
  void sampleUntil(long deadlineNanos) throws InterruptedException {
    BraidClient client = cluster.openClient();
    do {
      for (URI worker : cluster.listLiveWorkers()) {
        maxStateBytes = Math.max(maxStateBytes, findNumber(STATE_BYTES, client.getMetrics(worker)));
      }
      Thread.sleep(SAMPLE_PERIOD_MILLIS);
    } while (System.nanoTime() - deadlineNanos < 0);
  }

  /** The resident size is 0 on systems without {@code /proc}. */
  String formatLine() throws IOException {
    double maxResidentKibibytes = 0;
    for (NodeEntry worker : cluster.listNodes(NodeRole.WORKER)) {
      Path status = Path.of("/proc/" + worker.pid() + "/status");
      if (Files.exists(status)) {
        maxResidentKibibytes =
            Math.max(
                maxResidentKibibytes,
                findNumber(PEAK_RESIDENT_KIBIBYTES, Files.readString(status)));
      }
    }
    return "memory state_mib=%.0f process_mib=%.0f"
        .formatted(maxStateBytes / (1 << 20), maxResidentKibibytes / (1 << 10));
  }

  private static double findNumber(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    return matcher.find() ? Double.parseDouble(matcher.group(1)) : 0;
  }
}

package dev.braid.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Divides one machine's cores and memory among the JVMs of a local cluster. */
public record NodeJvmOptions(ClusterSettings settings, int coreCount, long memoryMebibytes) {
  private static final int COORDINATOR_HEAP_MEBIBYTES = 512;
  private static final int MIN_WORKER_HEAP_MEBIBYTES = 256;
  private static final int MAX_WORKER_HEAP_MEBIBYTES = 8192;
  private static final int MAX_INITIAL_HEAP_MEBIBYTES = 1024;

  public static NodeJvmOptions ofThisMachine(ClusterSettings settings) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new NodeJvmOptions(
        settings, system.getAvailableProcessors(), system.getTotalMemorySize() >> 20);
  }

  /**
   * Returns the option that names the class cache, if {@code bin/lib/launcher.sh} has found one.
   */
  private static List<String> listClassCacheOptions() {
    return Stream.ofNullable(System.getProperty("braid.classCacheOption")).toList();
  }

  int getWorkerThreadCount() {
    return Objects.requireNonNullElse(
        settings.workerThreadCount(), Math.max(1, coreCount / settings.workerCount()));
  }

  /** Half of the memory is left for Kafka, the page cache and memory outside the heaps. */
  public long getWorkerHeapMebibytes() {
    Integer configured = settings.workerMemoryMebibytes();
    long share = memoryMebibytes / 2 / settings.workerCount();
    return configured != null
        ? configured
        : Math.max(MIN_WORKER_HEAP_MEBIBYTES, Math.min(MAX_WORKER_HEAP_MEBIBYTES, share));
  }

  List<String> listOptions(NodeRole role) throws IOException {
    List<String> options = new ArrayList<>(readCommonOptions());
    options.addAll(listClassCacheOptions());
    if (role == NodeRole.WORKER) {
      long heapMebibytes = getWorkerHeapMebibytes();
      options.add("-Xms" + Math.min(heapMebibytes, MAX_INITIAL_HEAP_MEBIBYTES) + "m");
      options.add("-Xmx" + heapMebibytes + "m");
      // Sizes the collector's, the compiler's and the libraries' thread pools.
      options.add("-XX:ActiveProcessorCount=" + Math.max(2, getWorkerThreadCount()));
    } else {
      options.add("-Xmx" + COORDINATOR_HEAP_MEBIBYTES + "m");
      options.add("-XX:ActiveProcessorCount=2");
      // A coordinator of a small cluster would spend more on optimized code than it saves.
      options.add("-XX:TieredStopAtLevel=1");
    }
    options.addAll(settings.jvmOptions());
    return options;
  }

  private static List<String> readCommonOptions() throws IOException {
    try (InputStream input = NodeJvmOptions.class.getResourceAsStream("node-jvm.options")) {
      String text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      return text.lines()
          .filter(line -> line.startsWith("-"))
          .map(line -> line.replace("\"", ""))
          .toList();
    }
  }
}

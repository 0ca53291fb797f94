package dev.braid.server.runtime;

import dev.braid.core.host.TaskAssignment;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Names a task whose functions keep filling memory outside the heap. The kernel's OOM killer leaves
 * no time for a report, so the task is named while that memory grows. It needs Linux's /proc. See
 * journal/tasks-that-kill-workers.md.
 */
public final class NativeLeakMonitor implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 100;
  private static final long MIN_THRESHOLD_BYTES = 64 << 20;
  private static final int HEAP_BYTES_PER_THRESHOLD_BYTE = 16;

  /** Thread stacks, compilers and buffers, which no MXBean counts. */
  private static final long JVM_OVERHEAD_BYTES = 128 << 20;

  /** The collector's tables grow with the heap. */
  private static final int HEAP_BYTES_PER_OVERHEAD_BYTE = 32;

  private static final Path PROCESS_STAT_FILE = Path.of("/proc/self/stat");

  private final TaskAttribution attribution;
  private final long thresholdBytes;
  private final LongSupplier nativeBytesMeter;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(FatalErrors.createThreadFactory("native-memory"));
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private Map<TaskAssignment, Long> heldBytesByTask = Map.of();
  private long nativeBytes;
  private long processFaultCount;

  public NativeLeakMonitor(TaskAttribution attribution) {
    this(
        attribution,
        Math.max(
            MIN_THRESHOLD_BYTES, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THRESHOLD_BYTE),
        NativeLeakMonitor::measureNativeBytes);
  }

  NativeLeakMonitor(
      TaskAttribution attribution, long thresholdBytes, LongSupplier nativeBytesMeter) {
    this.attribution = attribution;
    this.thresholdBytes = thresholdBytes;
    this.nativeBytesMeter = nativeBytesMeter;
  }

  /** Starts the samples with the first call. {@code onLeak} runs on the monitor's own thread. */
  public void maybeStartSampling(Consumer<TaskAssignment> onLeak) {
    if (!isStarted.getAndSet(true) && !thread.isShutdown()) {
      var unused =
          thread.scheduleWithFixedDelay(
              () -> takeSample().ifPresent(onLeak),
              0,
              SAMPLE_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  /**
   * Divides the growth of native memory by the page faults, and charges a decrease in full to every
   * task. Returns a task that holds the threshold, and has caused most of the latest growth.
   */
  Optional<TaskAssignment> takeSample() {
    long growthBytes = nativeBytesMeter.getAsLong() - nativeBytes;
    nativeBytes += growthBytes;
    attribution.setCountsPageFaults(nativeBytes > 0);
    if (nativeBytes == 0 && growthBytes == 0) {
      return Optional.empty();
    }
    Map<TaskAssignment, Long> faultCounts = attribution.collectPageFaults();
    long newFaultCount = KernelCounters.readMinorFaultCount(PROCESS_STAT_FILE) - processFaultCount;
    processFaultCount += newFaultCount;
    Map<TaskAssignment, Long> updated = new HashMap<>();
    Optional<TaskAssignment> leakingTask = Optional.empty();
    for (Map.Entry<TaskAssignment, Long> entry : faultCounts.entrySet()) {
      double share = Math.min(1, (double) entry.getValue() / Math.max(1, newFaultCount));
      long heldBytes =
          heldBytesByTask.getOrDefault(entry.getKey(), 0L)
              + (growthBytes < 0 ? growthBytes : (long) (share * growthBytes));
      updated.put(entry.getKey(), Math.max(0, heldBytes));
      if (heldBytes >= thresholdBytes && growthBytes > 0 && share > 0.5) {
        leakingTask = Optional.of(entry.getKey());
      }
    }
    heldBytesByTask = updated;
    return leakingTask;
  }

  /** Returns a lower bound, since a part of the committed heap may not be resident. */
  private static long measureNativeBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    long anonymousBytes = KernelCounters.readAnonymousBytes();
    long heapBytes = Runtime.getRuntime().totalMemory();
    return Math.max(
        0,
        anonymousBytes
            - heapBytes
            - heapBytes / HEAP_BYTES_PER_OVERHEAD_BYTE
            - memory.getNonHeapMemoryUsage().getCommitted()
            - JVM_OVERHEAD_BYTES);
  }
}

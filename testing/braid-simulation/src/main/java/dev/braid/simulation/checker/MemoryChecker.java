package dev.braid.simulation.checker;

import dev.braid.base.memory.MemoryArea;
import dev.braid.core.host.TaskHost;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.Violation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Checks that the objects of a worker's event loops, as {@link HeapMeter} finds them, fit its
 * budget.
 */
public final class MemoryChecker {
  /** What a task may take of the heap's reserve, for structures that do not grow with its input. */
  private static final long FIXED_BYTES_PER_TASK = 128 << 10;

  private static final int LISTED_CLASS_COUNT = 8;

  private MemoryChecker() {}

  /** Returns the measured bytes of the fullest worker, or throws a {@link Violation}. */
  public static long checkWorkers(SimulatedCluster cluster) {
    return cluster.listWorkers().stream().mapToLong(MemoryChecker::checkWorker).max().orElse(0);
  }

  private static long checkWorker(WorkerProcess worker) {
    List<TaskHost> hosts = worker.getLoops().stream().map(WorkerLoop::getHost).toList();
    Map<Class<?>, Long> bytesByClass = HeapMeter.measureBytes(hosts);
    long measuredBytes = bytesByClass.values().stream().mapToLong(Long::longValue).sum();
    int taskCount = hosts.stream().mapToInt(TaskHost::countTasks).sum();
    // A host's own structures count as one more task. The simulation has no HTTP requests.
    long limitBytes =
        worker.getMemory().getTotalLimitBytes()
            - worker.getMemory().getLimitBytes(MemoryArea.REQUESTS)
            + FIXED_BYTES_PER_TASK * (taskCount + hosts.size());
    if (measuredBytes > limitBytes) {
      List<String> largestClasses =
          bytesByClass.entrySet().stream()
              .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
              .limit(LISTED_CLASS_COUNT)
              .map(entry -> entry.getKey().getSimpleName() + " " + entry.getValue())
              .toList();
      List<String> accountedAreas =
          Arrays.stream(MemoryArea.values())
              .map(area -> area + " " + worker.getMemory().getPool(area).getUsedBytes())
              .toList();
      throw new Violation(
          MemoryChecker.class,
          "%s holds %s bytes, above its limit of %s. Measured: %s. Accounted: %s"
              .formatted(
                  worker.getMachine(), measuredBytes, limitBytes, largestClasses, accountedAreas));
    }
    return measuredBytes;
  }
}

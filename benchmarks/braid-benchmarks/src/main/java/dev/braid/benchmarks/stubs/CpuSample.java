package dev.braid.benchmarks.stubs;

import dev.braid.benchmarks.cluster.CpuAllocation;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The CPU time that threads and cores have used until {@code nanos}, from Linux's {@code /proc}.
 *
 * @param idleSeconds the mean idle time of the cores on which this process may run
 */
record CpuSample(long nanos, Map<ThreadId, Double> secondsByThread, double idleSeconds) {
  private static final double TICKS_PER_SECOND = 100;

  /** The index of {@code utime} among the fields after the name. {@code stime} follows it. */
  private static final int USER_TIME_FIELD = 11;

  record ThreadId(ClusterProcess process, String number, String name) {}

  static CpuSample readSample(List<ClusterProcess> processes) {
    long nanos = System.nanoTime();
    double idleSeconds = readIdleSeconds();
    Map<ThreadId, Double> secondsByThread = new HashMap<>();
    for (ClusterProcess process : processes) {
      File[] threads = new File("/proc/" + process.process().pid() + "/task").listFiles();
      for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
        try {
          String line = Files.readString(thread.toPath().resolve("stat"));
          int nameEnd = line.lastIndexOf(')');
          secondsByThread.put(
              new ThreadId(
                  process, thread.getName(), line.substring(line.indexOf('(') + 1, nameEnd)),
              sumTwoFields(line.substring(nameEnd + 2), USER_TIME_FIELD));
        } catch (IOException exited) {
          // The thread has ended since the listing.
        }
      }
    }
    return new CpuSample(nanos, secondsByThread, idleSeconds);
  }

  double getSecondsSince(CpuSample earlier) {
    return (nanos - earlier.nanos) / 1e9;
  }

  private static double readIdleSeconds() {
    try {
      Set<String> cores =
          CpuAllocation.readAllowedCores(Path.of("/proc/self")).stream()
              .map(core -> "cpu" + core)
              .collect(Collectors.toSet());
      return Files.readAllLines(Path.of("/proc/stat")).stream()
          .filter(line -> cores.contains(line.split(" ", 2)[0]))
          .mapToDouble(line -> sumTwoFields(line, /* firstIndex= */ 4))
          .average()
          .orElse(0);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static double sumTwoFields(String line, int firstIndex) {
    String[] ticks = line.split(" ", -1);
    return (Long.parseLong(ticks[firstIndex]) + Long.parseLong(ticks[firstIndex + 1]))
        / TICKS_PER_SECOND;
  }
}

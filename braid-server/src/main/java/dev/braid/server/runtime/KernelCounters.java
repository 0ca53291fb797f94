package dev.braid.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Linux's counters of CPU contention. Each is 0 where the system does not have it. */
public final class KernelCounters {
  private static final long NANOS_PER_TICK = 10_000_000;

  /** The last state in /proc/stat that is not part of another. */
  static final int STOLEN_STATE = 7;

  /** All states but idle and iowait. */
  private static final int[] BUSY_STATES = {0, 1, 2, 5, 6, STOLEN_STATE};

  private KernelCounters() {}

  /** Returns for how long the calling thread has waited for a core. */
  public static long readOwnWaitNanos() {
    try {
      return Long.parseLong(
          Files.readString(Path.of("/proc/thread-self/schedstat")).split(" ", -1)[1]);
    } catch (IOException unavailable) {
      return 0;
    }
  }

  /**
   * Returns the used and stolen time of all cores. It is 0 for a process that has only some of
   * them, since the others say nothing about its headroom.
   */
  public static long readMachineBusyNanos() {
    List<long[]> rows = readCpuTicks(Path.of("/proc/stat"));
    return rows.size() - 1 == Runtime.getRuntime().availableProcessors()
        ? NANOS_PER_TICK * Arrays.stream(BUSY_STATES).mapToLong(state -> rows.get(0)[state]).sum()
        : 0;
  }

  /** Returns the ticks in each state of all cores together, and then of each. It may be empty. */
  static List<long[]> readCpuTicks(Path statisticsFile) {
    try (Stream<String> lines = Files.lines(statisticsFile)) {
      return lines
          .takeWhile(line -> line.startsWith("cpu"))
          .map(
              line ->
                  Arrays.stream(line.strip().split(" +", -1))
                      .skip(1)
                      .mapToLong(Long::parseLong)
                      .toArray())
          .map(ticks -> Arrays.copyOf(ticks, STOLEN_STATE + 1))
          .toList();
    } catch (IOException | UncheckedIOException | NumberFormatException unavailable) {
      return List.of();
    }
  }
}

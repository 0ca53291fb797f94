package dev.braid.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Linux's counters of CPU contention and memory. Each is 0 where the system does not have it. */
public final class KernelCounters {
  private static final long NANOS_PER_TICK = 10_000_000;

  /** The last state in /proc/stat that is not part of another. */
  static final int STOLEN_STATE = 7;

  /** All states but idle and iowait. */
  private static final int[] BUSY_STATES = {0, 1, 2, 5, 6, STOLEN_STATE};

  /** In a stat file, the number of minor faults is this many fields after the command's name. */
  private static final int MINOR_FAULTS_FIELD = 8;

  private static final Pattern ANONYMOUS_MEMORY = Pattern.compile("RssAnon:\\s*([0-9]+) kB");

  private KernelCounters() {}

  /** Returns the calling thread's stat file, under a name that other threads can use too. */
  static Path findOwnStatFile() {
    Path statFile = Path.of("/proc/thread-self/stat");
    try {
      return statFile.toRealPath();
    } catch (IOException unavailable) {
      return statFile;
    }
  }

  /** Returns the minor page faults so far, from the stat file of a process or thread. */
  static long readMinorFaultCount(Path statFile) {
    try {
      String line = Files.readString(statFile, StandardCharsets.ISO_8859_1);
      return Long.parseLong(
          line.substring(line.lastIndexOf(')')).split(" ", -1)[MINOR_FAULTS_FIELD]);
    } catch (IOException unavailable) {
      return 0;
    }
  }

  /** Returns this process's resident memory that no file backs. */
  static long readAnonymousBytes() {
    try {
      Matcher matcher =
          ANONYMOUS_MEMORY.matcher(
              Files.readString(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1));
      return matcher.find() ? Long.parseLong(matcher.group(1)) << 10 : 0;
    } catch (IOException unavailable) {
      return 0;
    }
  }

  /** Returns for how long the calling thread has waited for a core. */
  public static long readOwnWaitNanos() {
    return readWaitNanos(Path.of("/proc/thread-self/schedstat"));
  }

  /** Returns the same for the thread whose schedstat file is {@code schedulerFile}. */
  static long readWaitNanos(Path schedulerFile) {
    try {
      return Long.parseLong(Files.readString(schedulerFile).split(" ", -1)[1]);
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

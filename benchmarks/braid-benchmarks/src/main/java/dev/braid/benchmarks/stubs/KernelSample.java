package dev.braid.benchmarks.stubs;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Linux's counts of one process's wake-ups and TCP segments until {@code nanos}. A difference of
 * two samples lacks the threads and sockets that have ended between them.
 *
 * @param wakeUpsByThread how often each thread was scheduled on a core
 * @param sentBySocket the segments of each socket, including pure acknowledgements
 */
record KernelSample(
    long nanos,
    Map<String, Long> wakeUpsByThread,
    Map<String, Long> sentBySocket,
    Map<String, Long> receivedBySocket) {
  private static final Pattern SOCKET_LINE =
      Pattern.compile("(?:\\S+\\s+){3}(\\S+\\s+\\S+)\\s.*pid=.* segs_out:(\\d+) segs_in:(\\d+)");
  private static final int SCHEDULE_COUNT_FIELD = 2;

  /** Returns one line for each TCP socket, or none if {@code ss} of iproute2 is not on PATH. */
  static List<String> listSockets() throws InterruptedException {
    try {
      Process process =
          new ProcessBuilder("ss", "-HOtinp")
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      List<String> lines = process.inputReader().lines().toList();
      return process.waitFor() == 0 ? lines : List.of();
    } catch (IOException missingProgram) {
      return List.of();
    }
  }

  static KernelSample readSample(long pid, List<String> socketLines) {
    KernelSample sample =
        new KernelSample(System.nanoTime(), new HashMap<>(), new HashMap<>(), new HashMap<>());
    File[] threads = new File("/proc/" + pid + "/task").listFiles();
    for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
      try {
        String[] fields = Files.readString(thread.toPath().resolve("schedstat")).split("\\s", -1);
        sample.wakeUpsByThread.put(thread.getName(), Long.parseLong(fields[SCHEDULE_COUNT_FIELD]));
      } catch (IOException exited) {
        // The thread has ended since the listing.
      }
    }
    String owner = "pid=" + pid + ",";
    for (String line : socketLines) {
      Matcher socket = SOCKET_LINE.matcher(line);
      if (line.contains(owner) && socket.lookingAt()) {
        String addresses = socket.group(1).replaceAll("\\s+", " ");
        sample.sentBySocket.put(addresses, Long.parseLong(socket.group(2)));
        sample.receivedBySocket.put(addresses, Long.parseLong(socket.group(3)));
      }
    }
    return sample;
  }

  String describeRatesSince(KernelSample first) {
    double seconds = (nanos - first.nanos) / 1e9;
    return String.format(
        Locale.ROOT,
        "wake_ups_per_s=%.0f tcp_segments_per_s=%s",
        sumIncreases(first.wakeUpsByThread, wakeUpsByThread) / seconds,
        sentBySocket.isEmpty()
            ? "-"
            : Math.round(sumIncreases(first.sentBySocket, sentBySocket) / seconds)
                + "/"
                + Math.round(sumIncreases(first.receivedBySocket, receivedBySocket) / seconds));
  }

  private static long sumIncreases(Map<String, Long> first, Map<String, Long> last) {
    return last.entrySet().stream()
        .mapToLong(entry -> entry.getValue() - first.getOrDefault(entry.getKey(), 0L))
        .sum();
  }
}

package dev.braid.blackbox.history;

import java.util.List;
import java.util.stream.IntStream;

/** One hopping window of one key, in the view {@link #VIEW}. */
public record TrackedWindow(String key, long startMillis) {
  public static final String VIEW = "key_windows";
  public static final long SLIDE_MILLIS = 5000;
  public static final int WINDOWS_PER_EVENT = 2;
  public static final long SIZE_MILLIS = WINDOWS_PER_EVENT * SLIDE_MILLIS;
  public static final long RETENTION_MILLIS = 10_000;

  /** Returns the last {@code count} windows that start by {@code untilMillis}, newest first. */
  public static List<TrackedWindow> listWindows(String key, long untilMillis, int count) {
    long newestMillis = untilMillis - Math.floorMod(untilMillis, SLIDE_MILLIS);
    return IntStream.range(0, count)
        .mapToObj(index -> new TrackedWindow(key, newestMillis - index * SLIDE_MILLIS))
        .toList();
  }

  public static boolean isName(String key) {
    return key.startsWith("[");
  }

  public static TrackedWindow parseName(String name) {
    int comma = name.lastIndexOf(',');
    return new TrackedWindow(
        name.substring(2, comma - 1), Long.parseLong(name, comma + 1, name.length() - 1, 10));
  }

  /** Returns the window's key in the history, which is also its key in the result topic. */
  public String formatName() {
    return "[\"" + key + "\"," + startMillis + "]";
  }

  /** Returns the time before which the window must count every event, and must not expire. */
  public long getRetentionEndMicros() {
    return (startMillis + SIZE_MILLIS + RETENTION_MILLIS) * 1000;
  }
}

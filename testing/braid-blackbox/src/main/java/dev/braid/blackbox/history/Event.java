package dev.braid.blackbox.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/**
 * One record that a producer sent. {@code key} and {@code index} identify it.
 *
 * @param isValid false if Braid must reject the record
 * @param offset -1 if Kafka reported none
 * @param releasedMicros the start of the send, or of its transaction's commit
 * @param acknowledgedMicros {@link #NEVER} unless the outcome is {@code ACKNOWLEDGED}
 * @param timeMillis the event time, or {@link #NO_TIME}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Event(
    String key,
    int index,
    long amount,
    boolean isValid,
    int partition,
    long offset,
    Outcome outcome,
    long releasedMicros,
    long acknowledgedMicros,
    long timeMillis) {
  public static final long NEVER = Long.MAX_VALUE;
  public static final long NO_TIME = 0;

  public List<TrackedWindow> listWindows() {
    return timeMillis == NO_TIME
        ? List.of()
        : TrackedWindow.listWindows(key, timeMillis, TrackedWindow.WINDOWS_PER_EVENT);
  }

  public Event withKey(String newKey) {
    return new Event(
        newKey,
        index,
        amount,
        isValid,
        partition,
        offset,
        outcome,
        releasedMicros,
        acknowledgedMicros,
        timeMillis);
  }

  /** What the producer learned. */
  public enum Outcome {
    ACKNOWLEDGED,
    ABORTED,
    UNKNOWN
  }
}

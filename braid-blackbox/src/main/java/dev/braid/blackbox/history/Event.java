package dev.braid.blackbox.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * One record that a producer sent. {@code key} and {@code index} identify it.
 *
 * @param isValid false if Braid must reject the record
 * @param offset -1 if Kafka reported none
 * @param releasedMicros the start of the send, or of its transaction's commit
 * @param acknowledgedMicros {@link #NEVER} unless the outcome is {@code ACKNOWLEDGED}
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
    long acknowledgedMicros) {
  public static final long NEVER = Long.MAX_VALUE;

  /** What the producer learned. */
  public enum Outcome {
    ACKNOWLEDGED,
    ABORTED,
    UNKNOWN
  }
}

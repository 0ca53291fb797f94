package dev.braid.blackbox.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.jspecify.annotations.Nullable;

/**
 * What a client got for one key.
 *
 * @param reader the id of the worker that was asked, or {@link #TOPIC_READER}
 * @param key empty if a whole batch failed
 * @param startMicros when the request was sent; 0 for a record of the result topic
 * @param detail the error, or a record's partition and offset
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Observation(
    Kind kind,
    String reader,
    String key,
    long startMicros,
    long endMicros,
    long minVersion,
    Outcome outcome,
    @Nullable Row row,
    String detail) {
  public static final String TOPIC_READER = "result topic";

  /** How the key was read. */
  public enum Kind {
    /** The periodic batch of the watched keys, which measures freshness. */
    POLL,
    BATCH,
    SINGLE,
    EXPORT,
    /** The last batch, after the load and the faults have ended. */
    FINAL,
    TOPIC
  }

  /** The class of the reply. */
  public enum Outcome {
    ROW,
    ABSENT,
    EXPIRED,
    UNAVAILABLE,
    /** No reply arrived. */
    FAILED,
    /** A reply that the documentation does not allow. */
    INVALID
  }

  /** Returns the row's version, or 0 without a row. */
  public long getVersion() {
    return row == null ? 0 : row.version();
  }

  /** Returns whether the reply states the key's value, be it a row or its absence. */
  public boolean hasValue() {
    return outcome == Outcome.ROW || outcome == Outcome.ABSENT;
  }
}

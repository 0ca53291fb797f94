package dev.braid.core.connector;

import java.util.OptionalInt;

/** A result topic's limit on the size of one record. It is immutable. */
public interface RecordSizeLimit {
  RecordSizeLimit NONE = (keyLength, valueLength) -> OptionalInt.empty();

  /** Returns the limit that a record of these lengths needs, or nothing if this one admits it. */
  OptionalInt findRequiredBytes(int keyLength, int valueLength);
}

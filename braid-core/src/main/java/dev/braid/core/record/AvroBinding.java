package dev.braid.core.record;

import dev.braid.core.avro.AvroCursor;

/** Reads one value of an Avro type, and stores what the source declares of it in its fields. */
interface AvroBinding {
  /** {@code depth} counts the value's containers, plus one. */
  void readValue(AvroCursor cursor, int depth);
}

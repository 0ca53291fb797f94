package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.Horizon;

/**
 * The event time of a source's partition in one view (R13).
 *
 * @param sampleMillis the times of the last records, oldest first
 */
public record StoredClock(long timeMillis, long[] sampleMillis) {
  static final StoredClock INITIAL = new StoredClock(Horizon.NO_TIME, new long[0]);

  static StoredClock readFrom(ByteReader reader) {
    return new StoredClock(reader.readSignedVarLong(), reader.readSizedWords());
  }

  void writeTo(ByteWriter writer) {
    writer.writeSignedVarLong(timeMillis);
    writer.writeSizedWords(sampleMillis);
  }
}

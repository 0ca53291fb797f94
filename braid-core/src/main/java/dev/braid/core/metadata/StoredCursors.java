package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;

/**
 * A receiver's first unapplied offset in each partition (R2). A partition beyond these arrays is at
 * its start offset.
 *
 * @param leaderEpochs the Kafka leader epoch of the offset before each cursor
 * @param completeThroughMillis the time before which all acknowledged events are applied, or zero
 */
public record StoredCursors(long[] offsets, int[] leaderEpochs, long completeThroughMillis) {
  static final StoredCursors INITIAL = new StoredCursors(new long[0], new int[0], 0);

  static StoredCursors readFrom(ByteReader reader) {
    long[] offsets = reader.readSizedWords();
    int[] leaderEpochs = new int[offsets.length];
    Arrays.setAll(leaderEpochs, partition -> (int) reader.readSignedVarLong());
    return new StoredCursors(offsets, leaderEpochs, reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeSizedWords(offsets);
    Arrays.stream(leaderEpochs).forEach(writer::writeSignedVarLong);
    writer.writeVarLong(completeThroughMillis);
  }
}

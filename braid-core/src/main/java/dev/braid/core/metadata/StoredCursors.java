package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.SourceChecksum;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A receiver's first unapplied offset in each partition (R2). A partition beyond these arrays is at
 * its start offset.
 *
 * @param leaderEpochs the Kafka leader epoch of the offset before each cursor
 * @param checksums that of the frame that has set each cursor
 * @param completeThroughMillis the time before which all acknowledged events are applied, or zero
 */
public record StoredCursors(
    long[] offsets,
    int[] leaderEpochs,
    long completeThroughMillis,
    @Nullable SourceChecksum[] checksums) {
  static final StoredCursors INITIAL = new StoredCursors(new long[0], new int[0], 0);

  /** Creates cursors without checksums, as formats before 10 have. */
  public StoredCursors(long[] offsets, int[] leaderEpochs, long completeThroughMillis) {
    this(offsets, leaderEpochs, completeThroughMillis, new SourceChecksum[offsets.length]);
  }

  static StoredCursors readFrom(ByteReader reader) {
    long[] offsets = reader.readSizedWords();
    int[] leaderEpochs = new int[offsets.length];
    Arrays.setAll(leaderEpochs, partition -> (int) reader.readSignedVarLong());
    StoredCursors cursors = new StoredCursors(offsets, leaderEpochs, reader.readVarLong());
    for (int partition = 0; partition < offsets.length && reader.hasRemaining(); partition++) {
      cursors.checksums[partition] = SourceChecksum.readFrom(reader, offsets[partition]);
    }
    return cursors;
  }

  void writeTo(ByteWriter writer) {
    writer.writeSizedWords(offsets);
    Arrays.stream(leaderEpochs).forEach(writer::writeSignedVarLong);
    writer.writeVarLong(completeThroughMillis);
    for (int partition = 0; partition < offsets.length; partition++) {
      SourceChecksum.writeTo(checksums[partition], offsets[partition], writer);
    }
  }
}

package dev.braid.core.connector;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;

/**
 * A prefix of each result partition of one sink task. An offset alone does not identify a prefix,
 * because Kafka reuses offsets after it has lost records. It does so only under a new leader epoch.
 * The arrays are never modified.
 *
 * @param offsets the end of each prefix
 * @param leaderEpochs the leader epoch of the last record of each prefix, or {@link #UNKNOWN_EPOCH}
 */
public record ResultPosition(long[] offsets, int[] leaderEpochs) {
  public static final int UNKNOWN_EPOCH = -1;

  /** In a retained position, states that the rows of all earlier generations count as lost. */
  public static final int DELETED_EPOCH = -2;

  /** The position of an edge on which no row counts as written. */
  public static final ResultPosition NONE = new ResultPosition(new long[0], new int[0]);

  /** Returns a position whose leader epochs are unknown. */
  public static ResultPosition ofOffsets(long[] offsets) {
    int[] leaderEpochs = new int[offsets.length];
    Arrays.fill(leaderEpochs, UNKNOWN_EPOCH);
    return new ResultPosition(offsets, leaderEpochs);
  }

  public static ResultPosition readFrom(ByteReader reader) {
    long[] offsets = reader.readSizedWords();
    int[] leaderEpochs = new int[offsets.length];
    Arrays.setAll(leaderEpochs, index -> (int) reader.readSignedVarLong());
    return new ResultPosition(offsets, leaderEpochs);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeSizedWords(offsets);
    for (int leaderEpoch : leaderEpochs) {
      writer.writeSignedVarLong(leaderEpoch);
    }
  }

  public boolean isNone() {
    return offsets.length == 0;
  }

  /** Returns whether no element of {@code offsets} exceeds that of {@code limits}. */
  public static boolean isAtMost(long[] offsets, long[] limits) {
    for (int index = 0; index < offsets.length; index++) {
      if (offsets[index] > limits[index]) {
        return false;
      }
    }
    return true;
  }
}

package dev.braid.core.connector;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;

/**
 * A prefix of each result partition of one sink task. An offset alone does not identify a prefix,
 * because Kafka reuses offsets after it has lost records. It does so under a new leader epoch,
 * unless it was restored from an older copy. The arrays are never modified.
 *
 * @param offsets the end of each prefix
 * @param leaderEpochs the leader epoch of the last record of each prefix, or {@link #UNKNOWN_EPOCH}
 * @param markerChecksums the positive checksum of the transaction marker that ends each prefix, or
 *     {@link #NO_MARKER}
 */
public record ResultPosition(long[] offsets, int[] leaderEpochs, int[] markerChecksums) {
  public static final int UNKNOWN_EPOCH = -1;
  public static final int NO_MARKER = 0;

  /** In a retained position, states that the rows of all earlier generations count as lost. */
  public static final int DELETED_EPOCH = -2;

  /** In a retained position, states that the previous generation's records are all in the log. */
  public static final int INTACT_EPOCH = -3;

  /** The position of an edge on which no row counts as written. */
  public static final ResultPosition NONE = new ResultPosition(new long[0], new int[0]);

  /** Creates a position without marker checksums. */
  public ResultPosition(long[] offsets, int[] leaderEpochs) {
    this(offsets, leaderEpochs, new int[offsets.length]);
  }

  /** Returns a position whose leader epochs are unknown. */
  public static ResultPosition ofOffsets(long[] offsets) {
    int[] leaderEpochs = new int[offsets.length];
    Arrays.fill(leaderEpochs, UNKNOWN_EPOCH);
    return new ResultPosition(offsets, leaderEpochs);
  }

  public static ResultPosition readFrom(ByteReader reader) {
    long[] offsets = reader.readSizedWords();
    int[] leaderEpochs = new int[offsets.length];
    int[] markerChecksums = new int[offsets.length];
    for (int index = 0; index < offsets.length; index++) {
      long packed = reader.readSignedVarLong();
      leaderEpochs[index] = (int) packed;
      markerChecksums[index] = unpackMarkerChecksum(packed);
    }
    return new ResultPosition(offsets, leaderEpochs, markerChecksums);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeSizedWords(offsets);
    for (int index = 0; index < leaderEpochs.length; index++) {
      writer.writeSignedVarLong(packEpochAndChecksum(leaderEpochs[index], markerChecksums[index]));
    }
  }

  /**
   * The low 32 bits are {@code leaderEpoch}. With {@link #NO_MARKER} the result equals it, which is
   * what releases up to 0.5.0 stored.
   */
  public static long packEpochAndChecksum(int leaderEpoch, int markerChecksum) {
    return ((long) markerChecksum << Integer.SIZE) + leaderEpoch;
  }

  public static int unpackMarkerChecksum(long packed) {
    return (int) ((packed - (int) packed) >> Integer.SIZE);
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

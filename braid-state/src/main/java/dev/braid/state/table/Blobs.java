package dev.braid.state.table;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The variable-length part of a row: a fixed number of byte arrays, each of which may be null. A
 * blob is never modified, so rows, snapshots and threads share it. It is encoded as a varint, which
 * is 0 for null and otherwise 1 more than its length, and then its bytes.
 */
public final class Blobs {
  /** The blobs of a row that has only words. */
  public static final byte[][] NONE = {};

  private static final int ARRAY_OVERHEAD_BYTES = 24;

  private Blobs() {}

  /** Returns {@code count} null blobs. */
  public static byte[][] createBlobs(int count) {
    return count == 0 ? NONE : new byte[count][];
  }

  public static void writeBlobs(byte[][] blobs, ByteWriter target) {
    writeBlobs(blobs, blobs.length, target);
  }

  /** Writes the first {@code count} of {@code blobs}. */
  public static void writeBlobs(byte[][] blobs, int count, ByteWriter target) {
    for (int index = 0; index < count; index++) {
      byte[] blob = blobs[index];
      target.writeVarLong(blob == null ? 0 : blob.length + 1L);
      if (blob != null) {
        target.writeBytes(blob, 0, blob.length);
      }
    }
  }

  /** Fills {@code target} with new arrays. */
  public static void readBlobs(ByteReader source, byte[][] target) {
    readBlobs(source, target, target.length);
  }

  /** Fills the first {@code count} elements of {@code target} with new arrays. */
  public static void readBlobs(ByteReader source, byte[][] target, int count) {
    for (int index = 0; index < count; index++) {
      int length = source.readVarInt() - 1;
      int start = length < 0 ? -1 : source.skipBytes(length);
      target[index] =
          length < 0 ? null : Arrays.copyOfRange(source.getArray(), start, start + length);
    }
  }

  static int getMemoryBytes(byte @Nullable [] blob) {
    return blob == null ? 0 : ARRAY_OVERHEAD_BYTES + blob.length;
  }
}

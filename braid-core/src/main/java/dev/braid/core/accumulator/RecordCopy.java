package dev.braid.core.accumulator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The value of one of the records with an id, in a view that deduplicates (R17). The least value
 * wins, so {@link #WRITTEN} replaces all others. No record is empty.
 *
 * @param retentionMillis how long the view remembers an id that it has written
 */
public record RecordCopy(long retentionMillis) implements Accumulator {
  /** The blob of an id that the result topic has. */
  @SuppressWarnings("MutablePublicArray") // It has no element.
  public static final byte[] WRITTEN = {};

  @Override
  public byte[] mergeBlobs(byte[] left, byte[] right) {
    return Arrays.compareUnsigned(right, left) < 0 ? right : left;
  }

  @Override
  public byte @Nullable [] computeResult(byte[] blob) {
    return blob.length == 0 ? null : blob;
  }
}

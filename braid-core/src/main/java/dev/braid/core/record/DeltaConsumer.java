package dev.braid.core.record;

/** Receives what one record adds to one row. */
@FunctionalInterface
public interface DeltaConsumer {
  /**
   * Accepts a delta. All arrays are read-only, and valid only during the call.
   *
   * @param view the view's index in the plan
   * @param length the length of the encoded key, which is zero for an empty string
   * @param delta a row of the view's layout whose version is 1, or an erased row
   * @param blobs the delta's blobs, each of which the consumer may keep
   */
  void acceptDelta(int view, byte[] key, int offset, int length, long[] delta, byte[][] blobs);

  /**
   * Returns whether the consumer puts the deltas of a hopping {@code view} into a {@link
   * PaneTable}. It then gets only the delta of each record's latest window.
   */
  default boolean usesPanes(int view) {
    return false;
  }
}

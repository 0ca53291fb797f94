package dev.braid.core.record;

/** A record that exceeds one of these limits is rejected. They are part of the stored format. */
public final class RecordLimits {
  public static final int MAX_RECORD_BYTES = 16 << 20;

  /** The record's own object is the first level. */
  public static final int MAX_NESTING_DEPTH = 1000;

  /** The limit on a key as {@link KeyCodec} encodes it. */
  public static final int MAX_KEY_BYTES = 16 << 10;

  /** The limit on text that a function builds, as opposed to a range that it selects. */
  public static final int MAX_COMPUTED_TEXT_BYTES = 1 << 20;

  /** The limit on the text that MIN, MAX or LATEST keeps in a row. */
  public static final int MAX_STORED_TEXT_BYTES = 16 << 10;

  /** The limit on the elements of a declared array, and on the rows of one UNNEST in a record. */
  public static final int MAX_ARRAY_LENGTH = 10_000;

  /** The limit on the bytes that one expression reads for one record, in all rows of an UNNEST. */
  public static final int MAX_EXPRESSION_WORK_BYTES = 64 << 20;

  /** The limit on the bytes that all expressions of one view read for one record. */
  public static final int MAX_VIEW_WORK_BYTES = 256 << 20;

  /** The limit on one record's deltas for one view. They share a frame, which must fit a packet. */
  public static final int MAX_DELTA_BYTES = 1 << 20;

  /** The limit on a record that DISTINCT ON passes on. It is half of {@link #MAX_DELTA_BYTES}. */
  public static final int MAX_COPIED_RECORD_BYTES = 512 << 10;

  private RecordLimits() {}
}

package dev.braid.state.store;

/** The flag bits of a row in the {@link MemoryTable}. */
final class RowFlags {
  /** The lowest bits count the row's pins. */
  static final int PINS = 0xFF;

  /** The row holds its whole value. Otherwise it holds the delta since its last snapshot. */
  static final int WHOLE = 1 << 8;

  /** A run or the current snapshot holds a delta of this row, which the row does not include. */
  static final int STORED_DELTA = 1 << 9;

  /** The row has changed. The two flags alternate, so that a snapshot begins in constant time. */
  static final int DIRTY_EVEN = 1 << 10;

  static final int DIRTY_ODD = 1 << 11;
  static final int DIRTY = DIRTY_EVEN | DIRTY_ODD;

  /** The row was used since the evictor last passed it. */
  static final int REFERENCED = 1 << 12;

  /** The row has a {@link Lookup}. */
  static final int LOADING = 1 << 13;

  /** The row was loaded for a caller who has not polled it since. */
  static final int AWAITED = 1 << 14;

  /** The row is not whole, and its key has changed more than once. */
  static final int REPEATED = 1 << 15;

  /** The row is not whole, and a run's filter has not excluded its key. */
  static final int MAY_BE_STORED = 1 << 16;

  private RowFlags() {}
}

package dev.braid.state;

import org.jspecify.annotations.Nullable;

/** A pass over the stored keys of a {@link LazyTable}, in the order of their signed hashes. */
public interface KeyScan {
  /** Returns the next key, or null if none is loaded yet or the scan has finished. */
  byte @Nullable [] pollKey();

  /**
   * Returns the row number of the key that {@link #pollKey} has just returned. If the scan has read
   * the key's whole stored value, the row gets it and needs no lookup.
   */
  int acquireRow();

  /** Returns a hash below which the scan has returned all keys. Another scan can continue there. */
  long getPosition();

  boolean isFinished();

  /** Releases the scan's memory. */
  void close();
}

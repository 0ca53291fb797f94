package dev.braid.state;

import org.jspecify.annotations.Nullable;

/** A pass over the stored entries of a {@link LazyTable}. A key may be returned more than once. */
public interface KeyScan {
  /** Returns the next key, or null if none is loaded yet or the scan has finished. */
  byte @Nullable [] pollKey();

  boolean isFinished();

  /** Abandons an unfinished scan. */
  void close();
}

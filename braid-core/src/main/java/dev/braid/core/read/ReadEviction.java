package dev.braid.core.read;

/** Connects a read to the limit on unanswered reads, which can end it before its timeout. */
public interface ReadEviction {
  /** Returns whether the read must end, which it does within one retry interval. */
  boolean isRequested();

  /**
   * Reports whether the read waits for a recovery, a version or a silent owner. Any other read is
   * only queued, and its eviction would waste the work that was done for it.
   */
  default void setAllowed(boolean isAllowed) {}

  /**
   * Adds {@code byteCount} to the read's reservation until the read ends. If it returns false, the
   * read must end without keeping those bytes.
   */
  default boolean tryReserveBytes(long byteCount) {
    return true;
  }

  /** Reports that the read's own rows exceed the memory for reads, so a retry cannot succeed. */
  default void markOversized() {}
}

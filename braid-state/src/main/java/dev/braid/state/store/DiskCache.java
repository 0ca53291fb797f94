package dev.braid.state.store;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A worker's local copy of stored segments. Calls block, and come from any background thread. An
 * implementation keeps its own size within the disk budget. It may drop an entry that is not pinned
 * at any time, and callers verify every byte that they read.
 */
public interface DiskCache {
  /** Caches nothing. */
  DiskCache NONE =
      new DiskCache() {
        @Override
        public void write(String name, byte[] content) {}

        @Override
        public byte @Nullable [] read(String name, int offset, int length) {
          return null;
        }

        @Override
        public void delete(String name) {}
      };

  /** Adds or replaces an entry. Neither side modifies {@code content} afterwards. */
  void write(String name, byte[] content) throws IOException;

  /** Adds or replaces an entry whose content is {@code head} followed by {@code tail}. */
  default void write(String name, byte[] head, byte[] tail) throws IOException {
    byte[] content = Arrays.copyOf(head, head.length + tail.length);
    System.arraycopy(tail, 0, content, head.length, tail.length);
    write(name, content);
  }

  /** Returns up to {@code length} bytes from {@code offset}, or null if there is no such entry. */
  byte @Nullable [] read(String name, int offset, int length) throws IOException;

  /**
   * Exempts the entry, which need not exist yet, from eviction, or ends that. This call does not
   * block. A cache that never evicts can ignore it.
   */
  default void setPinned(String name, boolean isPinned) {}

  /** Returns whether an entry of {@code sizeBytes} would fit without evicting another. */
  default boolean hasRoom(long sizeBytes) {
    return false;
  }

  /** Deletes an entry if it exists. */
  void delete(String name) throws IOException;
}

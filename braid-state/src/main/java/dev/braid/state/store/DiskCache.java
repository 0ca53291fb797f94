package dev.braid.state.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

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

  /** A part of the entry {@code name}. */
  record Range(String name, int offset, int length) {}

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

  /** Returns what {@link #read} returns for each range, and null for one whose read fails. */
  default List<byte @Nullable []> readRanges(List<Range> ranges) {
    List<byte @Nullable []> contents = new ArrayList<>(ranges.size());
    for (Range range : ranges) {
      try {
        contents.add(read(range.name(), range.offset(), range.length()));
      } catch (IOException failure) {
        LoggerFactory.getLogger(DiskCache.class).debug("disk cache cannot read {}", range, failure);
        contents.add(null);
      }
    }
    return contents;
  }

  /**
   * Exempts the entry, which need not exist yet, from eviction, or ends that. This call does not
   * block. A cache that never evicts can ignore it.
   */
  default void setPinned(String name, boolean isPinned) {}

  /** Returns whether an entry of {@code sizeBytes} would fit without evicting another. */
  default boolean hasRoom(long sizeBytes) {
    return false;
  }

  /**
   * Deletes the entries of one task that are neither pinned nor among {@code names}.
   *
   * @param prefix has the form {@code jobs/JOB/TASK/}
   */
  default void retainEntries(String prefix, List<String> names) throws IOException {}

  /** Deletes an entry if it exists. */
  void delete(String name) throws IOException;
}

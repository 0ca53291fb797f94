package dev.braid.core.sink;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash of the last row of each key in a range of the result topic. Its memory is a buffer and at
 * most one bit for each key: a full buffer becomes a sorted run on the local disk, and the runs are
 * merged into one. See journal/sink-memory.md.
 *
 * <p>One thread at a time may use it. All methods but the getters may block on the disk or throw an
 * {@link java.io.UncheckedIOException}.
 */
final class WrittenVersions {
  private static final int MERGE_RUN_COUNT = 32;

  /** A merge step takes this many buffers' worth of entries, so merges keep up with a scan. */
  private static final int MERGE_STEP_BUFFER_COUNT = 4;

  private final TemporaryFiles disk;
  private final int maxBufferEntryCount;
  private final VersionHasher hasher;
  private VersionBuffer buffer = new VersionBuffer();

  /** In the order of the topic, so no run has a higher level than the one before it. */
  private final List<VersionRun> runs = new ArrayList<>();

  private @Nullable VersionRunMerge merge;
  private int firstMergedIndex;

  WrittenVersions(TemporaryFiles disk, int maxBufferEntryCount, VersionHasher hasher) {
    this.disk = disk;
    this.maxBufferEntryCount = maxBufferEntryCount;
    this.hasher = hasher;
  }

  /** Adds a record that follows all records of its key that were added before. */
  void addRecord(byte[] key, int offset, int length, long valueHash, long version) {
    addEntry(hasher.createEntry(key, offset, length, valueHash, version));
  }

  /** Like {@link #addRecord}, for an entry from the same hasher. */
  void addEntry(VersionEntry entry) {
    disk.checkOpen();
    if (buffer.getEntryCount() >= maxBufferEntryCount) {
      flushBuffer();
      mergeRuns(findRunsOfOneLevel(), Integer.MAX_VALUE);
    }
    buffer.mergeEntry(entry);
  }

  /**
   * Does a bounded part of the work that follows the last record, and returns whether {@link
   * #findEntry} may be called.
   */
  boolean prepareLookups() {
    if (!runs.isEmpty() && buffer.getEntryCount() > 0) {
      flushBuffer();
      buffer = new VersionBuffer();
    }
    if (runs.size() > 1) {
      mergeRuns(Math.max(0, runs.size() - MERGE_RUN_COUNT), FrameLookup.MAX_STEP_READ_COUNT);
    }
    return runs.size() <= 1;
  }

  long getBufferBytes() {
    return buffer.getSizeBytes();
  }

  boolean isOnDisk() {
    return !runs.isEmpty();
  }

  long getReadCount() {
    return disk.getReadCount();
  }

  @Nullable VersionEntry findEntry(byte[] key, int offset, int length) {
    return findEntry(hasher.createEntry(key, offset, length, 0, 0), 1);
  }

  /** {@code key} is one of {@code batchSize} keys that are looked up in ascending order. */
  @Nullable VersionEntry findEntry(VersionEntry key, int batchSize) {
    return runs.isEmpty() ? buffer.findEntry(key) : runs.get(0).findEntry(key, batchSize);
  }

  /** Frees what the last lookup has read from the disk. */
  void releaseBlocks() {
    runs.forEach(VersionRun::releaseBlocks);
  }

  private void flushBuffer() {
    VersionRun.Writer writer = new VersionRun.Writer(disk, 0);
    buffer.visitSortedEntries(writer::addEntry);
    runs.add(writer.finishRun());
    buffer.clear();
  }

  /** Returns the index of the first of {@link #MERGE_RUN_COUNT} runs with the same level, or -1. */
  private int findRunsOfOneLevel() {
    for (int index = 0; index + MERGE_RUN_COUNT <= runs.size(); index++) {
      if (runs.get(index).getLevel() == runs.get(index + MERGE_RUN_COUNT - 1).getLevel()) {
        return index;
      }
    }
    return -1;
  }

  /** Continues the running merge, or else starts one at {@code firstIndex} unless that is -1. */
  private void mergeRuns(int firstIndex, int maxReadCount) {
    long endReadCount = disk.getReadCount() + maxReadCount;
    if (merge == null) {
      if (firstIndex < 0) {
        return;
      }
      firstMergedIndex = firstIndex;
      merge =
          new VersionRunMerge(
              disk, runs.subList(firstIndex, Math.min(runs.size(), firstIndex + MERGE_RUN_COUNT)));
    }
    VersionRun output =
        merge.mergeEntries(
            MERGE_STEP_BUFFER_COUNT * maxBufferEntryCount,
            () -> disk.getReadCount() >= endReadCount);
    if (output != null) {
      runs.subList(firstMergedIndex, firstMergedIndex + merge.getRunCount()).clear();
      runs.add(firstMergedIndex, output);
      merge = null;
    }
  }
}

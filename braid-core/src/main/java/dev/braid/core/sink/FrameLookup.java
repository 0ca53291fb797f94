package dev.braid.core.sink;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.plan.RowLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last record of each key of one frame, in the order of the keys' hashes, so that it
 * reads no part of a run twice. One background thread at a time may use it.
 */
final class FrameLookup {
  /** A step ends after this many reads of the disk, because it occupies a shared thread. */
  static final int MAX_STEP_READ_COUNT = 16;

  private static final long NO_RECORD = -1;

  private final ByteReader rows;
  private final RowLayout layout;
  private final VersionHasher hasher;
  private final List<WrittenVersions> scannedVersions;

  // These three exist only between the first and the last step.
  private long[] keyHashes = {};
  private long[] seededKeyHashes = {};
  private int[] sortedRows = {};

  // The results, in the order of the frame's rows.
  private long[] valueHashes = {};
  private long[] versions = {};

  private int finishedRowCount;
  private int takenRowCount;

  /** The first of {@code scannedVersions} that has a key decides. {@code rows} is not consumed. */
  FrameLookup(
      ByteReader rows,
      RowLayout layout,
      VersionHasher hasher,
      List<WrittenVersions> scannedVersions) {
    this.rows = new ByteReader(rows.getArray(), rows.getPosition(), rows.getRemaining());
    this.layout = layout;
    this.hasher = hasher;
    this.scannedVersions = scannedVersions;
  }

  /** Does one step, and returns whether all rows have their result. It blocks on the disk. */
  boolean advanceLookup() {
    if (rows.hasRemaining()) {
      sortKeys();
    }
    long endReadCount = countReads() + MAX_STEP_READ_COUNT;
    while (finishedRowCount < sortedRows.length && countReads() < endReadCount) {
      lookUpRow(sortedRows[finishedRowCount++]);
    }
    if (finishedRowCount < sortedRows.length) {
      return false;
    }
    keyHashes = new long[0];
    seededKeyHashes = new long[0];
    sortedRows = new int[0];
    scannedVersions.forEach(WrittenVersions::releaseBlocks);
    return true;
  }

  /** Returns the result of the frame's next row, without the hashes of its key. */
  @Nullable VersionEntry takeResult() {
    int row = takenRowCount++;
    return versions[row] == NO_RECORD
        ? null
        : new VersionEntry(0, 0, valueHashes[row], versions[row]);
  }

  /** Only for a complete lookup. */
  long getResultBytes() {
    return 2L * Long.BYTES * versions.length;
  }

  private void sortKeys() {
    LongArrayList hashes = new LongArrayList();
    LongArrayList seededHashes = new LongArrayList();
    int rowCount =
        EntryCodec.readEntries(
            rows,
            layout,
            (key, offset, length, row, blobs) -> {
              VersionEntry entry = hasher.createEntry(key, offset, length, 0, 0);
              hashes.add(entry.keyHash());
              seededHashes.add(entry.seededKeyHash());
            });
    keyHashes = hashes.toLongArray();
    seededKeyHashes = seededHashes.toLongArray();
    sortedRows = IntStream.range(0, rowCount).toArray();
    LongArrays.radixSortIndirect(
        sortedRows, keyHashes, seededKeyHashes, 0, rowCount, /* stable= */ false);
    valueHashes = new long[rowCount];
    versions = new long[rowCount];
    Arrays.fill(versions, NO_RECORD);
  }

  private void lookUpRow(int row) {
    VersionEntry key = new VersionEntry(keyHashes[row], seededKeyHashes[row], 0, 0);
    for (WrittenVersions scanned : scannedVersions) {
      VersionEntry entry = scanned.findEntry(key, sortedRows.length);
      if (entry != null) {
        valueHashes[row] = entry.valueHash();
        versions[row] = entry.version();
        return;
      }
    }
  }

  private long countReads() {
    long readCount = 0;
    for (WrittenVersions scanned : scannedVersions) {
      readCount += scanned.getReadCount();
    }
    return readCount;
  }
}

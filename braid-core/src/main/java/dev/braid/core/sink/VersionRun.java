package dev.braid.core.sink;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of {@link VersionEntry entries} on the local disk, in ascending order of their keys.
 * One thread at a time may use it.
 *
 * <p>A file has up to 64 blocks. A block has up to 128 entries and their CRC-32C. Memory holds only
 * each file's first entry and last hash. Hashes are uniform, so a lookup interpolates between
 * these, and reads one or two blocks.
 */
final class VersionRun {
  private static final int BLOCK_ENTRY_COUNT = 128;
  private static final int BLOCK_BYTES = BLOCK_ENTRY_COUNT * VersionEntry.BYTES + Integer.BYTES;
  private static final int FILE_ENTRY_COUNT = 64 * BLOCK_ENTRY_COUNT;

  /** A {@link Cursor} reads this many entries at a time. */
  private static final int CURSOR_ENTRY_COUNT = 4 * BLOCK_ENTRY_COUNT;

  /** From this many lookups for each file on, one read of a whole file is the cheaper way. */
  private static final int MIN_DENSE_LOOKUP_COUNT = 8;

  private record RunFile(int number, int entryCount, VersionEntry first, long lastKeyHash) {}

  /** The verified blocks that hold the entries {@code [fromIndex, toIndex)} of a file. */
  private record Blocks(int fromIndex, int toIndex, byte[] bytes) {
    VersionEntry readEntry(int index) {
      return VersionEntry.readFrom(bytes, computeOffset(index - fromIndex));
    }

    /** Returns the index of the last entry that does not follow {@code key}, or of the first. */
    int findEntryIndex(VersionEntry key) {
      return findFloorIndex(fromIndex, toIndex, middle -> readEntry(middle).compareKeyTo(key) <= 0);
    }

    /** Returns -1 if {@code key} precedes all entries, 1 if it follows them, and otherwise 0. */
    int locateKey(VersionEntry key) {
      if (key.compareKeyTo(readEntry(fromIndex)) < 0) {
        return -1;
      }
      return key.compareKeyTo(readEntry(toIndex - 1)) > 0 ? 1 : 0;
    }
  }

  private final TemporaryFiles disk;
  private final List<RunFile> files = new ArrayList<>();
  private final int level;

  /** A batch of lookups is in the order of its hashes, so they often repeat a block. */
  private @Nullable Blocks lastBlock;

  private VersionRun(TemporaryFiles disk, int level) {
    this.disk = disk;
    this.level = level;
  }

  /** Returns how many merges the run's entries have passed through. */
  int getLevel() {
    return level;
  }

  /**
   * Returns the entry that has the same key as {@code key}, or null. {@code key} is one of {@code
   * batchSize} keys that are looked up in ascending order.
   */
  @Nullable VersionEntry findEntry(VersionEntry key, int batchSize) {
    RunFile file = files.get(findFileIndex(key));
    if (key.compareKeyTo(file.first()) < 0 || key.keyHash() > file.lastKeyHash()) {
      return null;
    }
    if (lastBlock == null || lastBlock.locateKey(key) != 0) {
      lastBlock =
          batchSize >= MIN_DENSE_LOOKUP_COUNT * files.size()
              ? readBlocks(file, 0, file.entryCount())
              : findBlock(file, key);
    }
    VersionEntry floor = lastBlock.readEntry(lastBlock.findEntryIndex(key));
    return floor.compareKeyTo(key) == 0 ? floor : null;
  }

  void releaseBlocks() {
    lastBlock = null;
  }

  /** Starts to read all entries. The cursor deletes each file that it has read. */
  Cursor consumeEntries() {
    return new Cursor();
  }

  private int findFileIndex(VersionEntry key) {
    return findFloorIndex(
        0, files.size(), middle -> files.get(middle).first().compareKeyTo(key) <= 0);
  }

  /** Returns the block that has {@code key}, if any has. */
  private Blocks findBlock(RunFile file, VersionEntry key) {
    double firstHash = (double) file.first().keyHash();
    double fraction =
        ((double) key.keyHash() - firstHash) / ((double) file.lastKeyHash() - firstHash);
    int index = Math.max(0, Math.min(file.entryCount() - 1, (int) (fraction * file.entryCount())));
    Blocks block = readBlocks(file, index - index % BLOCK_ENTRY_COUNT, BLOCK_ENTRY_COUNT);
    int direction = block.locateKey(key);
    while (direction != 0 && block.locateKey(key) == direction) {
      int fromIndex = block.fromIndex() + direction * BLOCK_ENTRY_COUNT;
      if (fromIndex < 0 || fromIndex >= file.entryCount()) {
        break;
      }
      block = readBlocks(file, fromIndex, BLOCK_ENTRY_COUNT);
    }
    return block;
  }

  private Blocks readBlocks(RunFile file, int fromIndex, int maxEntryCount) {
    int entryCount = Math.min(maxEntryCount, file.entryCount() - fromIndex);
    int length = computeOffset(entryCount - 1) + VersionEntry.BYTES + Integer.BYTES;
    byte[] bytes = disk.readRange(file.number(), computeOffset(fromIndex), length);
    for (int start = 0; start < length; start += BLOCK_BYTES) {
      int end = Math.min(length, start + BLOCK_BYTES) - Integer.BYTES;
      if (new ByteReader(bytes, end, Integer.BYTES).readInt()
          != computeChecksum(bytes, start, end)) {
        throw disk.reportDamage(file.number(), "has a wrong checksum");
      }
    }
    return new Blocks(fromIndex, fromIndex + entryCount, bytes);
  }

  private static int computeOffset(int entryIndex) {
    return entryIndex * VersionEntry.BYTES + entryIndex / BLOCK_ENTRY_COUNT * Integer.BYTES;
  }

  private static int computeChecksum(byte[] bytes, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    return (int) checksum.getValue();
  }

  /**
   * Returns the last index in {@code [from, to)} that satisfies {@code isAtMost}, or {@code from}.
   */
  private static int findFloorIndex(int from, int to, IntPredicate isAtMost) {
    int low = from;
    for (int high = to; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (isAtMost.test(middle)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** A pass over the run's entries. */
  final class Cursor {
    private int fileIndex;
    private int entryIndex;
    private @Nullable Blocks blocks;

    /** Returns the next entry, or null at the end. */
    @Nullable VersionEntry readEntry() {
      if (fileIndex == files.size()) {
        return null;
      }
      RunFile file = files.get(fileIndex);
      if (blocks == null || entryIndex == blocks.toIndex()) {
        blocks = readBlocks(file, entryIndex, CURSOR_ENTRY_COUNT);
      }
      VersionEntry entry = blocks.readEntry(entryIndex++);
      if (entryIndex == file.entryCount()) {
        disk.deleteFile(file.number());
        fileIndex++;
        entryIndex = 0;
        blocks = null;
      }
      return entry;
    }
  }

  /** Writes a run of at least one entry. */
  static final class Writer {
    private final VersionRun run;
    private final ByteWriter content = new ByteWriter();
    private int entryCount;
    private long lastKeyHash;

    Writer(TemporaryFiles disk, int level) {
      this.run = new VersionRun(disk, level);
    }

    /** Appends an entry whose key follows all earlier ones. */
    void addEntry(VersionEntry entry) {
      if (entryCount == FILE_ENTRY_COUNT) {
        finishFile();
      } else if (entryCount > 0 && entryCount % BLOCK_ENTRY_COUNT == 0) {
        finishBlock();
      }
      entry.writeTo(content);
      entryCount++;
      lastKeyHash = entry.keyHash();
    }

    VersionRun finishRun() {
      finishFile();
      return run;
    }

    private void finishBlock() {
      int start = (entryCount - 1) / BLOCK_ENTRY_COUNT * BLOCK_BYTES;
      content.writeInt(computeChecksum(content.getArray(), start, content.size()));
    }

    private void finishFile() {
      finishBlock();
      byte[] bytes = content.toByteArray();
      run.files.add(
          new RunFile(
              run.disk.writeFile(bytes), entryCount, VersionEntry.readFrom(bytes, 0), lastKeyHash));
      content.clear();
      entryCount = 0;
    }
  }
}

package dev.braid.server.imports;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.SortedRunWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts one view's entries by owner and then as a run orders them, in a temporary file. Each chunk
 * of that file is sorted in memory, and an owner's ranges of all chunks are then merged.
 *
 * <p>A record is a varint length, and then a varint line number and the entry.
 */
final class SortedChunks implements Closeable {
  private static final int MAX_VARINT_BYTES = 5;
  private static final int MIN_READ_BYTES = 1 << 10;
  private static final int MAX_READ_BYTES = 1 << 16;

  /** Takes an owner's entries in order. */
  interface EntryConsumer {
    void addEntry(long hash, EntryCursor entry);
  }

  /** The records of owner {@code i} are from {@code ownerOffsets[i]} to the next offset. */
  private record Chunk(long fileOffset, int[] ownerOffsets) {}

  private final int ownerCount;
  private final int bufferBytes;
  private final FileChannel file;
  private final AtomicLong fileBytes = new AtomicLong();
  private final Queue<Chunk> chunks = new ConcurrentLinkedQueue<>();

  /** Each {@link Buffer} and each merge takes up to about four times {@code bufferBytes}. */
  SortedChunks(int ownerCount, int bufferBytes) throws IOException {
    this.ownerCount = ownerCount;
    this.bufferBytes = bufferBytes;
    // On Linux this unlinks the file at once, so a killed process leaves none.
    file =
        FileChannel.open(
            Files.createTempFile("braid-import-", ".rows"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Collects the entries of one thread. */
  final class Buffer {
    private static final int INDEX_BYTES_PER_ROW = 20;

    private final ByteWriter records = new ByteWriter();
    private final ByteWriter lineNumberBytes = new ByteWriter();
    private final LongArrayList hashes = new LongArrayList();
    private final IntArrayList owners = new IntArrayList();
    private final IntArrayList offsets = new IntArrayList();

    void addEntry(int owner, long hash, long lineNumber, ByteWriter entry) throws IOException {
      hashes.add(hash);
      owners.add(owner);
      offsets.add(records.size());
      lineNumberBytes.clear();
      lineNumberBytes.writeVarLong(lineNumber);
      records.writeVarLong(lineNumberBytes.size() + (long) entry.size());
      records.writeBytes(lineNumberBytes.getArray(), 0, lineNumberBytes.size());
      records.writeBytes(entry.getArray(), 0, entry.size());
      if (records.size() + (long) hashes.size() * INDEX_BYTES_PER_ROW >= bufferBytes) {
        writeChunk();
      }
    }

    void writeChunk() throws IOException {
      int[] rows = sortRows();
      offsets.add(records.size());
      int[] ownerOffsets = new int[ownerCount + 1];
      for (int row = 0; row < rows.length; row++) {
        ownerOffsets[owners.getInt(row) + 1] += offsets.getInt(row + 1) - offsets.getInt(row);
      }
      for (int owner = 0; owner < ownerCount; owner++) {
        ownerOffsets[owner + 1] += ownerOffsets[owner];
      }
      int[] positions = ownerOffsets.clone();
      byte[] content = new byte[records.size()];
      for (int row : rows) {
        int length = offsets.getInt(row + 1) - offsets.getInt(row);
        System.arraycopy(
            records.getArray(),
            offsets.getInt(row),
            content,
            positions[owners.getInt(row)],
            length);
        positions[owners.getInt(row)] += length;
      }
      long fileOffset = fileBytes.getAndAdd(content.length);
      for (int offset = 0; offset < content.length; ) {
        // The channel keeps a direct buffer of each write's size.
        offset +=
            file.write(
                ByteBuffer.wrap(content, offset, Math.min(content.length - offset, 1 << 20)),
                fileOffset + offset);
      }
      chunks.add(new Chunk(fileOffset, ownerOffsets));
      records.clear();
      hashes.clear();
      owners.clear();
      offsets.clear();
    }

    private int[] sortRows() {
      long[] sortedHashes = hashes.toLongArray();
      long[] rows = LongStream.range(0, sortedHashes.length).toArray();
      LongArrays.radixSort(sortedHashes, rows);
      for (int start = 0, end = 1; end <= rows.length; end++) {
        if (end == rows.length || sortedHashes[end] != sortedHashes[start]) {
          if (end - start > 1) {
            LongArrays.mergeSort(
                rows,
                start,
                end,
                (left, right) -> SortedRunWriter.compareKeys(readEntry(left), readEntry(right)));
          }
          start = end;
        }
      }
      return Arrays.stream(rows).mapToInt(Math::toIntExact).toArray();
    }

    private EntryCursor readEntry(long row) {
      int offset = offsets.getInt((int) row);
      ByteReader record =
          new ByteReader(records.getArray(), offset, records.size() - offset).readSizedSlice();
      var unusedLineNumber = record.readVarLong();
      return openEntry(record);
    }
  }

  /**
   * Passes on the entries of {@code owner}, and adds each repetition of a key to {@code errors}.
   * Several threads may call it, once all buffers have written their last chunk.
   */
  void mergeEntries(int owner, EntryConsumer consumer, RowErrors errors) throws IOException {
    int readBytes =
        Math.max(
            MIN_READ_BYTES, Math.min(MAX_READ_BYTES, bufferBytes / Math.max(1, chunks.size())));
    ObjectHeapPriorityQueue<Cursor> cursors =
        new ObjectHeapPriorityQueue<>(SortedChunks::compareCursors);
    for (Chunk chunk : chunks) {
      Cursor cursor = new Cursor(chunk, owner, readBytes);
      if (cursor.advanceRecord()) {
        cursors.enqueue(cursor);
      }
    }
    SortedEntry previous = null;
    while (!cursors.isEmpty()) {
      SortedEntry record = cursors.first().getRecord();
      if (previous != null
          && previous.hash() == record.hash()
          && SortedRunWriter.compareKeys(previous.entry(), record.entry()) == 0) {
        errors.addError(
            record.lineNumber(), "the row repeats the key of line " + previous.lineNumber());
      } else {
        consumer.addEntry(record.hash(), record.entry());
        previous = record;
      }
      if (cursors.first().advanceRecord()) {
        cursors.changed();
      } else {
        cursors.dequeue();
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static int compareCursors(Cursor leftCursor, Cursor rightCursor) {
    SortedEntry left = leftCursor.getRecord();
    SortedEntry right = rightCursor.getRecord();
    if (left.hash() != right.hash()) {
      return Long.compare(left.hash(), right.hash());
    }
    int order = SortedRunWriter.compareKeys(left.entry(), right.entry());
    return order != 0 ? order : Long.compare(left.lineNumber(), right.lineNumber());
  }

  private static EntryCursor openEntry(ByteReader record) {
    EntryCursor entry =
        new EntryCursor(record.getArray(), record.getPosition(), record.getRemaining());
    entry.advanceEntry();
    return entry;
  }

  private record SortedEntry(long hash, long lineNumber, EntryCursor entry) {}

  /** Reads one owner's range of a chunk. Each read has a new array, so records stay valid. */
  private final class Cursor {
    private final long endOffset;
    private final int readBytes;
    private long fileOffset;
    private ByteReader buffer = new ByteReader(new byte[0]);
    private @Nullable SortedEntry record;

    Cursor(Chunk chunk, int owner, int readBytes) {
      this.fileOffset = chunk.fileOffset() + chunk.ownerOffsets()[owner];
      this.endOffset = chunk.fileOffset() + chunk.ownerOffsets()[owner + 1];
      this.readBytes = readBytes;
    }

    SortedEntry getRecord() {
      return Objects.requireNonNull(record);
    }

    boolean advanceRecord() throws IOException {
      fillBuffer(MAX_VARINT_BYTES);
      if (!buffer.hasRemaining()) {
        return false;
      }
      int length = buffer.readVarInt();
      fillBuffer(length);
      ByteReader content = new ByteReader(buffer.getArray(), buffer.skipBytes(length), length);
      long lineNumber = content.readVarLong();
      EntryCursor entry = openEntry(content);
      record = new SortedEntry(entry.hashKey(), lineNumber, entry);
      return true;
    }

    private void fillBuffer(int minBytes) throws IOException {
      if (buffer.getRemaining() >= minBytes || fileOffset == endOffset) {
        return;
      }
      int addedBytes = (int) Math.min(endOffset - fileOffset, Math.max(minBytes, readBytes));
      ByteBuffer target = ByteBuffer.allocate(buffer.getRemaining() + addedBytes);
      target.put(buffer.getArray(), buffer.getPosition(), buffer.getRemaining());
      while (target.hasRemaining()) {
        int count = file.read(target, fileOffset);
        if (count < 0) {
          throw new EOFException("the temporary file ends at offset " + fileOffset);
        }
        fileOffset += count;
      }
      buffer = new ByteReader(target.array());
    }
  }
}

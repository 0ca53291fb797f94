package dev.braid.cli.run;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.record.RankedKey;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The output lines of one ranking that did not fit in memory. Each temporary file is sorted by
 * window and rank. Each line follows its length (4 bytes), and a length of zero ends the file.
 */
final class RankedLineFiles implements Closeable {
  /** At this count, the next file replaces all others. */
  private static final int MAX_FILE_COUNT = 32;

  private static final Comparator<Line> LINE_ORDER =
      Comparator.comparingLong(Line::windowStartMillis).thenComparing(Line::key);

  record Line(long windowStartMillis, RankedKey key, byte[] json) {}

  interface LineConsumer {
    void acceptLine(Line line) throws IOException;
  }

  private interface LineReader {
    /** Returns null after the last line. */
    @Nullable Line readLine() throws IOException;
  }

  private record Cursor(Line line, LineReader reader) {}

  private final int maxWindowLineCount;
  private final List<FileChannel> files = new ArrayList<>();

  RankedLineFiles(int maxWindowLineCount) {
    this.maxWindowLineCount = maxWindowLineCount;
  }

  void writeFile(Iterator<Line> sortedLines) throws IOException {
    List<FileChannel> replacedFiles =
        files.size() == MAX_FILE_COUNT ? List.copyOf(files) : List.of();
    FileChannel file = SpillFiles.openTemporaryFile();
    files.add(file);
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
    mergeLines(replacedFiles, sortedLines, line -> writeLine(line, output));
    output.writeInt(0);
    output.flush();
    for (FileChannel replacedFile : replacedFiles) {
      replacedFile.close();
      files.remove(replacedFile);
    }
  }

  /** Passes on each window's first lines among those of all files and {@code sortedLines}. */
  void mergeLines(Iterator<Line> sortedLines, LineConsumer consumer) throws IOException {
    mergeLines(files, sortedLines, consumer);
  }

  private void mergeLines(
      List<FileChannel> inputFiles, Iterator<Line> sortedLines, LineConsumer consumer)
      throws IOException {
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>(Comparator.comparing(Cursor::line, LINE_ORDER));
    addCursor(() -> sortedLines.hasNext() ? sortedLines.next() : null, cursors);
    for (FileChannel file : inputFiles) {
      DataInputStream input =
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
      addCursor(() -> readLine(input), cursors);
    }
    long windowStartMillis = 0;
    int windowLineCount = 0;
    while (!cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      if (cursor.line().windowStartMillis() != windowStartMillis) {
        windowStartMillis = cursor.line().windowStartMillis();
        windowLineCount = 0;
      }
      if (windowLineCount++ < maxWindowLineCount) {
        consumer.acceptLine(cursor.line());
      }
      addCursor(cursor.reader(), cursors);
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel file : files) {
      file.close();
    }
  }

  private static void addCursor(LineReader reader, PriorityQueue<Cursor> cursors)
      throws IOException {
    Line line = reader.readLine();
    if (line != null) {
      cursors.add(new Cursor(line, reader));
    }
  }

  private static void writeLine(Line line, DataOutputStream output) throws IOException {
    ByteWriter entry = new ByteWriter();
    entry.writeLong(line.windowStartMillis());
    line.key().writeTo(entry);
    entry.writeSizedBytes(line.json(), 0, line.json().length);
    output.writeInt(entry.size());
    output.write(entry.getArray(), 0, entry.size());
  }

  private static @Nullable Line readLine(DataInputStream input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    ByteReader entry = new ByteReader(bytes);
    return entry.hasRemaining()
        ? new Line(entry.readLong(), RankedKey.readFrom(entry), entry.readSizedBytes())
        : null;
  }
}

package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ViewPlan;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * The rows of one view that did not fit in memory. Each temporary file is sorted by key, and is a
 * sequence of blocks: a length (4 bytes) and entries. The last block is empty.
 */
final class SpillFiles implements Closeable {
  private static final int BLOCK_BYTES = 4 << 10;
  private static final int MAX_FILE_COUNT = 1_000;
  private static final int OUTPUT_BATCH_BYTES = 4 << 20;

  private final ViewPlan view;
  private final List<FileChannel> files = new ArrayList<>();

  SpillFiles(ViewPlan view) {
    this.view = view;
  }

  boolean isEmpty() {
    return files.isEmpty();
  }

  void writeFile(List<RowReference> sortedRows) throws IOException {
    if (files.size() == MAX_FILE_COUNT) {
      throw new IOException(
          "view %s needs over %d temporary files; raise the heap with BRAID_JAVA_OPTIONS=-Xmx..."
              .formatted(view.name(), MAX_FILE_COUNT));
    }
    try {
      FileChannel file = openTemporaryFile();
      files.add(file);
      writeBlocks(
          sortedRows,
          new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file))));
    } catch (IOException e) {
      throw createSpillFailure(view.name(), e);
    }
  }

  /** On Linux this unlinks the file at once, so a killed process leaves none. */
  static FileChannel openTemporaryFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile("braid-run-", ".rows"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  static IOException createSpillFailure(String viewName, IOException cause) {
    return new IOException(
        "cannot spill the rows of view %s to java.io.tmpdir (%s): %s"
            .formatted(viewName, System.getProperty("java.io.tmpdir"), cause),
        cause);
  }

  /** Passes on each key's merged row once, in the order of the keys. */
  void mergeFiles(Consumer<List<RowReference>> consumer) throws IOException {
    PriorityQueue<Cursor> cursors = new PriorityQueue<>(Comparator.comparing(Cursor::getRow));
    for (FileChannel file : files) {
      Cursor cursor = new Cursor(view, file);
      if (cursor.advanceRow()) {
        cursors.add(cursor);
      }
    }
    ViewRows merged = new ViewRows(view);
    while (!cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      if (merged.getSizeBytes() > OUTPUT_BATCH_BYTES
          && merged.compareKeys(merged.getRowCount() - 1, cursor.block, cursor.row) != 0) {
        consumer.accept(RowReference.streamRows(merged).toList());
        merged.clear();
      }
      merged.mergeRow(cursor.block, cursor.row, cursor.block.hashKey(cursor.row));
      if (cursor.advanceRow()) {
        cursors.add(cursor);
      }
    }
    consumer.accept(RowReference.streamRows(merged).toList());
  }

  @Override
  public void close() throws IOException {
    for (FileChannel file : files) {
      file.close();
    }
  }

  private static void writeBlocks(List<RowReference> rows, DataOutputStream output)
      throws IOException {
    ByteWriter block = new ByteWriter();
    for (int index = 0; index < rows.size(); index++) {
      RowReference reference = rows.get(index);
      reference.rows().writeEntry(reference.row(), block);
      if (block.size() >= BLOCK_BYTES || index == rows.size() - 1) {
        output.writeInt(block.size());
        output.write(block.getArray(), 0, block.size());
        block.clear();
      }
    }
    output.writeInt(0);
    output.flush();
  }

  private static final class Cursor {
    private final DataInputStream input;
    private final ViewRows block;
    private int row;

    Cursor(ViewPlan view, FileChannel file) throws IOException {
      input =
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
      block = new ViewRows(view);
    }

    RowReference getRow() {
      return new RowReference(block, row);
    }

    /** Returns false at the end of the file. */
    boolean advanceRow() throws IOException {
      if (++row >= block.getRowCount()) {
        byte[] entries = new byte[input.readInt()];
        input.readFully(entries);
        block.clear();
        block.mergeEntries(entries);
        row = 0;
      }
      return block.getRowCount() > 0;
    }
  }
}

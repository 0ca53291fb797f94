package dev.braid.server.imports;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.aggregate.OwnedRowLayout;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.record.DerivedColumnCheck;
import dev.braid.core.record.ImportedRow;
import dev.braid.core.record.ImportedRowParser;
import dev.braid.core.record.KeyCodec;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.transfer.ImportedBase;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SortedRunWriter;
import dev.braid.state.table.KeyHash;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts one file into the base checkpoints of a view's owners. */
public final class ViewImport {

  private static final int BATCH_ROW_COUNT = 1024;
  private static final int BATCH_TEXT_LENGTH = 1 << 20;
  private static final int SEGMENT_BYTES = 2 << 20;

  /** Takes the segments of the owners, on several threads. */
  public interface SegmentConsumer {
    void putSegment(TaskId owner, ObjectName name, byte[] content);
  }

  private final JobTopology job;
  private final int view;
  private final String fileName;
  private final Consumer<Supplier<String>> onProgress;
  private final ImportedRowParser parser;
  private final RowErrors errors;
  private final TotalRowCheck totalRowCheck;
  private final int threadCount;
  private final AtomicLong rowCount = new AtomicLong();
  private boolean isAtEnd;

  /** Messages call the input {@code fileName}. {@code onProgress} runs on any thread. */
  public ViewImport(
      JobTopology job,
      int view,
      String fileName,
      int threadCount,
      Consumer<Supplier<String>> onProgress) {
    this.job = job;
    this.view = view;
    this.fileName = fileName;
    this.threadCount = threadCount;
    this.onProgress = onProgress;
    parser = new ImportedRowParser(job.plan().views().get(view), job.plan().source());
    errors = new RowErrors(fileName);
    totalRowCheck = createTotalRowCheck();
  }

  public long getRowCount() {
    return rowCount.get();
  }

  /**
   * Returns each owner's checkpoint object. Each thread takes up to about four times {@code
   * bufferBytes}.
   *
   * @throws ImportException if a row is invalid
   * @throws UncheckedIOException if {@code input} or the temporary file fails
   */
  public Map<TaskId, byte[]> buildBases(
      InputStream input, SegmentConsumer segments, int bufferBytes) {
    int ownerCount = job.parallelism().aggregateCount();
    Map<TaskId, byte[]> bases = new ConcurrentHashMap<>();
    try (SortedChunks chunks = new SortedChunks(ownerCount, bufferBytes)) {
      RowReader reader = RowReader.openReader(input, parser);
      ParallelActions.runActions(
          Stream.generate(() -> chunks.new Buffer()).limit(threadCount).toList(),
          threadCount,
          buffer -> sortRows(reader, buffer));
      errors.checkEmpty();
      if (reader.canHaveTotalRow()) {
        totalRowCheck.reportTotalRow(errors);
        errors.checkEmpty();
      }
      ParallelActions.runActions(
          IntStream.range(0, ownerCount)
              .mapToObj(index -> new TaskId(TaskKind.AGGREGATE, view, index))
              .toList(),
          threadCount,
          owner -> {
            bases.put(owner, buildBase(chunks, owner, segments));
            onProgress.accept(
                () -> "Uploading %s: %d of %d tasks".formatted(fileName, bases.size(), ownerCount));
          });
    } catch (RowReader.MalformedFileException malformed) {
      errors.addError(malformed.lineNumber, String.valueOf(malformed.getMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    errors.checkEmpty();
    return bases;
  }

  private TotalRowCheck createTotalRowCheck() {
    return new TotalRowCheck(
        parser.listAdditiveWords(), new KeyCodec(job.plan().views().get(view)));
  }

  private void sortRows(RowReader reader, SortedChunks.Buffer buffer) {
    KeyRouter router = new KeyRouter(job);
    OwnedRowLayout layout = OwnedRowLayout.of(job.plan(), view);
    ByteWriter entry = new ByteWriter();
    DerivedColumnCheck derivedColumns =
        new DerivedColumnCheck(job.plan().views().get(view), parser);
    TotalRowCheck threadRows = createTotalRowCheck();
    try {
      for (List<RowReader.Row> batch = readBatch(reader);
          !batch.isEmpty();
          batch = readBatch(reader)) {
        for (RowReader.Row text : batch) {
          ImportedRow row = parseRow(text, reader.permitsDecimalComma(), derivedColumns);
          if (row != null) {
            if (reader.canHaveTotalRow()) {
              threadRows.addRow(text.lineNumber(), row);
            }
            byte[] key = row.key();
            entry.clear();
            SortedRunWriter.encodeEntry(layout, key, row.words(), row.blobs(), entry);
            buffer.addEntry(
                router.getOwner(view, key).index(),
                KeyHash.hashKey(key, 0, key.length),
                text.lineNumber(),
                entry);
          }
        }
        long totalCount = rowCount.addAndGet(batch.size());
        onProgress.accept(() -> "Reading %s: %d rows".formatted(fileName, totalCount));
      }
      buffer.writeChunk();
      synchronized (totalRowCheck) {
        totalRowCheck.addRows(threadRows);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable ImportedRow parseRow(
      RowReader.Row text, boolean permitsDecimalComma, DerivedColumnCheck derivedColumns) {
    try {
      @Nullable String[] values = text.decodeValues();
      ImportedRow row = parser.parseRow(values, permitsDecimalComma);
      derivedColumns.checkRow(row, values, permitsDecimalComma);
      return row;
    } catch (IllegalArgumentException invalid) {
      errors.addError(text.lineNumber(), String.valueOf(invalid.getMessage()));
      return null;
    }
  }

  private synchronized List<RowReader.Row> readBatch(RowReader reader) throws IOException {
    List<RowReader.Row> batch = new ArrayList<>();
    isAtEnd |= errors.isFull();
    try {
      for (long textLength = 0;
          !isAtEnd && batch.size() < BATCH_ROW_COUNT && textLength < BATCH_TEXT_LENGTH; ) {
        RowReader.Row row = reader.readRow();
        isAtEnd = row == null;
        if (row != null) {
          batch.add(row);
          textLength += row.measureText();
        }
      }
    } catch (RowReader.MalformedFileException malformed) {
      isAtEnd = true;
      errors.addError(malformed.lineNumber, String.valueOf(malformed.getMessage()));
    }
    return batch;
  }

  private byte[] buildBase(SortedChunks chunks, TaskId owner, SegmentConsumer segments) {
    ImportedBase base =
        new ImportedBase(
            job,
            owner,
            SEGMENT_BYTES,
            (name, content) -> segments.putSegment(owner, name, content));
    try {
      chunks.mergeEntries(owner.index(), base::addEntry, errors);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (errors.isFull()) {
      errors.checkEmpty();
    }
    return base.finishCheckpoint();
  }
}

package dev.braid.cli.transfer;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.cli.CommandException;
import dev.braid.cli.Progress;
import dev.braid.core.aggregate.OwnedRowLayout;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.record.ImportedRow;
import dev.braid.core.record.ImportedRowParser;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.transfer.ImportedBase;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SortedRunWriter;
import dev.braid.state.table.KeyHash;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts one file into the base checkpoints of a view's owners. */
final class ViewImport {
  private static final int MAX_THREAD_COUNT = 8;
  private static final int BATCH_ROW_COUNT = 1024;
  private static final int BATCH_TEXT_LENGTH = 1 << 20;
  private static final int SEGMENT_BYTES = 2 << 20;
  private static final int MAX_BUFFER_BYTES = 16 << 20;
  private static final int BUFFERS_PER_THREAD = 16;

  /** Takes the segments of the owners, on several threads. */
  interface SegmentConsumer {
    void putSegment(TaskId owner, ObjectName name, byte[] content);
  }

  private final JobTopology job;
  private final int view;
  private final Path path;
  private final Progress progress;
  private final ImportedRowParser parser;
  private final RowErrors errors;
  private final int threadCount =
      Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
  private final AtomicLong rowCount = new AtomicLong();
  private boolean isAtEnd;

  ViewImport(JobTopology job, int view, Path path, Progress progress) {
    this.job = job;
    this.view = view;
    this.path = path;
    this.progress = progress;
    parser = new ImportedRowParser(job.plan().views().get(view), job.plan().source());
    errors = new RowErrors(path);
  }

  long getRowCount() {
    return rowCount.get();
  }

  /** Returns each owner's checkpoint object, or throws {@link CommandException}. */
  Map<TaskId, byte[]> buildBases(SegmentConsumer segments) {
    return buildBases(
        segments,
        (int)
            Math.min(
                MAX_BUFFER_BYTES,
                Runtime.getRuntime().maxMemory() / threadCount / BUFFERS_PER_THREAD));
  }

  Map<TaskId, byte[]> buildBases(SegmentConsumer segments, int bufferBytes) {
    int ownerCount = job.parallelism().aggregateCount();
    Map<TaskId, byte[]> bases = new ConcurrentHashMap<>();
    try (InputStream input = new FileInputStream(path.toFile());
        SortedChunks chunks = new SortedChunks(ownerCount, bufferBytes)) {
      RowReader reader = RowReader.openReader(input, parser);
      ParallelActions.runActions(
          Stream.generate(() -> chunks.new Buffer()).limit(threadCount).toList(),
          threadCount,
          buffer -> sortRows(reader, buffer));
      errors.checkEmpty();
      ParallelActions.runActions(
          IntStream.range(0, ownerCount)
              .mapToObj(index -> new TaskId(TaskKind.AGGREGATE, view, index))
              .toList(),
          threadCount,
          owner -> {
            bases.put(owner, buildBase(chunks, owner, segments));
            progress.maybePrint(
                () -> "Uploading %s: %d of %d tasks".formatted(path, bases.size(), ownerCount));
          });
    } catch (RowReader.MalformedFileException malformed) {
      errors.addError(malformed.lineNumber, String.valueOf(malformed.getMessage()));
    } catch (IOException | UncheckedIOException e) {
      throw new CommandException(
          "cannot import %s, which is sorted in java.io.tmpdir (%s): %s"
              .formatted(path, System.getProperty("java.io.tmpdir"), e),
          e);
    }
    errors.checkEmpty();
    return bases;
  }

  private void sortRows(RowReader reader, SortedChunks.Buffer buffer) {
    KeyRouter router = new KeyRouter(job);
    OwnedRowLayout layout = OwnedRowLayout.of(job.plan(), view);
    ByteWriter entry = new ByteWriter();
    try {
      for (List<RowReader.Row> batch = readBatch(reader);
          !batch.isEmpty();
          batch = readBatch(reader)) {
        for (RowReader.Row text : batch) {
          ImportedRow row = parseRow(text, reader.permitsDecimalComma());
          if (row != null) {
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
        progress.maybePrint(() -> "Reading %s: %d rows".formatted(path, totalCount));
      }
      buffer.writeChunk();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable ImportedRow parseRow(RowReader.Row text, boolean permitsDecimalComma) {
    try {
      return parser.parseRow(text.decodeValues(), permitsDecimalComma);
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

package dev.braid.core.source;

import dev.braid.base.memory.PoolAccount;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The batches that a source has polled from its reader and has not passed yet. The reader accounts
 * for a single one. From a read-ahead until the window is empty, all count toward the source's
 * memory.
 */
final class RecordWindow {
  private record Entry(RecordBatch batch, long memoryBytes, BatchChecksum checksum) {}

  private final RecordReader reader;
  private final LeaderEpochHistory leaderEpochs;
  private final FirstBatches firstBatches;
  private final RecentBatches recentBatches = new RecentBatches();
  private final PoolAccount memory;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>(1);
  private long endOffset;
  private boolean isReadingAhead;
  private BatchChecksum passedChecksum = BatchChecksum.NONE;
  private BatchChecksum polledChecksum = BatchChecksum.NONE;

  /** {@code reader} starts at {@code offset}. */
  RecordWindow(
      RecordReader reader,
      LeaderEpochHistory leaderEpochs,
      FirstBatches firstBatches,
      long offset,
      PoolAccount memory) {
    this.firstBatches = firstBatches;
    this.memory = memory;
    this.reader = reader;
    this.leaderEpochs = leaderEpochs;
    this.endOffset = offset;
  }

  BatchChecksum findBatchBefore(long offset) {
    return recentBatches.findBatchBefore(offset);
  }

  /** Returns the checksum of a Kafka batch shortly before the source's position, if it has one. */
  BatchChecksum getPassedChecksum() {
    return passedChecksum;
  }

  /** Returns the checksum of a Kafka batch at or beyond the last polled record, if it has one. */
  BatchChecksum getPolledChecksum() {
    return polledChecksum;
  }

  long getEndOffset() {
    return endOffset;
  }

  /**
   * Discards the batches before {@code position}, and returns its batch, or null until that is
   * available.
   */
  @Nullable RecordBatch advanceTo(long position) {
    discardBatchesBefore(position);
    return entries.isEmpty() ? pollBatch() : entries.getFirst().batch();
  }

  void discardBatchesBefore(long position) {
    while (!entries.isEmpty() && entries.getFirst().batch().toOffset() <= position) {
      Entry passed = entries.removeFirst();
      memory.addBytes(isReadingAhead ? -passed.memoryBytes() : 0);
      if (!passed.checksum().isNone() && passed.checksum().lastOffset() < position) {
        passedChecksum = passed.checksum();
      }
      if (entries.isEmpty()) {
        isReadingAhead = false;
        reader.releaseBatch();
      }
    }
  }

  /** Appends the reader's next batch and returns it, or returns null if none is available. */
  @Nullable RecordBatch pollBatch() {
    RecordBatch batch = reader.pollBatch();
    if (batch != null) {
      leaderEpochs.appendBatch(batch);
      firstBatches.recordBatch(reader.getFirstChecksum());
      recentBatches.recordBatch(reader.getFirstChecksum());
      recentBatches.recordBatch(reader.getLastChecksum());
      Entry previous = entries.peekLast();
      Entry entry =
          new Entry(
              batch,
              batch.computeMemoryBytes(previous == null ? null : previous.batch()),
              reader.getLastChecksum());
      if (previous != null) {
        memory.addBytes(entry.memoryBytes() + (isReadingAhead ? 0 : previous.memoryBytes()));
        isReadingAhead = true;
      }
      entries.add(entry);
      polledChecksum = polledChecksum.selectLater(entry.checksum());
      endOffset = batch.toOffset();
    }
    return batch;
  }

  /** Returns the batches that overlap {@code [fromOffset, toOffset)}. */
  List<RecordBatch> listBatches(long fromOffset, long toOffset) {
    return streamEntries(fromOffset, toOffset).map(Entry::batch).toList();
  }

  /** Returns the heap that those batches take. */
  long sumMemoryBytes(long fromOffset, long toOffset) {
    return streamEntries(fromOffset, toOffset).mapToLong(Entry::memoryBytes).sum();
  }

  /** Returns {@link RecordReader#isAtUnreadRecord} for the record at {@code position}. */
  boolean isAtUnreadRecord(long position, long sinceNanos) {
    return position == endOffset && reader.isAtUnreadRecord(sinceNanos);
  }

  /** Returns the account of the source's decoding. */
  PoolAccount getMemory() {
    return memory;
  }

  void close() {
    reader.close();
  }

  private Stream<Entry> streamEntries(long fromOffset, long toOffset) {
    return entries.stream()
        .filter(
            entry ->
                entry.batch().toOffset() > fromOffset && entry.batch().fromOffset() < toOffset);
  }
}

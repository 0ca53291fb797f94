package dev.braid.state.store;

import dev.braid.state.RowPage;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.EntrySelector;
import dev.braid.state.format.SegmentIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One range of hashes of a {@link RunScan}. It reads that range's blocks from all its runs at once,
 * and merges them in one background job.
 */
final class ScanPage {
  final long fromHash;
  final long endHash;
  private final StoreContext context;
  private final SegmentReader reader;
  private final boolean includesOldestRun;
  private final EntrySelector selector;
  private final long createdNanos;
  private List<Run> runs;

  /**
   * The runs of the last {@link #mayHaveLaterChange}, and those that may be newer than the page.
   */
  private List<Run> comparedRuns = List.of();

  private List<Run> laterRuns = List.of();
  private List<Segment> unreadSegments = new ArrayList<>();
  private List<List<EntryCursor>> blocksByRun = new ArrayList<>();
  private @Nullable EntryCursor entries;
  private long bufferBytes;
  private boolean isClosed;

  /** {@code runs} are the newest of the store's current runs. */
  ScanPage(
      StoreContext context,
      SegmentReader reader,
      List<Run> runs,
      boolean includesOldestRun,
      Predicate<long[]> filter,
      long fromHash,
      long endHash) {
    this.context = context;
    this.reader = reader;
    this.runs = runs;
    this.includesOldestRun = includesOldestRun;
    this.fromHash = fromHash;
    this.endHash = endHash;
    this.createdNanos = context.getNanos();
    this.selector =
        new EntrySelector(
            context.specification.merger(),
            filter,
            hash -> hash >= fromHash && RowPage.isBefore(hash, endHash));
    runs.forEach(run -> unreadSegments.addAll(listSegments(run)));
    context.scanPageCount++;
  }

  /** Returns false while a read would bypass the budget of a restore's download. */
  boolean canStartReads() {
    return unreadSegments.stream()
        .noneMatch(segment -> segment.isDownloadPending && segment.getData() == null);
  }

  void startReads() {
    if (runs.isEmpty()) {
      entries = new EntryCursor(new byte[0], 0, 0);
    }
    for (Run run : runs) {
      List<Segment> segments = listSegments(run);
      int runIndex = blocksByRun.size();
      blocksByRun.add(Arrays.asList(new EntryCursor[segments.size()]));
      for (Segment segment : segments) {
        int segmentIndex = segments.indexOf(segment);
        readBlocks(segment, cursor -> finishRead(segment, runIndex, segmentIndex, cursor));
      }
    }
    context.requestStep();
  }

  /**
   * Returns whether a compaction has replaced an unread segment, so the page may never complete.
   */
  boolean isObsolete() {
    return unreadSegments.stream().anyMatch(segment -> segment.isRetired);
  }

  /** Returns the cursor over the matching entries, or null until they are merged. */
  @Nullable EntryCursor getEntries() {
    return entries;
  }

  /**
   * Returns whether one of {@code currentRuns} may hold a change of a key that the page's entry
   * lacks.
   */
  boolean mayHaveLaterChange(List<Run> currentRuns, long hash) {
    if (!currentRuns.equals(comparedRuns)) {
      comparedRuns = currentRuns;
      laterRuns =
          currentRuns.stream()
              .filter(run -> run.newestChangeNanos >= createdNanos && !runs.contains(run))
              .toList();
    }
    for (Run run : laterRuns) {
      SegmentIndex index = run.findSegment(hash).getIndex();
      if (index == null || index.findBlock(hash) != SegmentIndex.NO_BLOCK) {
        return true;
      }
    }
    return false;
  }

  /** Releases the blocks and runs, since a pending read references the page for a whole outage. */
  void close() {
    runs = List.of();
    comparedRuns = List.of();
    laterRuns = List.of();
    unreadSegments = List.of();
    blocksByRun = List.of();
    addBufferBytes(-bufferBytes);
    context.scanPageCount -= isClosed ? 0 : 1;
    isClosed = true;
  }

  private List<Segment> listSegments(Run run) {
    return run.segments.subList(
        run.findSegmentIndex(fromHash), run.findSegmentIndex(getLastHash()) + 1);
  }

  private long getLastHash() {
    return endHash == RowPage.END ? endHash : endHash - 1;
  }

  private void readBlocks(Segment segment, Consumer<EntryCursor> onRead) {
    reader.readIndexUnlessRetired(
        segment,
        index -> {
          if (isClosed) {
            return;
          }
          SegmentRange<byte[]> range =
              SegmentRange.ofBlocks(
                  index,
                  Math.max(0, index.findFloorBlock(fromHash)),
                  Math.max(0, index.findFloorBlock(getLastHash())) + 1);
          byte[] data = segment.getData();
          if (data != null) {
            onRead.accept(new EntryCursor(data, range.offset(), range.length()));
          } else {
            addBufferBytes(range.length());
            reader.readRange(
                segment,
                range,
                () -> isClosed,
                bytes -> onRead.accept(new EntryCursor(bytes, 0, range.length())));
          }
        });
  }

  private void finishRead(Segment segment, int runIndex, int segmentIndex, EntryCursor cursor) {
    if (isClosed) {
      return;
    }
    blocksByRun.get(runIndex).set(segmentIndex, cursor);
    unreadSegments.remove(segment);
    if (!unreadSegments.isEmpty()) {
      return;
    }
    List<List<EntryCursor>> blocks = blocksByRun;
    blocksByRun = List.of();
    context.runInBackground(
        () -> selector.selectEntries(blocks, includesOldestRun),
        selected -> {
          entries = selected;
          addBufferBytes(selected.getArray().length - bufferBytes);
        });
  }

  private void addBufferBytes(long byteCount) {
    if (!isClosed) {
      bufferBytes += byteCount;
      context.memory.addBufferBytes(byteCount);
    }
  }
}

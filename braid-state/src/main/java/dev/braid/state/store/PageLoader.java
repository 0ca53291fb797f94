package dev.braid.state.store;

import dev.braid.state.RowPage;
import dev.braid.state.format.SegmentIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Loads the blocks that follow one hash in each run. It claims no run: each poll looks at the
 * current runs, so checkpoints and compactions go on.
 */
final class PageLoader {
  /** A page of wider entries has fewer rows than were asked for. */
  private static final int LOADED_BYTES_PER_ROW = 64;

  /**
   * Consecutive blocks, which hold all of a run's entries from the page's start to {@code endHash}.
   */
  record Slice(byte[] bytes, int offset, int length, long endHash) {}

  private final StoreContext context;
  private final RunSet runSet;
  private final SegmentReader segments;
  private final long fromHash;
  private final long maxEndHash;
  private final int maxRowCount;
  private final Map<Run, SliceRead> readsByRun = new HashMap<>();

  PageLoader(
      StoreContext context,
      RunSet runSet,
      SegmentReader segments,
      long fromHash,
      long maxEndHash,
      int maxRowCount) {
    this.maxEndHash = maxEndHash;
    this.context = context;
    this.runSet = runSet;
    this.segments = segments;
    this.fromHash = fromHash;
    this.maxRowCount = maxRowCount;
  }

  /** Returns the slices of the current runs, oldest first, or null until all are loaded. */
  @Nullable List<Slice> pollSlices() {
    return pollRuns(runSet.getRuns(), /* readsAhead= */ false);
  }

  /** Like {@link #pollSlices}, for the oldest run alone and with the priority of a reader. */
  @Nullable List<Slice> pollOldestRun() {
    List<Run> runs = runSet.getRuns();
    return pollRuns(
        runs.subList(Math.max(0, runs.size() - 1), runs.size()), /* readsAhead= */ true);
  }

  private @Nullable List<Slice> pollRuns(List<Run> runs, boolean readsAhead) {
    readsByRun.keySet().retainAll(runs);
    double loadedShare = (double) maxRowCount * LOADED_BYTES_PER_ROW / Run.sumBytes(runs);
    List<Slice> slices = new ArrayList<>();
    for (Run run : runs) {
      Segment segment = run.findSegment(fromHash);
      SliceRead read = readsByRun.get(run);
      // Reading ahead of a restore's download would bypass its budget.
      if (read == null && (readsAhead || !segment.isDownloadPending || segment.getData() != null)) {
        read = new SliceRead(segments, segment, fromHash, findEndHash(run, segment));
        readsByRun.put(run, read);
        if (readsAhead) {
          segments.prefetchIndex(segment, LookupPriority.READER);
        }
        read.loadSlice((int) (loadedShare * run.sizeBytes), maxEndHash);
        context.requestStep();
      }
      if (read != null && read.slice != null) {
        slices.add(0, read.slice);
      }
    }
    return slices.size() == runs.size() ? slices : null;
  }

  /**
   * The read of one run's slice. It references no other slice, since it can outlive a dropped
   * loader for a whole outage.
   */
  private static final class SliceRead {
    private final SegmentReader segments;
    private final Segment segment;
    private final long fromHash;
    private final long segmentEndHash;
    private @Nullable Slice slice;

    SliceRead(SegmentReader segments, Segment segment, long fromHash, long segmentEndHash) {
      this.segments = segments;
      this.segment = segment;
      this.fromHash = fromHash;
      this.segmentEndHash = segmentEndHash;
    }

    void loadSlice(int targetBytes, long maxEndHash) {
      segments.readIndexUnlessRetired(segment, index -> loadBlocks(index, targetBytes, maxEndHash));
    }

    private void loadBlocks(SegmentIndex index, int targetBytes, long maxEndHash) {
      int firstBlock = Math.max(0, index.findFloorBlock(fromHash));
      int endBlock = firstBlock + 1;
      int targetOffset = index.getBlockOffset(endBlock) + targetBytes;
      while (endBlock < index.getBlockCount()
          && index.getBlockOffset(endBlock) < targetOffset
          && RowPage.isBefore(index.getFirstHash(endBlock), maxEndHash)) {
        endBlock++;
      }
      long endHash =
          endBlock < index.getBlockCount() ? index.getFirstHash(endBlock) : segmentEndHash;
      SegmentRange<byte[]> range = SegmentRange.ofBlocks(index, firstBlock, endBlock);
      byte[] data = segment.getData();
      if (data != null) {
        slice = new Slice(data, range.offset(), range.length(), endHash);
      } else {
        segments.readRange(
            segment,
            range,
            () -> false,
            bytes -> slice = new Slice(bytes, 0, range.length(), endHash));
      }
    }
  }

  private static long findEndHash(Run run, Segment segment) {
    int next = run.segments.indexOf(segment) + 1;
    return next < run.segments.size() ? run.segments.get(next).descriptor.firstHash() : RowPage.END;
  }
}

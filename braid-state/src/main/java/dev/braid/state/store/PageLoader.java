package dev.braid.state.store;

import dev.braid.state.RowPage;
import dev.braid.state.format.SegmentIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private final int maxRowCount;

  /** A run's value is empty while its slice is being read. */
  private final Map<Run, Optional<Slice>> slicesByRun = new HashMap<>();

  PageLoader(
      StoreContext context, RunSet runSet, SegmentReader segments, long fromHash, int maxRowCount) {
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
    slicesByRun.keySet().retainAll(runs);
    double loadedShare = (double) maxRowCount * LOADED_BYTES_PER_ROW / Run.sumBytes(runs);
    List<Slice> slices = new ArrayList<>();
    for (Run run : runs) {
      Segment segment = run.findSegment(fromHash);
      // Reading ahead of a restore's download would bypass its budget.
      if (!slicesByRun.containsKey(run)
          && (readsAhead || !segment.isDownloadPending || segment.getData() != null)) {
        slicesByRun.put(run, Optional.empty());
        if (readsAhead) {
          segments.prefetchIndex(segment, LookupPriority.READER);
        }
        loadSlice(run, segment, (int) (loadedShare * run.sizeBytes));
      }
      slicesByRun.getOrDefault(run, Optional.empty()).ifPresent(slice -> slices.add(0, slice));
    }
    return slices.size() == runs.size() ? slices : null;
  }

  private void loadSlice(Run run, Segment segment, int targetBytes) {
    segments.readIndexUnlessRetired(segment, index -> loadBlocks(run, segment, index, targetBytes));
    context.requestStep();
  }

  private void loadBlocks(Run run, Segment segment, SegmentIndex index, int targetBytes) {
    int firstBlock = Math.max(0, index.findFloorBlock(fromHash));
    int endBlock = firstBlock + 1;
    int targetOffset = index.getBlockOffset(endBlock) + targetBytes;
    while (endBlock < index.getBlockCount() && index.getBlockOffset(endBlock) < targetOffset) {
      endBlock++;
    }
    long endHash =
        endBlock < index.getBlockCount() ? index.getFirstHash(endBlock) : findEndHash(run, segment);
    SegmentRange<byte[]> range = SegmentRange.ofBlocks(index, firstBlock, endBlock);
    byte[] data = segment.getData();
    if (data != null) {
      slicesByRun.replace(
          run, Optional.of(new Slice(data, range.offset(), range.length(), endHash)));
    } else {
      segments.readRange(
          segment,
          range,
          bytes ->
              slicesByRun.replace(run, Optional.of(new Slice(bytes, 0, range.length(), endHash))));
    }
  }

  private static long findEndHash(Run run, Segment segment) {
    int next = run.segments.indexOf(segment) + 1;
    return next < run.segments.size() ? run.segments.get(next).descriptor.firstHash() : RowPage.END;
  }
}

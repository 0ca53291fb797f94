package dev.braid.state.store;

import dev.braid.state.Horizon;
import dev.braid.state.RowTime;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.RowMerger;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the runs of which half has expired, so that rewriting them costs no more than it frees. A
 * run is in the order of its hashes, so its first entries are a uniform sample of its times.
 */
final class ExpiredRuns {
  private static final int SAMPLE_SIZE = 255;
  private static final int MAX_INPUT_COUNT = 8;

  private final StoreContext context;
  private final SegmentReader segments;
  private boolean isSampling;

  ExpiredRuns(StoreContext context, SegmentReader segments) {
    this.context = context;
    this.segments = segments;
  }

  /** Returns the {@code runs} to rewrite, or none. It starts to sample a run that is new. */
  List<Run> chooseInputs(List<Run> runs, Horizon horizon) {
    for (Run run : runs) {
      if (!run.isCompactable) {
        continue;
      }
      if (run.medianTime == Horizon.NO_TIME) {
        maybeSampleRun(run, horizon);
      } else if (run.medianTime <= horizon.time()) {
        List<Run> inputs = horizon.rowTime() == null ? List.of(run) : selectOldestRuns(runs, run);
        if (inputs.stream().allMatch(input -> input.isCompactable)) {
          return inputs;
        }
      }
    }
    return List.of();
  }

  /** Only a compaction with the oldest run knows whole rows, which a {@link RowTime} needs. */
  private static List<Run> selectOldestRuns(List<Run> runs, Run newest) {
    return runs.subList(Math.max(runs.indexOf(newest), runs.size() - MAX_INPUT_COUNT), runs.size());
  }

  /** Claims the run while it reads, as a compaction does. */
  private void maybeSampleRun(Run run, Horizon horizon) {
    if (isSampling) {
      return;
    }
    isSampling = true;
    run.isCompactable = false;
    Segment segment = run.segments.get(0);
    segments.readData(
        segment,
        data -> {
          run.medianTime =
              computeMedianTime(new EntryCursor(data, 0, segment.descriptor.dataBytes()), horizon);
          run.isCompactable = true;
          isSampling = false;
          context.requestStep();
        });
  }

  private long computeMedianTime(EntryCursor entries, Horizon horizon) {
    RowMerger layout = context.specification.merger();
    RowTime rowTime = horizon.rowTime();
    long[] words = new long[layout.getWidth()];
    byte[][] blobs = Blobs.createBlobs(layout.getBlobCount());
    long[] times = new long[SAMPLE_SIZE];
    int count = 0;
    while (count < times.length && entries.advanceEntry()) {
      if (rowTime == null) {
        times[count++] =
            horizon
                .keyTime()
                .getTime(entries.getArray(), entries.getKeyOffset(), entries.getKeyLength());
      } else {
        entries.readValue(layout, words, blobs);
        times[count++] = rowTime.getTime(words, 0);
      }
    }
    Arrays.sort(times, 0, count);
    return times[(count - 1) / 2];
  }
}

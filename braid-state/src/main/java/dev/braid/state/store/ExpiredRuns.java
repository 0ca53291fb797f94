package dev.braid.state.store;

import dev.braid.state.Horizon;
import dev.braid.state.KeyTime;
import dev.braid.state.format.EntryCursor;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the runs of which half has expired, so that rewriting them costs no more than it frees. A
 * run is in the order of its hashes, so its first entries are a uniform sample of its times.
 */
final class ExpiredRuns {
  private static final int SAMPLE_SIZE = 255;

  private final StoreContext context;
  private final SegmentReader segments;
  private boolean isSampling;

  ExpiredRuns(StoreContext context, SegmentReader segments) {
    this.context = context;
    this.segments = segments;
  }

  /** Returns one of {@code runs} to rewrite, or none. It starts to sample a run that is new. */
  List<Run> chooseInputs(List<Run> runs, Horizon horizon) {
    for (Run run : runs) {
      if (!run.isCompactable) {
        continue;
      }
      if (run.medianTime == Horizon.NO_TIME) {
        maybeSampleRun(run, horizon.keyTime());
      } else if (run.medianTime <= horizon.time()) {
        return List.of(run);
      }
    }
    return List.of();
  }

  /** Claims the run while it reads, as a compaction does. */
  private void maybeSampleRun(Run run, KeyTime keyTime) {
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
              computeMedianTime(new EntryCursor(data, 0, segment.descriptor.dataBytes()), keyTime);
          run.isCompactable = true;
          isSampling = false;
          context.requestStep();
        });
  }

  private static long computeMedianTime(EntryCursor entries, KeyTime keyTime) {
    long[] times = new long[SAMPLE_SIZE];
    int count = 0;
    while (count < times.length && entries.advanceEntry()) {
      times[count++] =
          keyTime.getTime(entries.getArray(), entries.getKeyOffset(), entries.getKeyLength());
    }
    Arrays.sort(times, 0, count);
    return times[(count - 1) / 2];
  }
}

package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the object store's copies of the current runs, one segment at a time. Both retained
 * checkpoints share most runs, and reads use the disk cache, so only a restore would otherwise find
 * a corrupt one. Such a run is written again while the cache still has it.
 */
final class RunScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunScrubber.class);
  private static final long PASS_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long FIRST_PASS_DELAY_NANOS = TimeUnit.MINUTES.toNanos(2);
  private static final long SEGMENT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A pass reads all state, so a job of 40,000 tasks spreads its first over a whole interval. */
  private static final int SPREADS_PER_PASS = 3;

  private record Entry(Run run, Segment segment) {}

  private final StoreContext context;
  private final RunSet runSet;
  private final Compactor compactor;
  private final long epochHash;

  /** The segments that the current pass has yet to verify. */
  private final ArrayDeque<Entry> queue = new ArrayDeque<>(0);

  private long nextPassNanos;
  private long nextSegmentNanos;

  RunScrubber(StoreContext context, RunSet runSet, Compactor compactor) {
    this.context = context;
    this.runSet = runSet;
    this.compactor = compactor;
    // The hash spreads the first passes of tasks that start together.
    this.epochHash =
        HashCommon.murmurHash3(
            ((long) context.specification.prefix().hashCode() << Integer.SIZE)
                + context.specification.epoch());
    this.nextPassNanos =
        context.getNanos()
            + FIRST_PASS_DELAY_NANOS
            - Math.floorMod(epochHash, FIRST_PASS_DELAY_NANOS / 2)
            + context.hashDelayNanos(
                "scrub",
                Math.min(PASS_INTERVAL_NANOS, SPREADS_PER_PASS * context.getSpreadNanos()));
    this.nextSegmentNanos = nextPassNanos;
  }

  /** Starts a verification if one is due, and returns the time of the next call. */
  long verifyNextSegment(long nowNanos) {
    if (nowNanos < nextSegmentNanos) {
      return nextSegmentNanos;
    }
    if (queue.isEmpty() && nowNanos >= nextPassNanos) {
      nextPassNanos = nowNanos + PASS_INTERVAL_NANOS;
      for (Run run : runSet.getRuns()) {
        run.segments.forEach(segment -> queue.addFirst(new Entry(run, segment)));
      }
      // Epochs that are shorter than a pass must not all verify the same segments.
      for (int count = Math.floorMod(epochHash >> Integer.SIZE, Math.max(1, queue.size()));
          count > 0;
          count--) {
        queue.addLast(queue.removeFirst());
      }
    }
    queue.removeIf(entry -> !isStored(entry.segment()));
    Entry next = queue.poll();
    if (next == null) {
      nextSegmentNanos = nextPassNanos;
    } else {
      nextSegmentNanos = Clock.NEVER;
      SegmentVerifier.verifySegment(
          context, next.segment().descriptor, isIntact -> handleResult(next, isIntact));
    }
    return nextSegmentNanos;
  }

  private static boolean isStored(Segment segment) {
    return !segment.isRetired && !segment.isUploadPending && !segment.isCheckpointPending;
  }

  private void handleResult(Entry entry, boolean isIntact) {
    nextSegmentNanos = context.getNanos() + SEGMENT_INTERVAL_NANOS;
    if (!isIntact && !entry.segment().isRetired) {
      LOGGER.warn(
          "object {} is corrupt or missing, so its run is written again from the disk cache",
          context.getStoredName(entry.segment().descriptor.getObject()));
      compactor.rewriteRun(entry.run());
    }
  }
}

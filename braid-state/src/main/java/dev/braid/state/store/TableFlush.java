package dev.braid.state.store;

import dev.braid.state.format.EncodedSegment;
import dev.braid.state.format.RowBatch;
import dev.braid.state.format.SegmentDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Turns the rows that are changed at its creation into the newest run. They are captured on the
 * event loop and encoded in the background. A table has one flush at a time.
 */
final class TableFlush {
  private final StoreContext context;
  private final MemoryTable table;
  private final RunSet runSet;
  private final Function<EncodedSegment, SegmentDescriptor> lastSegmentLocator;
  private final Consumer<Run> onInstalled;
  private final RowBatch snapshot;
  private final long snapshotBytes;

  /**
   * Begins the snapshot.
   *
   * @param lastSegmentLocator chooses the object of the run's last segment
   * @param onInstalled gets the run, with its segments' content in memory. If no row had changed,
   *     the run has no segment and is not installed.
   */
  TableFlush(
      StoreContext context,
      MemoryTable table,
      RunSet runSet,
      Function<EncodedSegment, SegmentDescriptor> lastSegmentLocator,
      Consumer<Run> onInstalled) {
    this.context = context;
    this.table = table;
    this.runSet = runSet;
    this.lastSegmentLocator = lastSegmentLocator;
    this.onInstalled = onInstalled;
    long extraBytes = table.getDirtyExtraBytes();
    this.snapshot = table.beginSnapshot();
    this.snapshotBytes = snapshot.getMemoryBytes() + extraBytes;
    context.memory.addBufferBytes(snapshotBytes);
  }

  /**
   * Captures some more rows, and returns whether the next step has to capture more. After it has
   * returned false, the caller must drop this object, which holds the snapshot.
   */
  boolean captureRows() {
    if (!table.captureRows()) {
      return true;
    }
    StoreSettings settings = context.settings;
    context.runInBackground(
        () -> snapshot.encodeRun(settings.segmentBytes(), settings.blockBytes()), this::installRun);
    return false;
  }

  private void installRun(List<EncodedSegment> encodedSegments) {
    List<Segment> segments = new ArrayList<>();
    for (EncodedSegment encoded : encodedSegments) {
      SegmentDescriptor descriptor =
          segments.size() == encodedSegments.size() - 1
              ? lastSegmentLocator.apply(encoded)
              : runSet.allocateObject(encoded);
      Segment segment = new Segment(descriptor, context);
      segment.setContent(encoded.content());
      segments.add(segment);
    }
    long nowNanos = context.getNanos();
    Run run = new Run(segments, nowNanos, nowNanos);
    if (!segments.isEmpty()) {
      runSet.addNewestRun(run);
    }
    table.endSnapshot();
    context.memory.addBufferBytes(-snapshotBytes);
    onInstalled.accept(run);
  }
}

package dev.braid.state.store;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.KeyScan;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.table.Blobs;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of the entries whose words match a filter, a segment at a time. It claims the run
 * that it reads, as a compaction does. The others may be compacted meanwhile, and pass the scan on
 * to the result.
 */
final class RunScan implements KeyScan {
  private final StoreContext context;
  private final RunSet runSet;
  private final SegmentReader segments;
  private final Predicate<long[]> filter;
  private ByteReader keys = new ByteReader(new byte[0]);
  private @Nullable Run claimedRun;
  private int nextSegmentIndex;
  private boolean isReading;
  private boolean isClosed;

  RunScan(
      StoreContext context,
      RunSet runSet,
      SegmentReader segments,
      Predicate<long[]> filter,
      long sinceNanos) {
    this.context = context;
    this.runSet = runSet;
    this.segments = segments;
    this.filter = filter;
    for (Run run : runSet.getRuns()) {
      if (run.newestChangeNanos >= sinceNanos) {
        run.pendingScans.add(this);
      }
    }
  }

  @Override
  public byte @Nullable [] pollKey() {
    if (keys.hasRemaining()) {
      return keys.readSizedBytes();
    }
    if (!isReading) {
      readNextSegment();
    }
    return null;
  }

  @Override
  public boolean isFinished() {
    return !keys.hasRemaining()
        && runSet.getRuns().stream().noneMatch(run -> run.pendingScans.contains(this));
  }

  @Override
  public void close() {
    isClosed = true;
    runSet.getRuns().forEach(run -> run.pendingScans.remove(this));
    if (!isReading) {
      releaseRun();
    }
  }

  private void readNextSegment() {
    if (claimedRun == null) {
      claimedRun =
          runSet.getRuns().stream()
              .filter(run -> run.isCompactable && run.pendingScans.contains(this))
              .findFirst()
              .orElse(null);
      nextSegmentIndex = 0;
    }
    Run run = claimedRun;
    if (run == null) {
      return;
    }
    run.isCompactable = false;
    isReading = true;
    Segment segment = run.segments.get(nextSegmentIndex++);
    int width = context.specification.merger().getWidth();
    segments.readData(
        segment,
        data ->
            context.runInBackground(
                () -> selectKeys(new EntryCursor(data, 0, segment.descriptor.dataBytes()), width),
                selected -> {
                  isReading = false;
                  keys = new ByteReader(selected);
                  if (isClosed || nextSegmentIndex == run.segments.size()) {
                    releaseRun();
                  }
                }));
    context.requestStep();
  }

  private byte[] selectKeys(EntryCursor entries, int width) {
    ByteWriter selected = new ByteWriter();
    long[] value = new long[width];
    byte[][] blobs = Blobs.createBlobs(context.specification.merger().getBlobCount());
    while (entries.advanceEntry()) {
      entries.readValue(context.specification.merger(), value, blobs);
      if (filter.test(value)) {
        selected.writeSizedBytes(
            entries.getArray(), entries.getKeyOffset(), entries.getKeyLength());
      }
    }
    return selected.toByteArray();
  }

  private void releaseRun() {
    if (claimedRun != null) {
      claimedRun.pendingScans.remove(this);
      claimedRun.isCompactable = true;
      claimedRun = null;
      context.requestStep();
    }
  }
}

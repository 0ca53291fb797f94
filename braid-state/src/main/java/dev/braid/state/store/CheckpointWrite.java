package dev.braid.state.store;

import dev.braid.state.CheckpointId;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.EncodedSegment;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.RowBatch;
import dev.braid.state.format.SegmentDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint on its way to the object store. The changed rows are captured on the event loop
 * and encoded in the background. Their run's last segment shares the checkpoint object, which is
 * stored after all others, so a checkpoint of up to one segment takes one PUT.
 */
final class CheckpointWrite {
  /** A resident table is stored whole in every checkpoint while it takes only a few blocks. */
  private static final int BLOCK_BYTES_PER_RESIDENT_ROW = 4;

  private final StoreContext context;
  private final MemoryTable table;
  private final ResidentRows resident;
  private final RunSet runSet;
  private final SegmentCache cache;
  private final byte[] metadata;
  private final Consumer<Manifest> onStored;
  private final List<Segment> segments = new ArrayList<>();
  private @Nullable Snapshot snapshot;
  private @Nullable Run run;
  private final long snapshotBytes;
  private int unfinishedCount;

  private record Snapshot(RowBatch lazyRows, ResidentRows.Snapshot resident) {}

  private record Encoded(
      List<EncodedSegment> segments, byte[] residentEntries, boolean isResidentBase) {}

  CheckpointWrite(
      StoreContext context,
      MemoryTable table,
      ResidentRows resident,
      RunSet runSet,
      SegmentCache cache,
      byte[] metadata,
      Consumer<Manifest> onStored) {
    this.context = context;
    this.table = table;
    this.resident = resident;
    this.runSet = runSet;
    this.cache = cache;
    this.metadata = metadata.clone();
    this.onStored = onStored;
    long extraBytes = table.getDirtyExtraBytes();
    RowBatch lazyRows = table.beginSnapshot();
    this.snapshot =
        new Snapshot(
            lazyRows,
            resident.takeSnapshot(context.settings.blockBytes() / BLOCK_BYTES_PER_RESIDENT_ROW));
    this.snapshotBytes = lazyRows.getMemoryBytes() + extraBytes;
    context.memory.addBufferBytes(snapshotBytes);
  }

  /** Captures some more rows, and returns whether the next step has to capture more. */
  boolean captureRows() {
    Snapshot captured = snapshot;
    if (captured == null) {
      return false;
    }
    if (!table.captureRows()) {
      return true;
    }
    snapshot = null;
    StoreSettings settings = context.settings;
    context.runInBackground(
        () ->
            new Encoded(
                captured.lazyRows().encodeRun(settings.segmentBytes(), settings.blockBytes()),
                captured.resident().rows().encodeEntries(),
                captured.resident().isBase()),
        this::handleEncoded);
    return false;
  }

  private void handleEncoded(Encoded encoded) {
    CheckpointId id = runSet.getNextCheckpointId();
    CheckpointObject object = new CheckpointObject(id);
    installRun(object, encoded.segments());
    Manifest manifest =
        new Manifest(
            id,
            context.specification.merger().getWidth(),
            context.specification.residentWidth(),
            runSet.getRuns().stream().map(Run::listDescriptors).toList(),
            resident.listSections(object, encoded.residentEntries(), encoded.isResidentBase()),
            metadata);
    runSet.advanceCheckpointId();

    Runnable storeCheckpoint =
        () ->
            context.runInBackground(
                () -> object.encodeObject(manifest),
                content ->
                    context.putObject(
                        ObjectName.ofCheckpoint(id), content, () -> handleStored(manifest)));
    unfinishedCount = segments.size() - 1;
    if (unfinishedCount <= 0) {
      storeCheckpoint.run();
    }
    for (int index = 0; index < segments.size() - 1; index++) {
      context.putObject(
          segments.get(index).descriptor.getObject(),
          encoded.segments().get(index).content(),
          () -> {
            if (--unfinishedCount == 0) {
              storeCheckpoint.run();
            }
          });
    }
  }

  /** Makes the snapshot the newest run, which lookups read from memory until it is stored. */
  private void installRun(CheckpointObject object, List<EncodedSegment> encodedSegments) {
    for (EncodedSegment encoded : encodedSegments) {
      SegmentDescriptor descriptor =
          segments.size() == encodedSegments.size() - 1
              ? object.addSegment(encoded)
              : encoded.describeAt(runSet.allocateSegmentName(), 0);
      Segment segment = new Segment(descriptor, context);
      segment.setContent(encoded.content());
      segments.add(segment);
    }
    if (!segments.isEmpty()) {
      long nowNanos = context.getNanos();
      run = new Run(segments, nowNanos, nowNanos);
      runSet.addNewestRun(run);
    }
    table.endSnapshot();
    context.memory.addBufferBytes(-snapshotBytes);
  }

  private void handleStored(Manifest manifest) {
    unfinishedCount = segments.size();
    for (Segment segment : segments) {
      byte[] content = Objects.requireNonNull(segment.getData());
      cache.writeSegment(
          segment,
          content,
          () -> {
            segment.setData(null);
            Objects.requireNonNull(run).isCompactable = --unfinishedCount == 0;
          });
    }
    onStored.accept(manifest);
  }
}

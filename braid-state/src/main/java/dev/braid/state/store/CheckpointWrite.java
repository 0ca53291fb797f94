package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint on its way to the object store. The last segment of the changed rows' run shares
 * the checkpoint object, which is stored after all segments that it references, so a checkpoint of
 * up to one segment takes one PUT.
 *
 * <p>While the object store delays the checkpoint, rows that change later are <em>spilled</em>:
 * they become further runs on the local disk, which only the next checkpoint references.
 */
final class CheckpointWrite {
  /** A resident table is stored whole in every checkpoint while it takes only a few blocks. */
  private static final int BLOCK_BYTES_PER_RESIDENT_ROW = 4;

  /** The object store counts as stalled once a checkpoint has waited for it this long. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StoreContext context;
  private final MemoryTable table;
  private final ResidentRows resident;
  private final RunSet runSet;
  private final SegmentCache cache;
  private final SegmentUploader uploader;
  private final byte[] metadata;
  private final Consumer<Manifest> onStored;
  private final CheckpointId id;
  private final CheckpointObject object;
  private @Nullable TableFlush capturingFlush;
  private @Nullable Run run;
  private @Nullable EncodedResidentRows residentRows;
  private @Nullable Manifest storedManifest;

  private long stallNanos = Clock.NEVER;

  /** Whether a spill's rows are not yet on the disk or in the object store. */
  private boolean isSpilling;

  private boolean isLastSegmentCounted;

  private record EncodedResidentRows(byte[] entries, boolean isBase) {}

  CheckpointWrite(
      StoreContext context,
      MemoryTable table,
      ResidentRows resident,
      RunSet runSet,
      SegmentCache cache,
      SegmentUploader uploader,
      byte[] metadata,
      Consumer<Manifest> onStored) {
    this.context = context;
    this.table = table;
    this.resident = resident;
    this.runSet = runSet;
    this.cache = cache;
    this.uploader = uploader;
    this.metadata = metadata.clone();
    this.onStored = onStored;
    this.id = runSet.getNextCheckpointId();
    this.object = new CheckpointObject(id);
    this.capturingFlush =
        new TableFlush(context, table, runSet, object::addSegment, this::handleRun);
    ResidentRows.Snapshot snapshot =
        resident.takeSnapshot(context.settings.blockBytes() / BLOCK_BYTES_PER_RESIDENT_ROW);
    context.runInBackground(
        () -> new EncodedResidentRows(snapshot.rows().encodeEntries(), snapshot.isBase()),
        encoded -> {
          residentRows = encoded;
          maybeStoreManifest();
        });
  }

  /**
   * Does a bounded amount of work, and returns the time of the next call.
   *
   * @param isFlushNeeded whether changed rows take too much memory
   */
  long step(long nowNanos, boolean isFlushNeeded) {
    if (capturingFlush != null && capturingFlush.captureRows()) {
      return nowNanos;
    }
    capturingFlush = null;
    if (!isStalled(nowNanos)) {
      return stallNanos;
    }
    // Scans and compactions can read the last segment from memory, so they need not wait for it.
    countLastSegment();
    return isFlushNeeded && trySpillRows(() -> {}) ? nowNanos : Clock.NEVER;
  }

  /** See {@link dev.braid.state.TaskStore#trySpillRows}. */
  boolean trySpillRows(Runnable onSpilled) {
    if (isSpilling || !isStalled(context.getNanos())) {
      return false;
    }
    isSpilling = true;
    capturingFlush =
        new TableFlush(
            context,
            table,
            runSet,
            runSet::allocateObject,
            spilled -> {
              onSpilled.run();
              handleSpilledRun(spilled);
            });
    context.requestStep();
    return true;
  }

  boolean isStalled(long nowNanos) {
    return nowNanos >= stallNanos;
  }

  private void handleRun(Run installed) {
    run = installed;
    findLastSegment(installed).ifPresent(segment -> segment.isCheckpointPending = true);
    for (int index = 0; index < installed.segments.size() - 1; index++) {
      uploader.addSegment(installed.segments.get(index), installed::countWrittenSegment);
    }
    maybeStoreManifest();
  }

  private void maybeStoreManifest() {
    Run ownRun = run;
    if (ownRun == null || residentRows == null) {
      return;
    }
    List<Run> runs = runSet.getRuns();
    Manifest manifest =
        new Manifest(
            id,
            context.specification.merger().getWidth(),
            context.specification.residentWidth(),
            runs.stream().map(Run::listDescriptors).toList(),
            resident.listSections(object, residentRows.entries(), residentRows.isBase()),
            metadata,
            context.specification.stateName());
    runSet.advanceCheckpointId();
    stallNanos = context.getNanos() + STALL_NANOS;
    uploader.awaitRuns(
        runs,
        () ->
            context.runInBackground(
                () -> object.encodeObject(manifest),
                content ->
                    context.putObject(
                        ObjectName.ofCheckpoint(id),
                        content,
                        () -> handleStored(manifest, ownRun))));
  }

  private void handleStored(Manifest manifest, Run ownRun) {
    storedManifest = manifest;
    maybeReportStored();
    Segment segment = findLastSegment(ownRun).orElse(null);
    if (segment == null || segment.isRetired) {
      return;
    }
    segment.isCheckpointPending = false;
    cache.writeSegment(
        segment,
        Objects.requireNonNull(segment.getData()),
        () -> {
          segment.setData(null);
          countLastSegment();
        });
  }

  private static Optional<Segment> findLastSegment(Run ownRun) {
    return ownRun.segments.isEmpty()
        ? Optional.empty()
        : Optional.of(ownRun.segments.get(ownRun.segments.size() - 1));
  }

  private void countLastSegment() {
    if (!isLastSegmentCounted) {
      isLastSegmentCounted = true;
      Objects.requireNonNull(run).countWrittenSegment();
    }
  }

  private void handleSpilledRun(Run spilled) {
    isSpilling = !spilled.segments.isEmpty();
    for (Segment segment : spilled.segments) {
      uploader.addSegment(segment, () -> isSpilling = !spilled.countWrittenSegment());
    }
    maybeReportStored();
  }

  /** Waits for a spill's snapshot, because the task's next checkpoint has to open another. */
  private void maybeReportStored() {
    if (storedManifest != null && !table.hasOpenSnapshot()) {
      onStored.accept(storedManifest);
    }
  }
}

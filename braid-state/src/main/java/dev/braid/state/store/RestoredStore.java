package dev.braid.state.store;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.Clock;
import dev.braid.state.Horizon;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.table.RowMerger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parts of a store that exist once its checkpoint is loaded, and the order of their work. */
final class RestoredStore {
  /** Bounds the snapshot and the checkpoint's duration, however much memory is free. */
  private static final long MAX_DIRTY_BYTES = 128L << 20;

  /** Changed rows count as the cause of memory pressure from this fraction of a store's share. */
  private static final int DIRTY_SHARE_DIVISOR = 8;

  /** An idle store with a part of its share in use looks at the worker's memory this often. */
  private static final long PRESSURE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Above this number of runs, compactions have fallen behind. */
  private static final int MAX_RUN_COUNT_FOR_SPILLS = 32;

  private static final int MAX_RUN_COUNT_FOR_INPUT = 48;

  /** The store has an outage if a checkpoint waits for this long and no PUT completes. */
  private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  final LazyRows lazyRows;
  final ResidentRows resident;
  final BackupWriter backup;
  final InheritedRuns inheritedRuns;
  private final StoreContext context;
  private final MemoryTable table;
  private final RunSet runSet;
  private final SegmentCache cache;
  private final SegmentUploader uploader;
  private final SegmentReader segments;
  private final BlockReader blocks;
  private final BlobLoadLimit blobLimit;
  private final RowLoader loader;
  private final RowEvictor evictor;
  private final RowExpirer expirer;
  private final RunDownloader downloader;
  private final CacheRefiller refiller;
  private final ErasureSchedule erasures;
  private final Compactor compactor;
  private final RunScrubber scrubber;
  private final GarbageCollector collector;
  private @Nullable CheckpointWrite runningWrite;
  private long writeStartNanos;

  /** Until then, the uploads may still be those that an outage has delayed. */
  private long catchUpDeadlineNanos = Long.MIN_VALUE;

  private @Nullable Manifest unconfirmedManifest;

  /** Until the first checkpoint, a predecessor may own the objects (R6). */
  private boolean mayWrite;

  /** Whether the evictor may find more rows to free. Input can add rows faster than it does. */
  private boolean isEvicting;

  /** The runs whose segments count toward the memory, and the number of those. */
  private List<Run> countedRuns = List.of();

  private long segmentCount;

  RestoredStore(StoreContext context, CheckpointLoader.Result loaded) {
    this.context = context;
    this.resident = loaded.resident();
    this.cache = new SegmentCache(context);
    this.uploader = new SegmentUploader(context, cache);
    this.segments = new SegmentReader(context, cache);
    CheckpointLoader.Checkpoint checkpoint = loaded.checkpoint();
    List<Run> runs = checkpoint == null ? List.of() : restoreRuns(context, checkpoint);
    long sequence = checkpoint == null ? 0 : checkpoint.manifest().id().sequence();
    RowMerger merger = context.specification.merger();
    this.runSet = new RunSet(context.specification.epoch(), sequence, runs);
    this.table = new MemoryTable(merger, context.memory, runs.isEmpty());
    this.blocks = new BlockReader(context, cache, segments, Run.sumBytes(runs));
    this.blobLimit = new BlobLoadLimit(table, context.memory, this::reportMemory);
    this.loader = new RowLoader(context, table, runSet, segments, blocks, blobLimit);
    this.lazyRows = new LazyRows(context, table, loader, blobLimit, runSet, segments, resident);
    this.evictor = new RowEvictor(table, context.memory, this::reportMemory);
    this.downloader = new RunDownloader(context, table, segments, blocks, runs);
    this.refiller = new CacheRefiller(context, cache, segments);
    this.erasures = new ErasureSchedule(context, runSet, cache);
    this.compactor = new Compactor(context, runSet, uploader, segments, blocks, erasures);
    this.scrubber = new RunScrubber(context, runSet, compactor);
    this.expirer = new RowExpirer(table);
    this.collector =
        new GarbageCollector(context, checkpoint == null ? null : checkpoint.manifest());
    this.backup = new BackupWriter(context, loaded, runSet, compactor, collector);
    this.inheritedRuns = new InheritedRuns(context.specification, runSet, compactor, backup);
    if (!runs.isEmpty()) {
      cache.probeSegments(runs.stream().flatMap(run -> run.segments.stream()).toList());
    }
  }

  long step(long nowNanos) {
    reportMemory();
    long deadline = Clock.NEVER;
    if (runningWrite != null) {
      trackOutage(nowNanos);
      boolean isDeferred = isSpillDeferred();
      deadline =
          Math.min(
              isDeferred ? uploader.getProgressDeadlineNanos() : Clock.NEVER,
              runningWrite.step(nowNanos, !isDeferred && isFlushNeeded()));
    }
    boolean hasMoreWork =
        uploader.advanceUploads(runningWrite != null && runningWrite.isStalled(nowNanos));
    hasMoreWork |= downloader.advanceDownload();
    hasMoreWork |= loader.resumeLookups(nowNanos);
    if (downloader.isPreloading()) {
      loader.discardRequests();
    } else {
      hasMoreWork |= loader.startRequestedLookups();
    }
    if (mayWrite) {
      deadline = Math.min(deadline, compactor.startCompactions(nowNanos));
      deadline = Math.min(deadline, scrubber.verifyNextSegment(nowNanos));
      deadline = Math.min(deadline, refiller.refillNextSegment(nowNanos));
      inheritedRuns.maybeRequestBackup();
    }
    deadline = Math.min(deadline, erasures.getDeadlineNanos(nowNanos));
    deadline = Math.min(deadline, backup.step(nowNanos));
    cache.submitReads();
    deadline = Math.min(deadline, segments.startFetches(nowNanos));
    deadline = Math.min(deadline, blocks.startFetches(nowNanos));
    collector.startDeletes();
    if (!downloader.isPreloading()) {
      deadline = Math.min(deadline, expirer.removeRows(nowNanos));
    }
    deadline = Math.min(deadline, freeMemory(nowNanos));
    if (!isFull()) {
      blobLimit.resetExcess();
    }
    return hasMoreWork ? nowNanos : deadline;
  }

  void writeCheckpoint(byte[] metadata, Runnable onStored) {
    if (runningWrite != null || unconfirmedManifest != null) {
      throw new IllegalStateException(
          "the previous checkpoint of " + context.specification.prefix() + " is not confirmed");
    }
    mayWrite = true;
    backup.handleCapture();
    Consumer<Manifest> handleStored =
        manifest -> {
          runningWrite = null;
          unconfirmedManifest = manifest;
          onStored.run();
        };
    writeStartNanos = context.getNanos();
    runningWrite =
        new CheckpointWrite(
            context, table, resident, runSet, cache, uploader, metadata, handleStored);
    context.requestStep();
  }

  boolean trySpillRows(Runnable onSpilled) {
    return runningWrite != null && !isSpillDeferred() && runningWrite.trySpillRows(onSpilled);
  }

  void confirmCheckpoint() {
    Manifest manifest = unconfirmedManifest;
    if (manifest == null) {
      throw new IllegalStateException(
          context.specification.prefix() + " has no stored checkpoint to confirm");
    }
    unconfirmedManifest = null;
    collector.handleConfirmation(manifest, compactor.collectLiveObjects(), downloader.isFinished());
    backup.handleConfirmation(manifest);
    context.requestStep();
  }

  void deleteSupersededCheckpoints(Runnable onDeleted) {
    collector.deleteSupersededCheckpoints(onDeleted);
  }

  void expireRows(Horizon horizon) {
    expirer.raiseHorizon(horizon);
    compactor.raiseHorizon(horizon);
    runSet.recordExpiry();
    context.requestStep();
  }

  long getStateBytes() {
    return Run.sumBytes(runSet.getRuns());
  }

  long getUncachedBytes() {
    return cache.streamUncachedSegments().mapToLong(each -> each.descriptor.getSizeBytes()).sum();
  }

  boolean hasExpiredObjects() {
    return runSet.hasExpiredObjects();
  }

  boolean isCheckpointNeeded() {
    // No run is rewritten before the first checkpoint.
    return isFlushNeeded()
        || backup.isCheckpointNeeded()
        || (context.specification.merger().canErase() && runSet.hasExpiredObjects())
        || (!mayWrite && (!inheritedRuns.isIndependent() || erasures.checkDue(context.getNanos())));
  }

  private boolean isFlushNeeded() {
    reportMemory();
    return table.getDirtyBytes() > MAX_DIRTY_BYTES
        || runSet.hasCorruptCheckpoint()
        || (context.memory.isUnderPressure() && hasManyDirtyRows());
  }

  /**
   * Only memory that a checkpoint, the evictor or a compaction frees can stop the input. Pinned
   * rows are released only after a catch-up, which itself needs input.
   */
  boolean isFull() {
    reportMemory();
    return hasCompactionBacklog()
        || (context.memory.isOverBudget()
            && (hasManyDirtyRows() || table.hasOpenSnapshot() || isEvicting));
  }

  /**
   * Input that outpaces the compactions has to wait for them, because each run adds to the memory
   * of scans and to the cost of lookups. Restored runs cannot be merged before their download, and
   * the runs of an outage do not show that input is too fast.
   */
  private boolean hasCompactionBacklog() {
    return runSet.getRuns().size() > MAX_RUN_COUNT_FOR_INPUT
        && downloader.isFinished()
        && context.getNanos() >= catchUpDeadlineNanos
        && compactor.isCatchingUp();
  }

  long estimateRowCapacity() {
    return context.memory.getShareBytes() / table.estimateRowBytes();
  }

  void close() {
    countSegments(List.of());
    downloader.close();
    refiller.close();
    compactor.close();
    uploader.close();
  }

  /**
   * Spills that outpace compactions and uploads would make each checkpoint longer than the last.
   * During an outage no PUT completes, so input never waits for the object store's return.
   */
  private boolean isSpillDeferred() {
    return runSet.getRuns().size() > MAX_RUN_COUNT_FOR_SPILLS
        && context.getNanos() >= catchUpDeadlineNanos
        && context.getNanos() < uploader.getProgressDeadlineNanos();
  }

  private void trackOutage(long nowNanos) {
    long outageNanos = nowNanos - Math.max(writeStartNanos, uploader.getProgressDeadlineNanos());
    if (outageNanos >= MIN_OUTAGE_NANOS) {
      catchUpDeadlineNanos = Math.max(catchUpDeadlineNanos, nowNanos + 2 * outageNanos);
    }
  }

  private boolean hasManyDirtyRows() {
    return table.getDirtyBytes() > context.memory.getShareBytes() / DIRTY_SHARE_DIVISOR;
  }

  private long freeMemory(long nowNanos) {
    MemoryAccount memory = context.memory;
    reportMemory();
    while (memory.isUnderPressure() && memory.hasExcessIndexBytes() && runSet.dropOldestIndex()) {
      reportMemory();
    }
    long deadline = evictor.evictRows(nowNanos);
    isEvicting = deadline <= nowNanos || table.hasOpenSnapshot();
    reportMemory();
    return memory.getUsedBytes() > memory.getShareBytes() / DIRTY_SHARE_DIVISOR
        ? Math.min(deadline, nowNanos + PRESSURE_POLL_NANOS)
        : deadline;
  }

  /** Changed rows count twice, because the next checkpoint copies them all at once. */
  private void reportMemory() {
    countSegments(runSet.getRuns());
    long metadataBytes =
        context.resources.getCountedMetadataBytes() > 0 ? segmentCount * Segment.METADATA_BYTES : 0;
    context.memory.setMetadataBytes(metadataBytes);
    context.memory.reportTableBytes(
        table.getMemoryBytes() + table.getDirtyBytes() + resident.getMemoryBytes());
  }

  private void countSegments(List<Run> runs) {
    if (!runs.equals(countedRuns)) {
      long addedCount = runs.stream().mapToLong(run -> run.segments.size()).sum() - segmentCount;
      countedRuns = runs;
      segmentCount += addedCount;
      context.resources.segmentCount.addAndGet(addedCount);
    }
  }

  /**
   * Keeps the checkpoint object's own segment until the download reaches it, unless the worker's
   * memory is full. It is then read again like any other.
   */
  static List<Run> restoreRuns(StoreContext context, CheckpointLoader.Checkpoint checkpoint) {
    MemoryPool pool = context.resources.memoryPool;
    boolean hasRoom = pool.getUsedBytes() <= pool.getLimitBytes();
    List<Run> runs = new ArrayList<>();
    for (List<SegmentDescriptor> descriptors : checkpoint.manifest().runs()) {
      List<Segment> runSegments = new ArrayList<>();
      for (SegmentDescriptor descriptor : descriptors) {
        Segment segment = new Segment(descriptor, context);
        if (hasRoom && checkpoint.containsSection(descriptor.index())) {
          segment.setContent(
              checkpoint.copyRange(descriptor.getOffset(), descriptor.getSizeBytes()));
        }
        runSegments.add(segment);
      }
      runs.add(new Run(runSegments, Run.UNKNOWN_NANOS, context.getNanos()));
    }
    return runs;
  }
}

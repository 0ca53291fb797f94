package dev.braid.state.store;

import dev.braid.base.memory.MemoryPool;
import dev.braid.state.format.SegmentDescriptor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the stores of one worker share. It is safe to use from all of the worker's threads. */
public final class StoreResources {
  private static final long MAX_RESTORE_BYTES_PER_SECOND = 1L << 30;
  private static final long MAX_RESTORE_REQUESTS_PER_SECOND = 2_000;
  private static final int MAX_CORRUPT_SEGMENTS = 1024;

  /** The heap's reserve covers this much metadata of segments. */
  private static final long RESERVED_METADATA_BYTES = 4 << 20;

  final StoreSettings settings;
  final DiskCache diskCache;
  final RateLimiter restoreBytes = new RateLimiter(MAX_RESTORE_BYTES_PER_SECOND);

  final RateLimiter lookupRequests = new RateLimiter(MAX_RESTORE_REQUESTS_PER_SECOND);

  final FetchWindow fetchWindow = new FetchWindow();

  /** For each rank, the stores whose {@link DownloadQueue} waits with a segment of that rank. */
  final AtomicIntegerArray waitingStoreCounts = new AtomicIntegerArray(DownloadQueue.RANK_COUNT);

  /** Segment downloads beyond the one that every restoring store may have. */
  final Permits extraDownloads = new Permits(16);

  /** Two pools, so that long compactions cannot hold up the short ones that bound the run count. */
  final Permits smallCompactions = new Permits(4);

  final Permits largeCompactions = new Permits(2);

  /** When a compaction of any store last took a step. */
  volatile long compactionProgressNanos = Long.MIN_VALUE / 2;

  /** See {@link LargeRestorePermit}. */
  final Permits largeRestores = new Permits(1);

  /** See {@link CacheRefiller}. */
  final Permits cacheRefills = new Permits(2);

  /** See {@link HedgedRequest}. A store that is slow for all tasks gets few further requests. */
  final Permits hedgedAttempts = new Permits(4);

  /** The retries of running tasks in large jobs. A slow server so holds few of the threads. */
  final Permits pacedRetries = new Permits(2);

  /** The children of a rescale each read all objects of their parent, mostly at the same time. */
  final BufferBudget checkpointLoads;

  final BufferBudget cachedSegmentReads;

  final MemoryPool memoryPool;
  final AtomicLong pendingRestoreBytes = new AtomicLong();
  final WriteLatency writeLatency = new WriteLatency();
  final AtomicLong segmentCount = new AtomicLong();

  private final AtomicReference<List<CorruptSegment>> corruptSegments =
      new AtomicReference<>(List.of());

  private final AtomicBoolean isPreloadEnabled = new AtomicBoolean(true);

  private volatile @Nullable DownloadPacer downloadPacer;

  private record CorruptSegment(String prefix, SegmentDescriptor segment) {}

  public StoreResources(StoreSettings settings, DiskCache diskCache) {
    this(settings, new MemoryPool(settings.memoryBudgetBytes()), diskCache);
  }

  /** The stores' rows, indexes and buffers count toward {@code memoryPool}. */
  public StoreResources(StoreSettings settings, MemoryPool memoryPool, DiskCache diskCache) {
    this.settings = settings;
    this.memoryPool = memoryPool;
    this.diskCache = diskCache;
    this.checkpointLoads = new BufferBudget(settings);
    this.cachedSegmentReads = new BufferBudget(settings);
  }

  /**
   * Sets this worker's share of the object store for restores. Whatever the share, a worker uses at
   * most 1 GiB and 2,000 requests a second, which leaves room on its own link.
   *
   * @param bytesPerSecond limits the download of runs
   * @param requestsPerSecond limits ranged GETs for single keys
   */
  public void setRestoreBudget(long bytesPerSecond, long requestsPerSecond) {
    StoreSettings.checkMinimum("bytesPerSecond", bytesPerSecond, 1);
    StoreSettings.checkMinimum("requestsPerSecond", requestsPerSecond, 1);
    restoreBytes.setRate(Math.min(bytesPerSecond, MAX_RESTORE_BYTES_PER_SECOND));
    lookupRequests.setRate(Math.min(requestsPerSecond, MAX_RESTORE_REQUESTS_PER_SECOND));
  }

  /** Without a pacer, only the window and the restore budget limit bulk downloads. */
  public void setDownloadPacer(DownloadPacer pacer) {
    downloadPacer = pacer;
  }

  @Nullable DownloadPacer getDownloadPacer() {
    return downloadPacer;
  }

  /** Without preloading, a restore needs lookups even if its state fits in memory. */
  public void setPreloadEnabled(boolean isEnabled) {
    isPreloadEnabled.set(isEnabled);
  }

  boolean isPreloadEnabled() {
    return isPreloadEnabled.get();
  }

  /** Returns the bytes that this worker's restores have not downloaded yet. */
  public long getPendingRestoreBytes() {
    return pendingRestoreBytes.get();
  }

  /** Returns whether the worker's downloads end about as soon as the two GETs of a lookup would. */
  boolean isDownloadShort() {
    return getPendingRestoreBytes() <= 2L * settings.segmentBytes();
  }

  /** Returns the memory that the open stores reported in their last steps. */
  public long getUsedMemoryBytes() {
    return memoryPool.getUsedBytes();
  }

  /** Returns the size of all stores' segment metadata, or 0 while the heap's reserve covers it. */
  long getCountedMetadataBytes() {
    long metadataBytes = segmentCount.get() * Segment.METADATA_BYTES;
    return metadataBytes > RESERVED_METADATA_BYTES ? metadataBytes : 0;
  }

  /**
   * Makes later epochs on this worker verify {@code segment} before they restore a reference to it.
   */
  void recordCorruptSegment(String prefix, SegmentDescriptor segment) {
    corruptSegments.updateAndGet(
        known ->
            Stream.concat(Stream.of(new CorruptSegment(prefix, segment)), known.stream())
                .limit(MAX_CORRUPT_SEGMENTS)
                .toList());
  }

  void recordIntactSegment(String prefix, SegmentDescriptor segment) {
    CorruptSegment intact = new CorruptSegment(prefix, segment);
    corruptSegments.updateAndGet(
        known -> known.stream().filter(corrupt -> !corrupt.equals(intact)).toList());
  }

  boolean wasFoundCorrupt(String prefix, SegmentDescriptor segment) {
    return Objects.requireNonNull(corruptSegments.get())
        .contains(new CorruptSegment(prefix, segment));
  }
}

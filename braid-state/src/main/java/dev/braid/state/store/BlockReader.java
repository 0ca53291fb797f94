package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.SegmentIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads single blocks for lookups. Lookups of one block share a read. A read that misses the disk
 * cache becomes a ranged GET within the worker's request budget, in order of priority.
 */
final class BlockReader {
  private static final int MAX_QUEUE_POLLS_PER_STEP = 4096;

  private final StoreContext context;
  private final SegmentCache cache;
  private final SegmentReader segments;
  private final Map<Segment, Int2ObjectMap<BlockRead>> pendingReads = new HashMap<>();

  /** The latest change goes first, since the previous epoch may have published the earliest. */
  private final FetchQueue<BlockRead> queue =
      new FetchQueue<>(Comparator.comparingLong(read -> -read.changeMillis));

  private final long restoredRunBytes;

  private long duplicateBytes;
  private int runningFetchCount;

  /** A read of one block, and the lookups that wait for it. */
  static final class BlockRead {
    private final Segment segment;
    private final int block;
    private final SegmentRange<byte[]> range;
    private final List<Lookup> lookups = new ArrayList<>(1);
    private LookupPriority priority = LookupPriority.BACKGROUND;
    private SegmentCache.@Nullable Read<byte[]> cacheRead;
    private boolean isAwaitingFetch;

    /** The {@link Lookup#changeMillis} of the lookup that has set the priority. */
    private long changeMillis;

    private BlockRead(Segment segment, int block, SegmentRange<byte[]> range) {
      this.segment = segment;
      this.block = block;
      this.range = range;
    }

    private void deliverBlock(byte[] bytes, int offset) {
      isAwaitingFetch = false;
      lookups.forEach(lookup -> lookup.handleBlock(new EntryCursor(bytes, offset, range.length())));
      lookups.clear();
    }
  }

  BlockReader(
      StoreContext context, SegmentCache cache, SegmentReader segments, long restoredRunBytes) {
    this.context = context;
    this.cache = cache;
    this.segments = segments;
    this.restoredRunBytes = restoredRunBytes;
  }

  /** Reads a block of a segment whose data is not in memory. */
  BlockRead readBlock(Segment segment, SegmentIndex index, int block, Lookup lookup) {
    Int2ObjectMap<BlockRead> reads =
        pendingReads.computeIfAbsent(segment, absent -> new Int2ObjectOpenHashMap<>());
    BlockRead read = reads.get(block);
    if (read == null) {
      BlockRead created = new BlockRead(segment, block, SegmentRange.ofBlock(index, block));
      reads.put(block, created);
      created.lookups.add(lookup);
      created.priority = lookup.priority;
      created.changeMillis = lookup.changeMillis;
      created.cacheRead =
          cache.readRange(
              segment,
              created.range,
              created.priority,
              bytes -> completeRead(created, bytes),
              () -> queueFetch(created));
      return created;
    }
    read.lookups.add(lookup);
    raisePriority(read, lookup);
    return read;
  }

  void raisePriority(BlockRead read, Lookup lookup) {
    if (lookup.priority.isAbove(read.priority)) {
      if (lookup.priority == LookupPriority.UNPUBLISHED) {
        read.changeMillis = lookup.changeMillis;
      }
      read.priority = lookup.priority;
      cache.raisePriority(read.cacheRead, lookup.priority);
      if (read.isAwaitingFetch) {
        queueFetch(read);
      }
    }
  }

  /** Completes all reads of a segment from its downloaded data. */
  void handleDownload(Segment segment, byte[] data) {
    takeReads(segment).forEach(read -> read.deliverBlock(data, read.range.offset()));
  }

  void handleRetirement(Segment segment) {
    for (BlockRead read : takeReads(segment)) {
      read.lookups.forEach(Lookup::handleRetirement);
      read.lookups.clear();
    }
  }

  /** Starts the GETs that the budgets allow, and returns the time of the next call. */
  long startFetches(long nowNanos) {
    for (int polls = 0; polls < MAX_QUEUE_POLLS_PER_STEP; polls++) {
      if (!queue.canStartFetch(runningFetchCount)) {
        return Clock.NEVER;
      }
      BlockRead read = queue.getFirst();
      if (read.isAwaitingFetch && !isLeftToDownload(read)) {
        if (read.lookups.stream().allMatch(lookup -> lookup.isFinished)) {
          removeRead(read);
        } else if (context.slots.canStartLookup(read.segment, read.priority, nowNanos)
            && context.resources.lookupRequests.tryAcquireUnits(
                nowNanos, 1, read.priority.burstNanos)) {
          startFetch(read);
        } else {
          return nowNanos + FetchSlots.POLL_NANOS;
        }
      }
      queue.removeFirst();
    }
    return nowNanos;
  }

  private boolean isLeftToDownload(BlockRead read) {
    long limit = restoredRunBytes * read.priority.maxDuplicatePercent / 100;
    return read.segment.isLeftToDownload(read.priority)
        || (read.segment.isDownloadPending && duplicateBytes + read.range.length() > limit);
  }

  private void queueFetch(BlockRead read) {
    if (!read.lookups.isEmpty()) {
      read.isAwaitingFetch = true;
      queue.addFetch(read.priority, read);
    }
  }

  private void startFetch(BlockRead read) {
    read.isAwaitingFetch = false;
    duplicateBytes += read.segment.isDownloadPending ? read.range.length() : 0;
    runningFetchCount++;
    Runnable releaseSlot = context.slots.acquireLookupSlot(read.segment, read.priority);
    segments.fetchRange(
        read.segment,
        read.range,
        bytes -> completeRead(read, bytes),
        () -> {
          runningFetchCount--;
          releaseSlot.run();
        });
  }

  private void completeRead(BlockRead read, byte[] bytes) {
    removeRead(read);
    read.deliverBlock(bytes, 0);
  }

  private void removeRead(BlockRead read) {
    read.isAwaitingFetch = false;
    Int2ObjectMap<BlockRead> reads = pendingReads.get(read.segment);
    if (reads != null && reads.remove(read.block, read) && reads.isEmpty()) {
      pendingReads.remove(read.segment);
    }
  }

  private Collection<BlockRead> takeReads(Segment segment) {
    Int2ObjectMap<BlockRead> reads = pendingReads.remove(segment);
    return reads == null ? List.of() : reads.values();
  }
}

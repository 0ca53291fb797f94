package dev.braid.state.store;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.SegmentIndex;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Completes rows with their stored values, without blocking the event loop. */
final class RowLoader {
  private static final int RESUMED_LOOKUPS_PER_STEP = 1024;

  /** Bounds how long one poll of many rows keeps the event loop from its readers. */
  private static final int MAX_SEARCHES_PER_STEP = 8192;

  /**
   * Times {@link LookupPriority#lookupLimitFactor}, a store has one lookup for this many bytes of
   * its share. Lookups then take at most a sixth of it, and eviction leaves a quarter free.
   */
  private static final int SHARE_BYTES_PER_LOOKUP = 16_384;

  /** The fractions of the store's share for wide rows that are being loaded. */
  private static final int READER_SHARE_DIVISOR = 4;

  private static final int PINNED_SHARE_DIVISOR = 8;

  private static final int MIN_LOOKUP_LIMIT = 64;
  private static final int MAX_SPECULATIVE_INDEX_READS = 16;

  /** A loaded row is safe from eviction until it is polled, for one to two of these periods. */
  private static final long AWAIT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final StoreContext context;
  private final MemoryTable table;
  private final RunSet runSet;
  private final SegmentReader segments;
  private final BlockReader blocks;
  private final WideRowLoads readerLoads;
  private final WideRowLoads pinnedLoads;
  private final BlobLoadLimit blobLimit;
  private final FetchQueue<Lookup> resumableLookups = new FetchQueue<>();
  private final ArrayDeque<Lookup> lookupsAfterSnapshot = new ArrayDeque<>(0);
  private final Consumer<Lookup> onResumable = this::queueResumable;
  private final ByteWriter keyBuffer = new ByteWriter(0);
  private final FilterSearch filters = new FilterSearch();
  private final long[] entryValue;
  private final byte[][] entryBlobs;
  private final IntArrayList requestedRows = new IntArrayList(0);

  /** The same rows. Deltas can request a row again faster than steps start the lookups. */
  private final BitSet requestedRowSet = new BitSet(0);

  private IntArrayList awaitedRows = new IntArrayList();
  private int searchCount;

  RowLoader(
      StoreContext context,
      MemoryTable table,
      RunSet runSet,
      SegmentReader segments,
      BlockReader blocks,
      BlobLoadLimit blobLimit) {
    this.context = context;
    this.table = table;
    this.runSet = runSet;
    this.segments = segments;
    this.blocks = blocks;
    this.readerLoads = new WideRowLoads(context, table, READER_SHARE_DIVISOR);
    this.pinnedLoads = new WideRowLoads(context, table, PINNED_SHARE_DIVISOR);
    this.blobLimit = blobLimit;
    this.entryValue = new long[context.specification.merger().getWidth()];
    this.entryBlobs = Blobs.createBlobs(context.specification.merger().getBlobCount());
  }

  /**
   * Starts to load a row that is not whole. If filters and memory suffice, it is whole on return.
   */
  void loadRow(int row, LookupPriority priority) {
    loadRow(row, priority, 0);
  }

  private void loadRow(int row, LookupPriority priority, long changeMillis) {
    if (table.hasFlag(row, RowFlags.LOADING)) {
      if (priority != LookupPriority.BACKGROUND) {
        raisePriority(Objects.requireNonNull(table.getLookup(row)), priority, changeMillis);
      }
    } else if (priority != LookupPriority.READER && ++searchCount > MAX_SEARCHES_PER_STEP) {
      // The row was requested when it was pinned, or a later poll starts its lookup.
      context.requestStep();
    } else if (table.getLookupCount() < getLookupLimit(priority)
        || !table.hasFlag(row, RowFlags.STORED_DELTA | RowFlags.MAY_BE_STORED)) {
      startSearch(row, priority, changeMillis);
    }
  }

  /** See {@link dev.braid.state.LazyTable#loadUnpublishedRow}. */
  void loadUnpublishedRow(int row, long changeMillis) {
    if (context.getPendingBytes() > 0
        && table.hasFlag(row, RowFlags.PINS)
        && !table.hasFlag(row, RowFlags.REPEATED)
        && !table.isWhole(table.rows.getFlags(row))
        && context.slots.tryAdmitUnpublishedRow(context.getNanos())) {
      loadRow(row, LookupPriority.UNPUBLISHED, changeMillis);
    }
  }

  /** Returns the priority of a row that no reader waits for. */
  LookupPriority getPriority(int row) {
    return table.hasFlag(row, RowFlags.REPEATED)
        ? LookupPriority.ACTIVE
        : LookupPriority.BACKGROUND;
  }

  /**
   * Has a later step load the row if it is pinned, which means that it will be read. A recovering
   * task thus loads its replayed rows while it waits for its barrier.
   */
  void requestRow(int row) {
    if (table.hasFlag(row, RowFlags.PINS) && !requestedRowSet.get(row)) {
      requestedRowSet.set(row);
      requestedRows.add(row);
      context.requestStep();
    }
  }

  /** Starts some of the requested lookups, the latest first. Returns whether more are left. */
  boolean startRequestedLookups() {
    for (int count = 0; count < RESUMED_LOOKUPS_PER_STEP && !requestedRows.isEmpty(); count++) {
      int row = requestedRows.popInt();
      requestedRowSet.clear(row);
      if (table.rows.containsRow(row)
          && table.hasFlag(row, RowFlags.PINS)
          && !table.isWhole(table.rows.getFlags(row))) {
        loadRow(row, getPriority(row));
      }
    }
    if (requestedRows.isEmpty()) {
      discardRequests();
    }
    return !requestedRows.isEmpty();
  }

  void discardRequests() {
    requestedRows.clear();
    requestedRowSet.clear();
    requestedRows.trim(RESUMED_LOOKUPS_PER_STEP);
  }

  /** Continues the lookups whose reads have completed. Returns whether more are left. */
  boolean resumeLookups(long nowNanos) {
    searchCount = 0;
    if (!table.hasOpenSnapshot()) {
      lookupsAfterSnapshot.forEach(onResumable);
      lookupsAfterSnapshot.clear();
    }
    for (int count = 0; count < RESUMED_LOOKUPS_PER_STEP && !resumableLookups.isEmpty(); count++) {
      Lookup lookup = resumableLookups.removeFirst();
      if (lookup.isFinished) {
        continue;
      }
      if (continueSearch(lookup)) {
        markAwaited(lookup.row, nowNanos);
      } else if (!lookup.isFinished) {
        prefetchIndexes(lookup);
      }
    }
    return !resumableLookups.isEmpty();
  }

  private void queueResumable(Lookup lookup) {
    resumableLookups.addFetch(lookup.priority, lookup);
  }

  /** A row whose key the filters in memory exclude needs no lookup, so no limit applies to it. */
  private void startSearch(int row, LookupPriority priority, long changeMillis) {
    keyBuffer.clear();
    table.rows.copyKey(row, keyBuffer);
    long hash = KeyHash.hashKey(keyBuffer.getArray(), 0, keyBuffer.size());
    List<Run> runs = runSet.getRuns();
    boolean hasStoredDelta = table.hasFlag(row, RowFlags.STORED_DELTA);
    int excludingCount = hasStoredDelta ? 0 : filters.countExcludingRuns(runs, hash);
    if (!hasStoredDelta && excludingCount == runs.size()) {
      Arrays.fill(entryValue, 0);
      Arrays.fill(entryBlobs, null);
      table.completeRow(row, entryValue, entryBlobs, false);
    } else if (table.getLookupCount() < getLookupLimit(priority)) {
      Lookup lookup =
          new Lookup(
              row, keyBuffer.toByteArray(), hash, context.specification.merger(), onResumable);
      lookup.priority = priority;
      lookup.changeMillis = changeMillis;
      if (!hasStoredDelta) {
        lookup.beginSearch(runs, excludingCount);
      }
      if (!continueSearch(lookup) && !lookup.isFinished) {
        table.addLookup(lookup);
        prefetchIndexes(lookup);
        context.requestStep();
      }
    } else if (runs.get(excludingCount).findSegment(hash).getIndex() != null) {
      table.rows.setFlags(row, table.rows.getFlags(row) | RowFlags.MAY_BE_STORED);
    }
  }

  private void raisePriority(Lookup lookup, LookupPriority priority, long changeMillis) {
    if (priority.isAbove(lookup.priority)) {
      lookup.priority = priority;
      lookup.changeMillis = changeMillis;
      if (lookup.awaitedRead != null) {
        blocks.raisePriority(lookup.awaitedRead, lookup);
      }
      prefetchIndexes(lookup);
      context.requestStep();
    }
  }

  /**
   * A reader would otherwise spend one round trip on each run's index. While it waits for a recent
   * run, which holds most keys that are asked for, it fetches few older runs'. An active key is
   * mostly in the next run, and a few hundred such keys would fetch every index of the store. An
   * unpublished key may be in any run, like a reader's.
   */
  private void prefetchIndexes(Lookup lookup) {
    // Only a restore's download has indexes that were never in memory.
    if (context.getPendingBytes() == 0
        || lookup.priority == LookupPriority.BACKGROUND
        || lookup.runs == null) {
      return;
    }
    int endIndex =
        lookup.priority == LookupPriority.ACTIVE ? lookup.runIndex + 1 : lookup.runs.size();
    boolean awaitsRecentRun = false;
    for (Run run : lookup.runs.subList(lookup.runIndex, endIndex)) {
      Segment segment = run.findSegment(lookup.hash);
      if (segment.isLeftToDownload(lookup.priority)
          || (awaitsRecentRun
              && !segment.isInRecentRun
              && segments.countIndexReads() >= MAX_SPECULATIVE_INDEX_READS)) {
        return;
      }
      awaitsRecentRun |= segment.isInRecentRun && segment.isDownloadPending;
      segments.prefetchIndex(segment, lookup.priority);
    }
  }

  /** Past the limit a caller's poll starts no lookup, and a later poll will. */
  private long getLookupLimit(LookupPriority priority) {
    return priority.lookupLimitFactor
        * Math.max(MIN_LOOKUP_LIMIT, context.memory.getShareBytes() / SHARE_BYTES_PER_LOOKUP);
  }

  /** Searches until the row is complete, and returns true, or until the lookup has to wait. */
  private boolean continueSearch(Lookup lookup) {
    if (lookup.runs == null) {
      if (table.hasOpenSnapshot() && table.hasFlag(lookup.row, RowFlags.STORED_DELTA)) {
        lookupsAfterSnapshot.add(lookup);
        return false;
      }
      lookup.beginSearch(runSet.getRuns(), 0);
    }
    List<Run> runs = Objects.requireNonNull(lookup.runs);
    for (; lookup.runIndex < runs.size(); lookup.advanceRun()) {
      if (lookup.block == null && !findBlock(lookup, runs.get(lookup.runIndex))) {
        return false;
      }
      EntryCursor entry = lookup.block;
      if (entry != null && isBlockedByMemory(lookup)) {
        table.endLookup(lookup);
        return false;
      }
      if (entry != null && entry.seekKey(lookup.key)) {
        entry.readValue(context.specification.merger(), entryValue, entryBlobs);
        context.specification.merger().merge(lookup.value, 0, entryValue, 0);
        context.specification.merger().mergeBlobs(lookup.blobs, entryBlobs, 0);
        if (!entry.isDelta()) {
          break;
        }
        lookup.hasFoundDelta = true;
      }
    }
    table.completeRow(lookup.row, lookup.value, lookup.blobs, lookup.hasFoundDelta);
    if (table.hasFlag(lookup.row, RowFlags.PINS)) {
      blobLimit.recordLoad(lookup.row);
    }
    return true;
  }

  private boolean isBlockedByMemory(Lookup lookup) {
    return blobLimit.isReached() && table.hasFlag(lookup.row, RowFlags.PINS);
  }

  /**
   * Sets the lookup's block unless the run lacks the key. Returns false if it has to wait or was
   * cancelled.
   */
  private boolean findBlock(Lookup lookup, Run run) {
    Segment segment = run.findSegment(lookup.hash);
    if (segment.isRetired) {
      lookup.handleRetirement();
      return false;
    }
    SegmentIndex index = lookup.index != null ? lookup.index : segment.getIndex();
    if (index == null) {
      segments.readIndex(segment, lookup);
      return false;
    }
    int block = index.findBlock(lookup.hash);
    if (block == SegmentIndex.NO_BLOCK) {
      return true;
    }
    byte[] data = segment.getData();
    if (data == null) {
      // After a refusal, the caller's next poll starts another lookup.
      WideRowLoads loads = lookup.priority == LookupPriority.READER ? readerLoads : pinnedLoads;
      if (!isBlockedByMemory(lookup)
          && loads.tryAdmitBlock(lookup.row, index.getBlockLength(block))) {
        lookup.awaitedRead = blocks.readBlock(segment, index, block, lookup);
      } else {
        table.endLookup(lookup);
      }
      return false;
    }
    lookup.block = new EntryCursor(data, index.getBlockOffset(block), index.getBlockLength(block));
    return true;
  }

  private void markAwaited(int row, long nowNanos) {
    if (awaitedRows.isEmpty()) {
      context.scheduleAction(nowNanos + AWAIT_PERIOD_NANOS, this::closeAwaitPeriod);
    }
    awaitedRows.add(row);
    table.rows.setFlags(row, table.rows.getFlags(row) | RowFlags.AWAITED);
  }

  private void closeAwaitPeriod() {
    IntArrayList expiringRows = awaitedRows;
    awaitedRows = new IntArrayList();
    context.scheduleAction(
        context.getNanos() + AWAIT_PERIOD_NANOS, () -> expiringRows.forEach(this::clearAwaited));
  }

  private void clearAwaited(int row) {
    if (table.rows.containsRow(row)) {
      table.rows.setFlags(row, table.rows.getFlags(row) & ~RowFlags.AWAITED);
    }
  }
}

package dev.braid.server.api;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.WindowMerger;
import dev.braid.core.read.WindowSubsets;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.HttpServer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Reads the merge of a {@link WindowRange} for each of several keys, on one event loop. It reads
 * one slice of the keys at a time, which bounds its memory and each event loop's uninterrupted
 * work.
 */
final class MergedRead {
  private static final int MAX_TOTAL_WINDOW_COUNT = 1_000_000;

  private static final int TARGET_SLICE_WINDOW_COUNT = 32_768;
  private static final int TARGET_SLICE_BYTES = 2 << 20;

  /** An estimate for the objects of a subset and of its result. */
  private static final int SUBSET_OVERHEAD_BYTES = 128;

  /** The assumed size of a blob before the first reply. It halves with each slice. */
  private static final int INITIAL_BLOB_BYTES = 64 << 10;

  /** A slice with an unavailable key waits for a short time also after the timeout. */
  private static final long MAX_OVERRUN_NANOS = TimeUnit.SECONDS.toNanos(1);

  interface SubsetReader {
    CompletableFuture<List<ReadResult>> readSubsets(List<byte[]> subsets, long timeoutNanos);
  }

  private final JobTopology job;
  private final int view;
  private final WindowRange range;
  private final RowLayout layout;
  private final List<byte[]> oldestKeys;
  private final int maxKeyBytes;
  private final Clock clock;
  private final List<ReadResult> results = new ArrayList<>();

  /** The owners without any result in a slice at the timeout. Later slices do not wait for them. */
  private final BitSet unavailableOwners = new BitSet();

  private long expectedValueBytes;
  private long resultBytes;

  /** {@code oldestKeys} has the key of the range's oldest window for each key to read. */
  MergedRead(JobTopology job, int view, WindowRange range, List<byte[]> oldestKeys, Clock clock) {
    if (range.plan().countWindowsPerEvent() > 1) {
      throw HttpException.ofBadRequest(
          "merge needs tumbling windows, but those of view " + range.view().name() + " overlap");
    }
    if ((long) oldestKeys.size() * range.windowCount() > MAX_TOTAL_WINDOW_COUNT) {
      throw HttpException.ofBadRequest(
          "last is %d, but the limit for %d keys is %d"
              .formatted(
                  range.windowCount(),
                  oldestKeys.size(),
                  MAX_TOTAL_WINDOW_COUNT / oldestKeys.size()));
    }
    int keyBytes = oldestKeys.stream().mapToInt(key -> key.length).max().orElse(0);
    range.checkKeyBytes(keyBytes);
    this.maxKeyBytes = keyBytes;
    this.job = job;
    this.view = view;
    this.range = range;
    this.layout = range.view().layout();
    this.oldestKeys = oldestKeys;
    this.clock = clock;
    this.expectedValueBytes =
        (long) Long.BYTES * layout.getWidth() + (long) INITIAL_BLOB_BYTES * layout.getBlobCount();
  }

  /** Returns the memory that a slice takes, besides that of large rows. */
  long estimateSliceBytes() {
    long keyCostBytes = range.windowCount() * (2L * SUBSET_OVERHEAD_BYTES + maxKeyBytes);
    return Math.min(oldestKeys.size() * keyCostBytes, TARGET_SLICE_BYTES + keyCostBytes);
  }

  /** Returns each key's merged row, whose blobs are results. It may be called once. */
  CompletableFuture<List<ReadResult>> readRows(
      SubsetReader reader, long timeoutNanos, Future<?> eviction) {
    WindowSubsets splitter =
        new WindowSubsets(job, view, range.getOldestStartMillis(), range.windowCount());
    return readSlices(reader, splitter, clock.getNanos() + timeoutNanos, eviction);
  }

  private CompletableFuture<List<ReadResult>> readSlices(
      SubsetReader reader, WindowSubsets splitter, long deadlineNanos, Future<?> eviction) {
    List<byte[]> subsets = new ArrayList<>();
    IntList endIndexes = collectSlice(splitter, subsets);
    if (subsets.isEmpty()) {
      return finishRead();
    }
    return reader
        .readSubsets(subsets, deadlineNanos - clock.getNanos())
        .thenCompose(
            subsetResults -> {
              try {
                mergeSlice(endIndexes, subsetResults);
              } catch (PermanentFailureException failure) {
                throw describeFailure(failure);
              }
              long overrunNanos = clock.getNanos() - deadlineNanos;
              boolean isIncomplete = subsetResults.stream().anyMatch(MergedRead::isUnavailable);
              if (isIncomplete && overrunNanos >= 0) {
                recordUnavailableOwners(subsets, subsetResults);
              }
              return (isIncomplete && (overrunNanos > MAX_OVERRUN_NANOS || eviction.isDone()))
                      || resultBytes > HttpServer.REQUEST_MEMORY_BYTES / 2
                  ? finishRead()
                  : readSlices(reader, splitter, deadlineNanos, eviction);
            });
  }

  /**
   * Adds the subsets of the next keys to {@code subsets}, and returns the end index of each key's.
   * A key with a window on an unavailable owner gets none.
   */
  private IntList collectSlice(WindowSubsets splitter, List<byte[]> subsets) {
    IntList endIndexes = new IntArrayList();
    long sliceBytes = 0;
    int windowCount = 0;
    while (results.size() + endIndexes.size() < oldestKeys.size()
        && windowCount < TARGET_SLICE_WINDOW_COUNT
        && sliceBytes < TARGET_SLICE_BYTES) {
      byte[] key = oldestKeys.get(results.size() + endIndexes.size());
      int startIndex = subsets.size();
      splitter.addSubsets(key, subsets);
      List<byte[]> addedSubsets = subsets.subList(startIndex, subsets.size());
      if (!unavailableOwners.isEmpty()
          && addedSubsets.stream().anyMatch(this::isOwnerUnavailable)) {
        addedSubsets.clear();
      } else {
        windowCount += range.windowCount();
      }
      sliceBytes += addedSubsets.size() * (SUBSET_OVERHEAD_BYTES + key.length + expectedValueBytes);
      endIndexes.add(subsets.size());
    }
    return endIndexes;
  }

  private void mergeSlice(IntList endIndexes, List<ReadResult> subsetResults) {
    expectedValueBytes /= 2;
    int index = 0;
    for (int position = 0; position < endIndexes.size(); position++) {
      WindowMerger merger = new WindowMerger(layout);
      if (index == endIndexes.getInt(position)) {
        merger.addResult(ReadResult.UNAVAILABLE);
      }
      for (; index < endIndexes.getInt(position); index++) {
        ReadResult result = subsetResults.get(index);
        expectedValueBytes = Math.max(expectedValueBytes, result.computeValueBytes());
        merger.addResult(result);
      }
      ReadResult merged = merger.buildResult();
      layout.computeResults(merged.blobs());
      resultBytes += merged.computeValueBytes();
      results.add(merged);
    }
  }

  private void recordUnavailableOwners(List<byte[]> subsets, List<ReadResult> subsetResults) {
    BitSet owners = new BitSet();
    subsets.forEach(subset -> owners.set(WindowSubsets.readOwnerIndex(subset)));
    for (int index = 0; index < subsets.size(); index++) {
      if (!isUnavailable(subsetResults.get(index))) {
        owners.clear(WindowSubsets.readOwnerIndex(subsets.get(index)));
      }
    }
    unavailableOwners.or(owners);
  }

  private boolean isOwnerUnavailable(byte[] subset) {
    return unavailableOwners.get(WindowSubsets.readOwnerIndex(subset));
  }

  private CompletableFuture<List<ReadResult>> finishRead() {
    while (results.size() < oldestKeys.size()) {
      results.add(ReadResult.UNAVAILABLE);
    }
    return CompletableFuture.completedFuture(results);
  }

  /** A user-defined function has thrown, or this worker cannot load it yet. */
  private static HttpException describeFailure(PermanentFailureException failure) {
    String message = "the windows cannot be merged: " + failure.getMessage();
    return failure.getDiagnosis().kind() == Diagnosis.Kind.FUNCTION_FAILED
        ? HttpException.ofBadRequest(message)
        : HttpException.ofUnavailable(message);
  }

  private static boolean isUnavailable(ReadResult result) {
    return result.status() == ReadResult.Status.UNAVAILABLE;
  }
}

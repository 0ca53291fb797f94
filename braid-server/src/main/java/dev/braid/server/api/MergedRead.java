package dev.braid.server.api;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.WindowMerger;
import dev.braid.core.read.WindowSubsets;
import dev.braid.core.routing.KeyRouter;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.HttpServer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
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

  private static final String FAILURE_PREFIX = "the windows cannot be merged: ";

  interface SubsetReader {
    CompletableFuture<List<ReadResult>> readSubsets(List<byte[]> subsets, long timeoutNanos);
  }

  private final KeyRouter router;
  private final int view;
  private final WindowRange range;
  private final RowLayout layout;
  private final List<byte[]> oldestKeys;
  private final int maxKeyBytes;
  private final Clock clock;
  private final List<ReadResult> results;

  /** The owners without any result in a slice at the timeout. Later slices do not wait for them. */
  private final BitSet unavailableOwners = new BitSet();

  private long expectedValueBytes;
  private long resultBytes;
  private int nextKeyIndex;

  /** {@code oldestKeys} has the key of the range's oldest window for each key to read. */
  MergedRead(JobTopology job, int view, WindowRange range, List<byte[]> oldestKeys, Clock clock) {
    if (range.plan().countWindowsPerEvent() > 1) {
      throw HttpException.ofBadRequest(
          "merge needs tumbling windows, but those of view " + range.view().name() + " overlap");
    }
    if (!range.view().colocatesWindows() && range.windowCount() > 1) {
      checkStoredView(range.view(), range.plan(), job.parallelism().aggregateCount());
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
    this.router = new KeyRouter(job);
    this.view = view;
    this.range = range;
    this.layout = range.view().layout();
    this.oldestKeys = oldestKeys;
    this.clock = clock;
    this.results = new ArrayList<>(Collections.nCopies(oldestKeys.size(), ReadResult.UNAVAILABLE));
    this.expectedValueBytes =
        (long) Long.BYTES * layout.getWidth() + (long) INITIAL_BLOB_BYTES * layout.getBlobCount();
  }

  /** Returns the memory that a slice takes, besides that of large rows. */
  long estimateSliceBytes() {
    long keyCostBytes = 2L * SUBSET_OVERHEAD_BYTES + maxKeyBytes;
    return Math.min(oldestKeys.size() * keyCostBytes, TARGET_SLICE_BYTES + keyCostBytes);
  }

  /** Returns each key's merged row, whose blobs are results. It may be called once. */
  CompletableFuture<List<ReadResult>> readRows(
      SubsetReader reader, long timeoutNanos, Future<?> eviction) {
    return readSlices(reader, clock.getNanos() + timeoutNanos, eviction);
  }

  /** Refuses the views of earlier language versions where their merge would not be exact. */
  private static void checkStoredView(ViewPlan view, WindowPlan window, int ownerCount) {
    Expression end = window.createEndExpression(view.languageVersion());
    String cause =
        ownerCount > 1 ? "spreads the windows of a key over %d owners".formatted(ownerCount) : null;
    for (OutputColumn column : view.outputColumns()) {
      if (cause == null
          && column instanceof OutputColumn.Computed computed
          && !column.name().equalsIgnoreCase("window_end")
          && Expression.containsPart(computed.value(), end::equals)) {
        cause =
            "does not tell window_end from window_start plus the size in column " + column.name();
      }
    }
    if (cause != null) {
      throw HttpException.ofBadRequest(
          "view %s was created before release 0.6.0 and %s, so a merged row could be wrong; add the view under a new name with 'braid submit --update', or read the windows without merge"
              .formatted(view.name(), cause));
    }
  }

  private CompletableFuture<List<ReadResult>> readSlices(
      SubsetReader reader, long deadlineNanos, Future<?> eviction) {
    IntList keyIndexes = collectSlice();
    if (keyIndexes.isEmpty()) {
      return CompletableFuture.completedFuture(results);
    }
    List<byte[]> subsets =
        keyIndexes
            .intStream()
            .mapToObj(
                index -> WindowSubsets.encodeSubset(oldestKeys.get(index), range.windowCount()))
            .toList();
    return reader
        .readSubsets(subsets, deadlineNanos - clock.getNanos())
        .thenCompose(
            subsetResults -> {
              try {
                addResults(keyIndexes, subsetResults);
              } catch (PermanentFailureException failure) {
                throw describeFailure(failure);
              }
              long overrunNanos = clock.getNanos() - deadlineNanos;
              boolean isIncomplete = subsetResults.stream().anyMatch(MergedRead::isUnavailable);
              if (isIncomplete && overrunNanos >= 0) {
                recordUnavailableOwners(keyIndexes);
              }
              return (isIncomplete && (overrunNanos > MAX_OVERRUN_NANOS || eviction.isDone()))
                      || resultBytes > HttpServer.REQUEST_MEMORY_BYTES / 2
                  ? CompletableFuture.completedFuture(results)
                  : readSlices(reader, deadlineNanos, eviction);
            });
  }

  /** Returns the indexes of the next keys, without those of unavailable owners. */
  private IntList collectSlice() {
    IntList keyIndexes = new IntArrayList();
    long sliceBytes = 0;
    for (;
        nextKeyIndex < oldestKeys.size()
            && keyIndexes.size() * range.windowCount() < TARGET_SLICE_WINDOW_COUNT
            && sliceBytes < TARGET_SLICE_BYTES;
        nextKeyIndex++) {
      if (unavailableOwners.isEmpty() || !unavailableOwners.get(findOwnerIndex(nextKeyIndex))) {
        keyIndexes.add(nextKeyIndex);
        sliceBytes +=
            SUBSET_OVERHEAD_BYTES + oldestKeys.get(nextKeyIndex).length + expectedValueBytes;
      }
    }
    return keyIndexes;
  }

  private void addResults(IntList keyIndexes, List<ReadResult> subsetResults) {
    expectedValueBytes /= 2;
    for (int position = 0; position < keyIndexes.size(); position++) {
      ReadResult result = subsetResults.get(position);
      if (result.status() == ReadResult.Status.MERGE_FAILED) {
        throw HttpException.ofBadRequest(FAILURE_PREFIX + result.decodeMergeFailure());
      }
      expectedValueBytes = Math.max(expectedValueBytes, result.computeValueBytes());
      if (result.status() == ReadResult.Status.OK) {
        // After an update, the owner's layout can differ from this worker's.
        WindowMerger merger = new WindowMerger(layout);
        merger.addResult(result);
        result = merger.buildResult();
        layout.computeResults(result.blobs());
      }
      resultBytes += result.computeValueBytes();
      results.set(keyIndexes.getInt(position), result);
    }
  }

  private void recordUnavailableOwners(IntList keyIndexes) {
    BitSet owners = new BitSet();
    keyIndexes.forEach(index -> owners.set(findOwnerIndex(index)));
    keyIndexes
        .intStream()
        .filter(index -> !isUnavailable(results.get(index)))
        .forEach(index -> owners.clear(findOwnerIndex(index)));
    unavailableOwners.or(owners);
  }

  private int findOwnerIndex(int keyIndex) {
    byte[] key = oldestKeys.get(keyIndex);
    return router.getOwnerIndex(view, key, 0, key.length);
  }

  /** A user-defined function has thrown, or this worker cannot load it yet. */
  private static HttpException describeFailure(PermanentFailureException failure) {
    String message = FAILURE_PREFIX + failure.getMessage();
    return failure.getDiagnosis().kind() == Diagnosis.Kind.FUNCTION_FAILED
        ? HttpException.ofBadRequest(message)
        : HttpException.ofUnavailable(message);
  }

  private static boolean isUnavailable(ReadResult result) {
    return result.status() == ReadResult.Status.UNAVAILABLE;
  }
}

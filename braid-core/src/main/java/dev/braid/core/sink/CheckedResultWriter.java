package dev.braid.core.sink;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.RowStatus;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobOffsets;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One initialization of a sink task's producer. It tracks the {@link ResultPosition} that the task
 * reports to owners, and tells whether the partitions still hold an earlier position (R10).
 *
 * <p>A partition loses records only when its leader restarts or changes. So every request fails
 * once a partition has another leader epoch than at the initialization. The task then initializes
 * again, and checks each owner's position. A restored Kafka reuses leader epochs, so that check
 * also compares the position's markers. See journal/result-truncation.md.
 */
final class CheckedResultWriter {
  /**
   * The search for a last record's leader epoch gives up after this many epochs without records.
   */
  private static final int MAX_EMPTY_EPOCH_COUNT = 16;

  /**
   * The outcome of {@link #checkPosition}.
   *
   * @param retainedPosition see {@link RowStatus#retainedPosition}
   * @param hasCompactedMarker whether compaction has removed the evidence for or against a restore
   */
  record PositionCheck(ResultPosition retainedPosition, boolean hasCompactedMarker) {}

  private final ResultWriter writer;
  private int[] currentEpochs = new int[0];
  private ResultPosition position = ResultPosition.NONE;

  CheckedResultWriter(ResultWriter writer) {
    this.writer = writer;
  }

  /** Returns the end of all records of earlier writers, and of this writer's successful commits. */
  ResultPosition getPosition() {
    return position;
  }

  void initialize(Callback<ResultPosition> callback) {
    writer.initialize(
        chainCallback(
            callback,
            endOffsets ->
                findLogEnds(
                    endOffsets.length,
                    chainCallback(
                        callback,
                        ends -> {
                          currentEpochs = ends.leaderEpochs();
                          findLastRecordEpochs(
                              new ResultPosition(endOffsets, currentEpochs), 0, callback);
                        }))));
  }

  /**
   * Runs {@code onWritten} once the rows are readable, before it checks the leaders. {@code
   * partitions} are the task's, in ascending order.
   */
  void commitBatch(
      ResultBatch batch, int[] partitions, Runnable onWritten, Callback<ResultPosition> callback) {
    long[] minEndOffsets = position.offsets().clone();
    batch.readRecords(
        (partition, bytes, keyOffset, keyLength, valueOffset, valueLength) ->
            minEndOffsets[Arrays.binarySearch(partitions, partition)]++);
    writer.commitBatch(
        batch,
        chainCallback(
            callback,
            endOffsets -> {
              // A leader that resumes from a memory snapshot keeps its epoch, and fences nobody.
              if (!ResultPosition.isAtMost(minEndOffsets, endOffsets)) {
                callback.handleFailure(
                    new IOException(
                        "its partitions end at %s after a commit, expected at least %s"
                            .formatted(
                                Arrays.toString(endOffsets), Arrays.toString(minEndOffsets))));
                return;
              }
              onWritten.run();
              checkLeaders(
                  advancePosition(endOffsets),
                  chainCallback(callback, checked -> completeRequest(checked, callback)));
            }));
  }

  /** Fails if the partitions may have lost records since the initialization. */
  void checkLeaders(Callback<ResultPosition> callback) {
    checkLeaders(position, callback);
  }

  /**
   * Finds out whether the partitions hold every record before {@code earlier}. The callback runs
   * during this call if that needs no request.
   */
  void checkPosition(ResultPosition earlier, Callback<PositionCheck> callback) {
    if (hasOtherGeneration(earlier)) {
      checkEarlierGeneration(earlier, callback);
      return;
    }
    findTruncation(
        earlier,
        chainCallback(
            callback,
            retained -> {
              if (retained.isNone()) {
                checkMarkers(earlier, callback);
              } else {
                callback.handleSuccess(new PositionCheck(retained, false));
              }
            }));
  }

  /** Like {@link #checkPosition}, but compares only offsets and leader epochs of one generation. */
  void findTruncation(ResultPosition earlier, Callback<ResultPosition> callback) {
    int[] epochs = earlier.leaderEpochs();
    if (IntStream.range(0, epochs.length).noneMatch(index -> hasOtherEpoch(earlier, index))) {
      callback.handleSuccess(computeRetainedPosition(earlier, position));
      return;
    }
    writer.findEpochEnds(
        Arrays.stream(epochs).map(epoch -> Math.max(0, epoch)).toArray(),
        chainCallback(
            callback, ends -> callback.handleSuccess(computeRetainedPosition(earlier, ends))));
  }

  /** Returns the {@link RowStatus#retainedPosition} of partitions that have lost no record. */
  ResultPosition getRetainedPosition() {
    int[] epochs = new int[position.offsets().length];
    Arrays.fill(epochs, ResultWriter.CURRENT_EPOCH);
    return new ResultPosition(position.offsets(), epochs);
  }

  private boolean hasOtherGeneration(ResultPosition earlier) {
    return !earlier.isNone()
        && JobOffsets.getGeneration(earlier.offsets()[0])
            != JobOffsets.getGeneration(position.offsets()[0]);
  }

  /**
   * A new generation needs every row. It has the same log if a marker of {@code earlier} is still
   * there, and the owner then keeps the positions of its expired windows.
   */
  private void checkEarlierGeneration(ResultPosition earlier, Callback<PositionCheck> callback) {
    long generation = JobOffsets.getGeneration(position.offsets()[0]);
    int[] checksums = earlier.markerChecksums();
    long[] endOffsets = new long[checksums.length];
    Arrays.setAll(
        endOffsets,
        index ->
            checksums[index] == ResultPosition.NO_MARKER
                ? 0
                : JobOffsets.fromKafkaOffset(
                    generation, JobOffsets.toKafkaOffset(earlier.offsets()[index])));
    writer.findMarkerChecksums(
        endOffsets,
        chainCallback(
            callback,
            found -> {
              int[] epochs = new int[checksums.length];
              Arrays.setAll(
                  epochs,
                  index ->
                      found[index] != ResultPosition.NO_MARKER && found[index] == checksums[index]
                          ? ResultPosition.INTACT_EPOCH
                          : position.leaderEpochs()[index]);
              callback.handleSuccess(
                  new PositionCheck(new ResultPosition(position.offsets(), epochs), false));
            }));
  }

  private void checkMarkers(ResultPosition earlier, Callback<PositionCheck> callback) {
    long[] endOffsets = new long[earlier.offsets().length];
    Arrays.setAll(
        endOffsets, index -> hasOtherMarker(earlier, index) ? earlier.offsets()[index] : 0);
    if (Arrays.stream(endOffsets).allMatch(offset -> offset == 0)) {
      callback.handleSuccess(new PositionCheck(ResultPosition.NONE, false));
      return;
    }
    writer.findMarkerChecksums(
        endOffsets,
        chainCallback(callback, found -> callback.handleSuccess(compareMarkers(earlier, found))));
  }

  private boolean hasOtherMarker(ResultPosition earlier, int index) {
    int checksum = earlier.markerChecksums()[index];
    return checksum != ResultPosition.NO_MARKER
        && (checksum != position.markerChecksums()[index]
            || earlier.offsets()[index] != position.offsets()[index]);
  }

  /**
   * A replaced marker does not tell where the logs diverge, so the retained position excludes only
   * that marker. An owner with expired windows then presents its earlier positions one by one.
   */
  private PositionCheck compareMarkers(ResultPosition earlier, int[] foundChecksums) {
    long[] offsets = position.offsets().clone();
    boolean hasReplacedMarker = false;
    boolean hasCompactedMarker = false;
    for (int index = 0; index < offsets.length; index++) {
      int found = foundChecksums[index];
      if (found == ResultWriter.COMPACTED_BATCH) {
        hasCompactedMarker = true;
      } else if (found != ResultPosition.NO_MARKER && found != earlier.markerChecksums()[index]) {
        offsets[index] = earlier.offsets()[index] - 1;
        hasReplacedMarker = true;
      }
    }
    return new PositionCheck(
        hasReplacedMarker
            ? new ResultPosition(offsets, getRetainedPosition().leaderEpochs())
            : ResultPosition.NONE,
        hasCompactedMarker);
  }

  /** {@code epochEnds} tells where the leader epochs of {@code earlier} end in the partitions. */
  private ResultPosition computeRetainedPosition(ResultPosition earlier, ResultPosition epochEnds) {
    long[] offsets = new long[earlier.offsets().length];
    int[] epochs = new int[offsets.length];
    boolean isTruncated = false;
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = position.offsets()[index];
      epochs[index] = ResultWriter.CURRENT_EPOCH;
      if (hasOtherEpoch(earlier, index)) {
        offsets[index] = Math.min(offsets[index], epochEnds.offsets()[index]);
        epochs[index] = epochEnds.leaderEpochs()[index];
      }
      isTruncated |=
          offsets[index] < earlier.offsets()[index]
              || epochs[index] < earlier.leaderEpochs()[index];
    }
    return isTruncated ? new ResultPosition(offsets, epochs) : ResultPosition.NONE;
  }

  private boolean hasOtherEpoch(ResultPosition earlier, int index) {
    int epoch = earlier.leaderEpochs()[index];
    return epoch != ResultPosition.UNKNOWN_EPOCH && epoch != position.leaderEpochs()[index];
  }

  private void checkLeaders(ResultPosition expected, Callback<ResultPosition> callback) {
    findLogEnds(
        currentEpochs.length,
        chainCallback(
            callback,
            ends -> {
              if (Arrays.equals(ends.leaderEpochs(), currentEpochs)
                  && ResultPosition.isAtMost(expected.offsets(), ends.offsets())) {
                callback.handleSuccess(expected);
              } else {
                callback.handleFailure(describeLeaderChange(expected, ends));
              }
            }));
  }

  private IOException describeLeaderChange(ResultPosition expected, ResultPosition ends) {
    return new IOException(
        "its partitions have leader epochs %s and end offsets %s, expected %s and at least %s"
            .formatted(
                Arrays.toString(ends.leaderEpochs()),
                Arrays.toString(ends.offsets()),
                Arrays.toString(currentEpochs),
                Arrays.toString(expected.offsets())));
  }

  /**
   * Lowers each epoch of {@code candidate} until it has a record. Only the leader knows an epoch
   * without records, so after a clean election such an epoch would look like a lost one.
   */
  private void findLastRecordEpochs(
      ResultPosition candidate, int emptyEpochCount, Callback<ResultPosition> callback) {
    long[] offsets = candidate.offsets();
    int[] epochs = candidate.leaderEpochs().clone();
    writer.findEpochEnds(
        Arrays.stream(epochs).map(epoch -> Math.max(0, epoch - 1)).toArray(),
        chainCallback(
            callback,
            previous -> {
              boolean hasLoweredEpoch = false;
              for (int index = 0; index < epochs.length; index++) {
                boolean isEmpty = epochs[index] > 0 && previous.offsets()[index] >= offsets[index];
                if (JobOffsets.toKafkaOffset(offsets[index]) == 0
                    || (isEmpty && emptyEpochCount == MAX_EMPTY_EPOCH_COUNT)) {
                  epochs[index] = ResultPosition.UNKNOWN_EPOCH;
                } else if (isEmpty) {
                  epochs[index] = previous.leaderEpochs()[index];
                  hasLoweredEpoch = true;
                }
              }
              ResultPosition lowered = new ResultPosition(offsets, epochs);
              if (hasLoweredEpoch) {
                findLastRecordEpochs(lowered, emptyEpochCount + 1, callback);
              } else {
                completeRequest(lowered, callback);
              }
            }));
  }

  private ResultPosition advancePosition(long[] endOffsets) {
    int[] epochs = new int[endOffsets.length];
    Arrays.setAll(
        epochs,
        index ->
            endOffsets[index] > position.offsets()[index]
                ? currentEpochs[index]
                : position.leaderEpochs()[index]);
    return new ResultPosition(endOffsets, epochs);
  }

  /** Adopts {@code reached}, with the markers of the partitions that have grown. */
  private void completeRequest(ResultPosition reached, Callback<ResultPosition> callback) {
    long[] endOffsets = new long[reached.offsets().length];
    Arrays.setAll(endOffsets, index -> hasGrown(reached, index) ? reached.offsets()[index] : 0);
    writer.findMarkerChecksums(
        endOffsets,
        chainCallback(
            callback,
            found -> {
              int[] checksums = new int[found.length];
              Arrays.setAll(
                  checksums,
                  index ->
                      hasGrown(reached, index)
                          ? Math.max(ResultPosition.NO_MARKER, found[index])
                          : position.markerChecksums()[index]);
              position = new ResultPosition(reached.offsets(), reached.leaderEpochs(), checksums);
              callback.handleSuccess(position);
            }));
  }

  private boolean hasGrown(ResultPosition reached, int index) {
    return position.isNone() || reached.offsets()[index] != position.offsets()[index];
  }

  private void findLogEnds(int partitionCount, Callback<ResultPosition> callback) {
    int[] epochs = new int[partitionCount];
    Arrays.fill(epochs, ResultWriter.CURRENT_EPOCH);
    writer.findEpochEnds(epochs, callback);
  }

  /** Returns a callback that passes a failure on to {@code caller}. */
  private static <T> Callback<T> chainCallback(Callback<?> caller, Consumer<T> onSuccess) {
    return Callback.of(onSuccess, caller::handleFailure);
  }
}

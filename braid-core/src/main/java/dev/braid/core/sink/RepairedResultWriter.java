package dev.braid.core.sink;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import java.util.Arrays;
import java.util.Optional;

/**
 * Writes to a result topic that has replaced a deleted one. Its {@link JobOffsets} tell the owners
 * to send every row again.
 */
record RepairedResultWriter(ResultWriter writer, long baseOffset) implements ResultWriter {
  /** Opens the writer of a sink task. For the job's first topic it is the connector's own. */
  static ResultWriter openWriter(Connectors connectors, JobTopology topology, TaskId task) {
    ResultWriter writer = connectors.openResultWriter(topology, task);
    int generation = topology.repairs().countRebuilds(task);
    return generation == 0
        ? writer
        : new RepairedResultWriter(writer, JobOffsets.fromKafkaOffset(generation, 0));
  }

  @Override
  public void initialize(Callback<long[]> callback) {
    writer.initialize(convertEndOffsets(callback));
  }

  @Override
  public void commitBatch(ResultBatch batch, Callback<long[]> callback) {
    writer.commitBatch(batch, convertEndOffsets(callback));
  }

  /** An offset in an earlier topic denotes the start of this one. */
  @Override
  public void scanRecords(
      long[] fromOffsets, long[] toOffsets, RecordVisitor visitor, Callback<Long> callback) {
    writer.scanRecords(
        shiftOffsets(fromOffsets, -baseOffset),
        shiftOffsets(toOffsets, -baseOffset),
        visitor,
        callback);
  }

  @Override
  public void findEpochEnds(int[] leaderEpochs, Callback<ResultPosition> callback) {
    writer.findEpochEnds(
        leaderEpochs,
        Callback.of(
            ends ->
                callback.handleSuccess(
                    new ResultPosition(
                        shiftOffsets(ends.offsets(), baseOffset), ends.leaderEpochs())),
            callback::handleFailure));
  }

  @Override
  public void findMarkerChecksums(long[] endOffsets, Callback<int[]> callback) {
    writer.findMarkerChecksums(shiftOffsets(endOffsets, -baseOffset), callback);
  }

  @Override
  public RecordSizeLimit getSizeLimit() {
    return writer.getSizeLimit();
  }

  @Override
  public Optional<DeliveryProblem> findProblem() {
    return writer.findProblem();
  }

  @Override
  public long estimateWriteDelayNanos() {
    return writer.estimateWriteDelayNanos();
  }

  @Override
  public long countTransactions() {
    return writer.countTransactions();
  }

  @Override
  public void close() {
    writer.close();
  }

  private Callback<long[]> convertEndOffsets(Callback<long[]> callback) {
    return Callback.of(
        offsets -> callback.handleSuccess(shiftOffsets(offsets, baseOffset)),
        callback::handleFailure);
  }

  private static long[] shiftOffsets(long[] offsets, long shift) {
    return Arrays.stream(offsets).map(offset -> Math.max(0, offset + shift)).toArray();
  }
}

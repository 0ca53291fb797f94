package dev.braid.core.job;

/**
 * The measurements of a task. A counter starts at zero in each epoch unless its description says
 * otherwise.
 */
public enum TaskMetric {
  POSITION(false, "Next input offset that the source reads."),
  LAG_OFFSETS(false, "Input offsets between the source's position and the partition's end."),
  RETENTION_MARGIN_OFFSETS(
      false, "Offsets between the partition's start and the first that a replay may need."),
  CHECKPOINTED_OFFSET(
      false, "Offset below which checkpoints cover the input, so no replay needs it."),
  RECORDS_READ(true, "Input records that the source has read, without backfill."),
  RECORDS_READ_IN_PARALLEL(true, "Those of the records read that background threads decoded."),
  REJECTED_RECORDS(true, "Rejected records of the partition since the job's start, across epochs."),
  UNMATCHED_RECORDS(
      true, "Records with none of the declared fields since the job's start, across epochs."),
  SHARED_REJECTED_RECORDS(
      true,
      "Those of the rejected records that a source of earlier views counts too, across epochs."),
  SHARED_UNMATCHED_RECORDS(
      true,
      "Those of the unmatched records that a source of earlier views counts too, across epochs."),
  UNCERTAIN_REJECTED_RECORDS(
      false, "Those of the shared rejected records that the earlier views may have accepted."),
  UNCERTAIN_UNMATCHED_RECORDS(
      false, "Those of the shared unmatched records that the earlier views may have matched."),
  BUFFER_BYTES(false, "Size of the source's output buffer."),
  BUFFER_LIMIT_BYTES(false, "Budget that the output buffers of all the worker's sources share."),
  REPLAYED_BUFFER_BYTES(true, "Delta bytes replayed from the output buffer."),
  TRUNCATION_CHECKS(
      true, "Checks in which a source's partition still had all that the job has read"),
  BACKFILLED_RECORDS(true, "Input records read from Kafka again for a waiting receiver."),
  DELTAS_APPLIED(true, "Combined deltas applied to the task's state."),
  UNCONFIRMED_ROWS(false, "Changed rows in memory that a sink has not confirmed."),
  SPILLED_EDGES(false, "Sink tasks for which further unconfirmed rows are kept in the store."),
  FILLING_SINKS(false, "Added sinks for which the task has yet to queue some existing rows."),
  COMPLETE_THROUGH_MILLIS(false, "Time before which every acknowledged event is included."),
  SPLIT_ROWS(false, "Split keys of an aggregate task, or those that a partial task changed last."),
  EXPIRED_EVENTS(
      true, "Events left out of an expired window since the job's start, across epochs."),
  EXPIRY_HORIZON_MILLIS(false, "Windows that end at or before this time have expired."),
  OLDEST_LIVE_ROW_MILLIS(false, "No row of an unexpired window was written before this time."),
  ROWS_WRITTEN(true, "Rows committed to the result topic."),
  TRANSACTIONS(true, "Transactions committed to the result topic."),
  RESULT_LOSSES(
      true,
      "Times that an owner had to send all its rows again, because the result topic lost some."),
  LOOP_MICROS(true, "Time for which the task has occupied its event loop."),
  BACKGROUND_MICROS(true, "Time for which the task has occupied background threads."),
  STATE_BYTES(false, "Size of the task's current runs in the object store."),
  CHECKPOINTS(true, "Confirmed checkpoints."),
  CHECKPOINT_AGE_MILLIS(
      false, "Time since the last confirmed checkpoint, or since the epoch's start."),
  BACKUP_AGE_MILLIS(
      false,
      "Time since the last refresh of the backup began, or without one since the epoch's start."),
  RESTORE_PENDING_BYTES(false, "Bytes of the restored checkpoint that are not downloaded yet."),
  UNCACHED_BYTES(false, "Bytes of the current runs that the disk cache has lost or refused."),
  RESTORED_BYTES(true, "Bytes read from the object store to restore this epoch."),
  POSITION_TIME_MILLIS(false, "Wall time at which the source's position was measured."),
  INHERITED_BYTES(
      false, "Size of the parent's runs that the task has yet to rewrite after a rescale."),
  FRAME_WAIT_MICROS(true, "Time for which the first frame of each transaction has waited for it."),
  COMMIT_MICROS(true, "Time from the start of each transaction until its rows were readable."),
  SLOW_COMMITS(true, "Transactions for which that took over 250 ms.");

  private final boolean isCounter;
  private final String description;

  TaskMetric(boolean isCounter, String description) {
    this.isCounter = isCounter;
    this.description = description;
  }

  public boolean isCounter() {
    return isCounter;
  }

  public String getDescription() {
    return description;
  }
}

package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.LogPosition;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An operator's acceptance that results may lack the records in {@code [fromOffset, toOffset)} of
 * one partition. All offsets are {@link JobOffsets}. With the cause {@code EXPIRY_LOST}, the range
 * is empty, and the loss is that of the tasks' expiry.
 *
 * @param tasks the receivers that may skip the range, or none if the source omits it for all
 * @param readOffset where the source resumes reading. Up to {@code toOffset} it only samples the
 *     records, because an earlier epoch may have routed them with hot sets that are lost (R1).
 * @param leaderEpoch that of the record before {@code fromOffset}, or null if it is unknown. It
 *     reveals a later truncation below the gap.
 * @param endLeaderEpoch the partition's leader epoch at the repair, or null. It reveals a later
 *     truncation inside the gap, which would otherwise omit the new records at those offsets.
 * @param resultLoss with the cause {@code EXPIRED_ROWS_LOST}, what is lost in place of a range
 * @param lastRead after a truncation, the end of the lost records that the job had read, or null.
 *     The election of their replica can restore them.
 * @param headOffset for a skip, the cursor that every receiver had saved when it was accepted
 *     (R14). It is null for any other gap, which may omit events that were published.
 */
@JsonIgnoreProperties("inputLeaderEpochs")
public record AcceptedGap(
    TaskId source,
    List<TaskId> tasks,
    long fromOffset,
    long readOffset,
    long toOffset,
    Diagnosis.Kind cause,
    long acceptedWallMillis,
    @Nullable Integer leaderEpoch,
    @Nullable Integer endLeaderEpoch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ResultLoss resultLoss,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LogPosition lastRead,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long headOffset) {
  /** The offset of a {@link #lastRead} whose source did not know what earlier epochs had read. */
  public static final long UNKNOWN_READ_OFFSET = Long.MAX_VALUE;

  /** Creates a gap that is no skip. */
  public AcceptedGap(
      TaskId source,
      List<TaskId> tasks,
      long fromOffset,
      long readOffset,
      long toOffset,
      Diagnosis.Kind cause,
      long acceptedWallMillis,
      @Nullable Integer leaderEpoch,
      @Nullable Integer endLeaderEpoch,
      @Nullable ResultLoss resultLoss,
      @Nullable LogPosition lastRead) {
    this(
        source,
        tasks,
        fromOffset,
        readOffset,
        toOffset,
        cause,
        acceptedWallMillis,
        leaderEpoch,
        endLeaderEpoch,
        resultLoss,
        lastRead,
        null);
  }

  /** Returns a gap that only {@code receivers} have, and that has no leader epochs to check. */
  public static AcceptedGap ofReceivers(
      TaskId source,
      List<TaskId> receivers,
      long fromOffset,
      long toOffset,
      Diagnosis.Kind cause,
      long acceptedWallMillis) {
    return new AcceptedGap(
        source,
        List.copyOf(receivers),
        fromOffset,
        toOffset,
        toOffset,
        cause,
        acceptedWallMillis,
        null,
        null,
        null,
        null);
  }

  @JsonIgnore
  public boolean isSkip() {
    return headOffset != null;
  }

  @JsonIgnore
  public boolean isTruncation() {
    return cause == Diagnosis.Kind.TRUNCATED || cause == Diagnosis.Kind.DIVERGED;
  }

  /**
   * Returns whether one of {@code receivers}, which read the sources of {@code group}, may skip it.
   */
  public boolean affectsAnyTask(int group, List<TaskId> receivers) {
    if (cause == Diagnosis.Kind.EXPIRY_LOST) {
      return false;
    }
    return tasks.isEmpty() ? source.stage() == group : receivers.stream().anyMatch(tasks::contains);
  }

  /**
   * Returns whether only a result topic has revealed this loss of input, whose range is unknown.
   */
  @JsonIgnore
  public boolean isFoundBySink() {
    return resultLoss == null && tasks.stream().anyMatch(task -> task.kind() == TaskKind.SINK);
  }

  /** Returns {@link #lastRead}, or what a truncation of an earlier release implies about it. */
  public Optional<LogPosition> findLastRead() {
    // The leader epoch of the record before a truncation ends there in the log that remains.
    return lastRead == null && cause == Diagnosis.Kind.TRUNCATED && leaderEpoch != null
        ? Optional.of(new LogPosition(UNKNOWN_READ_OFFSET, leaderEpoch))
        : Optional.ofNullable(lastRead);
  }

  /** Returns the first offset that may be uncounted. Every task has those before a skip's head. */
  public long findFirstLostOffset() {
    return headOffset == null
            || JobOffsets.getGeneration(fromOffset) != JobOffsets.getGeneration(toOffset)
        ? fromOffset
        : Math.max(fromOffset, Math.min(headOffset, toOffset));
  }

  /** Returns what is lost, for the operator. */
  public String describeLoss(JobTopology job) {
    if (resultLoss != null) {
      return resultLoss.describeRows(job);
    }
    if (cause == Diagnosis.Kind.EXPIRY_LOST) {
      return "the exact expired_count"
          + (tasks.get(0).kind() == TaskKind.AGGREGATE
              ? " (expired windows return if no partial task has the horizon, and a sink that is being added may lack expiring ones)"
              : "");
    }
    if (isFoundBySink()) {
      return "the published events that Kafka lost, in any partition";
    }
    long firstLostOffset = headOffset == null ? fromOffset : Math.max(fromOffset, headOffset);
    if (toOffset <= firstLostOffset) {
      return isSkip() ? "no events, but rejected_count may lack earlier records" : "no records";
    }
    long to = JobOffsets.toKafkaOffset(toOffset);
    long from = Math.max(0, to - (toOffset - firstLostOffset));
    String records =
        switch (cause) {
          case TRUNCATED -> "the records that Kafka lost from offset " + to + " on";
          case DIVERGED -> "the records that Kafka lost, and those before offset " + to;
          case TOPIC_CHANGED ->
              "the records of the deleted topic"
                  + (to == 0 ? "" : ", and those before offset " + to + " of the new one");
          default ->
              to == 0 ? "the records that Kafka lost" : "offsets " + from + " to " + (to - 1);
        };
    if (isSkip()) {
      boolean isExactRange =
          JobOffsets.getGeneration(firstLostOffset) == JobOffsets.getGeneration(toOffset);
      return records + (isExactRange ? "" : ", unless the job has already counted them");
    }
    if (cause == Diagnosis.Kind.SPLIT_EVENTS_LOST) {
      return "the events of hot keys that a rebuilt partial task had counted before offset "
          + to
          + ", unless a restored backup has them";
    }
    boolean losesCounts =
        cause == Diagnosis.Kind.STATE_LOST
            && tasks.stream().anyMatch(task -> task.kind() == TaskKind.AGGREGATE);
    return records
        + (losesCounts ? ", including all that were counted" : ", unless a checkpoint covers them");
  }
}

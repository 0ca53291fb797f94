package dev.braid.core.job;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.state.Horizon;
import java.time.Instant;
import java.util.List;

/**
 * What a job lacks because neither its base checkpoints nor Kafka have it. Offsets are {@link
 * JobOffsets}.
 *
 * @param tasks the tasks that lack some of it. The list is empty if they are too many to name.
 * @param horizonMillis with the cause {@code EXPIRY_LOST}, the end of the last lost window
 */
public record StartLoss(
    Diagnosis.Kind cause,
    TaskId source,
    long fromOffset,
    long toOffset,
    List<TaskId> tasks,
    long horizonMillis) {

  public static StartLoss ofRange(
      Diagnosis.Kind cause, TaskId source, long fromOffset, long toOffset, List<TaskId> tasks) {
    return new StartLoss(cause, source, fromOffset, toOffset, tasks, Horizon.NO_TIME);
  }

  /** Returns whether all receivers have the range, and only its source does not. */
  public boolean affectsOnlySource() {
    return tasks.equals(List.of(source));
  }

  /** Returns what is lost, for the operator. */
  public String describeLoss(JobTopology job) {
    String partition = job.formatPartition(source.index());
    long from = JobOffsets.toKafkaOffset(fromOffset);
    long to = JobOffsets.toKafkaOffset(toOffset);
    if (cause == Diagnosis.Kind.EXPIRY_LOST) {
      return "the exact expired_count of the windows that end by "
          + Instant.ofEpochMilli(horizonMillis);
    }
    if (cause == Diagnosis.Kind.DIVERGED) {
      return toOffset == 0
          ? "the published events that Kafka lost, in any partition"
          : "the records that Kafka lost of %s, and any that replaced them before offset %d"
              .formatted(partition, to);
    }
    if (cause == Diagnosis.Kind.STATE_LOST && toOffset == 0) {
      return "the imported rows, which Kafka cannot supply again";
    }
    if (cause == Diagnosis.Kind.SPLIT_EVENTS_LOST) {
      return "the events of hot keys before offset %d of %s".formatted(to, partition);
    }
    String topic = job.findTopicLabel(source.index());
    String records =
        JobOffsets.getGeneration(fromOffset) == JobOffsets.getGeneration(toOffset)
            ? "offsets %d to %d of %s".formatted(from, to - 1, partition)
            : "the records that %s had from offset %d on, unless it has them again from offset %d on"
                .formatted(partition, from, to);
    if ((cause == Diagnosis.Kind.DELETED || cause == Diagnosis.Kind.UNREADABLE)
        && JobOffsets.getGeneration(fromOffset) != JobOffsets.getGeneration(toOffset)) {
      records =
          "the records that %s had from offset %d on, and any that replaced lost ones before offset %d"
              .formatted(partition, from, to);
    }
    if (cause == Diagnosis.Kind.TOPIC_CHANGED && topic != null) {
      records =
          "the records from offset %d on in the former topic's partition %d, unless topic '%s' has them again from offset %d on"
              .formatted(from, job.locateSource(source.index()).partition(), topic, to);
    }
    return affectsOnlySource() ? "no events, but the rejected_count of " + records : records;
  }
}

package dev.braid.core.repair;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.Diagnosis.Kind;
import dev.braid.base.runtime.LogPosition;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.TaskId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans the skip of a source that has lost input (R14). See journal/skips.md. */
final class SkipPlanner {
  private final TaskId source;
  private final Diagnosis loss;
  private final PartitionGaps earlierGaps;
  private final TopicSnapshot topics;
  private final long wallMillis;

  /** Refuses unless all that the source of {@code failure} has sent is in checkpoints. */
  SkipPlanner(JobTopology job, TaskReport failure, TopicSnapshot topics, long wallMillis) {
    this.source = failure.task();
    this.loss = failure.diagnosis();
    this.earlierGaps = new PartitionGaps(job.selectGroup(source.stage()), source.index());
    this.topics = topics;
    this.wallMillis = wallMillis;
    if (loss.headStatus() != Diagnosis.HeadStatus.SAVED) {
      throw new RepairRefusedException(
          job,
          source,
          "not every aggregate and partial task has saved all that it may have published of %s. If one of them is still starting or writing a checkpoint, try again later"
              .formatted(job.formatPartition(source.index())));
    }
  }

  /** Continues at {@code kafkaOffset} of a recreated topic. */
  AcceptedGap planNewTopic(long kafkaOffset) {
    long toOffset = toNextGeneration(kafkaOffset);
    return createSkip(Kind.TOPIC_CHANGED, 0, toOffset, null, null);
  }

  /** Continues after the lost records of the same topic. */
  AcceptedGap planSkip() {
    Integer leaderEpoch = loss.leaderEpoch() < 0 ? null : loss.leaderEpoch();
    if (loss.kind() == Kind.DIVERGED) {
      return createSkip(
          Kind.DIVERGED, 0, toNextGeneration(findFirstUnreadOffset()), null, findLastRead());
    }
    if (loss.kind() == Kind.TRUNCATED) {
      long kafkaOffset = JobOffsets.toKafkaOffset(loss.toOffset());
      return createSkip(
          Kind.TRUNCATED,
          earlierGaps.findJobOffset(kafkaOffset),
          toNextGeneration(kafkaOffset),
          leaderEpoch,
          findLastRead());
    }
    long readableOffset =
        loss.kind() == Kind.DELETED
            ? Math.max(
                loss.toOffset(),
                earlierGaps.findJobOffset(topics.startOffsets().get(source.index())))
            : Math.min(
                loss.toOffset(),
                JobOffsets.fromKafkaOffset(earlierGaps.getGeneration(), getEndOffset()));
    long toOffset = Math.max(Math.max(loss.fromOffset(), loss.sentOffset()), readableOffset);
    return createSkip(loss.kind(), loss.fromOffset(), toOffset, leaderEpoch, null);
  }

  /** Returns a Kafka offset after all that any generation has sent, since its log may be back. */
  private long findFirstUnreadOffset() {
    if (loss.toOffset() == AcceptedGap.UNKNOWN_READ_OFFSET) {
      // A lost log is back, and the job may have counted any of its records.
      return getEndOffset();
    }
    long readOffset =
        earlierGaps.listTruncations().stream()
            .mapToLong(gap -> gap.findLastRead().orElseThrow().offset())
            .filter(offset -> offset != AcceptedGap.UNKNOWN_READ_OFFSET)
            .reduce(JobOffsets.toKafkaOffset(loss.sentOffset()), Math::max);
    return Math.min(readOffset, getEndOffset());
  }

  /** Records of the current leader epoch are not among the lost ones. */
  private LogPosition findLastRead() {
    return new LogPosition(
        Math.max(loss.lastRead().offset(), JobOffsets.toKafkaOffset(loss.sentOffset())),
        Math.min(loss.lastRead().leaderEpoch(), getLeaderEpoch() - 1));
  }

  private AcceptedGap createSkip(
      Kind cause,
      long fromOffset,
      long toOffset,
      @Nullable Integer leaderEpoch,
      @Nullable LogPosition lastRead) {
    // A new generation that starts at a known truncation is checked through leaderEpoch.
    boolean needsEndCheck =
        JobOffsets.getGeneration(toOffset) == earlierGaps.getGeneration()
            || (leaderEpoch == null && JobOffsets.toKafkaOffset(toOffset) > 0);
    return new AcceptedGap(
        source,
        List.of(),
        fromOffset,
        toOffset,
        toOffset,
        cause,
        wallMillis,
        leaderEpoch,
        needsEndCheck && getLeaderEpoch() >= 0 ? getLeaderEpoch() : null,
        /* resultLoss= */ null,
        lastRead,
        loss.sentOffset());
  }

  private long toNextGeneration(long kafkaOffset) {
    return JobOffsets.fromKafkaOffset(earlierGaps.getGeneration() + 1, kafkaOffset);
  }

  private long getEndOffset() {
    return topics.endOffsets().get(source.index());
  }

  private int getLeaderEpoch() {
    return topics.leaderEpochs().get(source.index());
  }
}

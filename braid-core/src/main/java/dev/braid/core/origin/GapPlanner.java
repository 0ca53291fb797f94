package dev.braid.core.origin;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.LogPosition;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.StartLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Plans the gaps of one source of a new job. A gap applies to all receivers, so routing stays a
 * function of the job and the partition (R1). A receiver whose base is past a gap keeps its events.
 */
final class GapPlanner {

  /**
   * The {@link AcceptedGap#headOffset} of a gap that precedes all publishing, so that any replay
   * may cross it.
   */
  private static final long ANY_CURSOR = 0;

  private final JobTopology job;
  private final JobOrigin origin;
  private final TaskId source;
  private final PartitionCoverage coverage;
  private final IntFunction<PartitionOffsets> offsetsByLeaderEpoch;
  private final PartitionOffsets offsets;
  private final long wallMillis;
  private final List<AcceptedGap> gaps;
  private final List<StartLoss> losses = new ArrayList<>();

  /**
   * {@code offsetsByLeaderEpoch} has Kafka's answer for each of the read positions of {@code
   * coverage}.
   */
  GapPlanner(
      JobTopology job,
      TaskId source,
      PartitionCoverage coverage,
      IntFunction<PartitionOffsets> offsetsByLeaderEpoch,
      long wallMillis) {
    this.job = job;
    this.origin = Objects.requireNonNull(job.origin());
    this.source = source;
    this.coverage = coverage;
    this.offsetsByLeaderEpoch = offsetsByLeaderEpoch;
    this.offsets = offsetsByLeaderEpoch.apply(RecordBatch.UNKNOWN_LEADER_EPOCH);
    this.wallMillis = wallMillis;
    this.gaps = new ArrayList<>();
  }

  /**
   * Appends all of the source's gaps to {@code jobGaps}, and what they newly omit to {@code
   * jobLosses}.
   */
  void planGaps(List<AcceptedGap> jobGaps, List<StartLoss> jobLosses) {
    coverage.getInheritedGaps().listGaps().forEach(this::inheritGap);
    if (!origin.hasResumeOffset(source.index())) {
      omitTruncatedRecords(origin.getFinding(source));
      origin.findings().stream()
          .filter(this::isUnreadableRange)
          .sorted(Comparator.comparingLong(JobOrigin.Finding::fromOffset))
          .forEach(this::omitUnreadableRecords);
    } else {
      beginGeneration(
          Diagnosis.Kind.TOPIC_CHANGED, 0, origin.resumeOffsets().get(source.index()), null, null);
    }
    omitDeletedRecords();
    // A source checks only its last gap for a later truncation.
    gaps.sort(Comparator.comparingLong(AcceptedGap::toOffset));
    jobGaps.addAll(gaps);
    jobLosses.addAll(losses);
  }

  /** A base that precedes a gap of the original lacks events that the original had counted. */
  private void inheritGap(AcceptedGap gap) {
    gaps.add(
        new AcceptedGap(
            source,
            List.of(),
            gap.fromOffset(),
            gap.readOffset(),
            gap.toOffset(),
            gap.cause(),
            gap.acceptedWallMillis(),
            gap.leaderEpoch(),
            gap.endLeaderEpoch(),
            null,
            gap.lastRead(),
            ANY_CURSOR));
    long headOffset = Objects.requireNonNullElse(gap.headOffset(), ANY_CURSOR);
    long countedOffset = headOffset == ANY_CURSOR ? gap.toOffset() : headOffset;
    if (Math.max(gap.fromOffset(), coverage.getLowestCursor()) < countedOffset) {
      recordLoss(gap);
    }
  }

  /** Resumes after the last record that the original has read and that Kafka still has. */
  private void omitTruncatedRecords(JobOrigin.Finding finding) {
    long resumeOffset = 0;
    List<LogPosition> lostPositions = new ArrayList<>();
    for (LogPosition position : coverage.listReadPositions()) {
      if (findRetainedEnd(position) < position.offset()) {
        lostPositions.add(position);
      }
    }
    boolean hasLostEpoch = lostPositions.stream().anyMatch(GapPlanner::hasLeaderEpoch);
    for (LogPosition position : coverage.listReadPositions()) {
      if (hasLeaderEpoch(position) || !hasLostEpoch) {
        resumeOffset = Math.max(resumeOffset, findRetainedEnd(position));
      }
    }
    if (lostPositions.isEmpty() && finding.kind() != Diagnosis.Kind.DIVERGED) {
      return;
    }
    long truncationOffset =
        lostPositions.stream().mapToLong(this::findRetainedEnd).reduce(resumeOffset, Math::min);
    if (finding.kind() == Diagnosis.Kind.DIVERGED) {
      // A lost log may be back, whose records up to toOffset the original has counted.
      resumeOffset = Math.max(resumeOffset, Math.min(finding.toOffset(), offsets.endOffset()));
    }
    lostPositions.removeIf(position -> !hasLeaderEpoch(position));
    // Without a last read position, a source accepts only the current leader's records.
    LogPosition lastRead = hasReplacedRecords() ? finding.lastRead() : null;
    if (hasLostEpoch) {
      // Records of the current leader epoch are not among the lost ones.
      lastRead =
          new LogPosition(
              AcceptedGap.UNKNOWN_READ_OFFSET,
              Math.min(
                  lostPositions.get(lostPositions.size() - 1).leaderEpoch(),
                  offsets.leaderEpoch() - 1));
    }
    beginGeneration(
        Diagnosis.Kind.TRUNCATED,
        createGaps().findJobOffset(truncationOffset),
        resumeOffset,
        hasLostEpoch ? lostPositions.get(0).leaderEpoch() : null,
        lastRead);
  }

  private static boolean hasLeaderEpoch(LogPosition position) {
    return position.leaderEpoch() != RecordBatch.UNKNOWN_LEADER_EPOCH;
  }

  /** Returns the end of the records before {@code position} that Kafka has not truncated. */
  private long findRetainedEnd(LogPosition position) {
    PartitionOffsets answer = offsetsByLeaderEpoch.apply(position.leaderEpoch());
    return Math.min(position.offset(), Math.min(answer.epochEndOffset(), answer.endOffset()));
  }

  /** A record that has become unreadable after its source has read it stops only a replay. */
  private boolean isUnreadableRange(JobOrigin.Finding finding) {
    TaskId task = finding.task();
    return finding.kind() == Diagnosis.Kind.UNREADABLE
        && finding.partition() == source.index()
        && (task.kind() == TaskKind.SOURCE ? task.stage() : job.findGroup(task.stage()))
            == source.stage();
  }

  private void omitUnreadableRecords(JobOrigin.Finding finding) {
    if (skipOmitted(finding.fromOffset()) < finding.toOffset()) {
      long endOffset = createGaps().findJobOffset(offsets.endOffset());
      omitRange(
          Diagnosis.Kind.UNREADABLE,
          finding.fromOffset(),
          Math.max(finding.fromOffset(), Math.min(finding.toOffset(), endOffset)));
    }
  }

  private void omitDeletedRecords() {
    PartitionGaps current = createGaps();
    long retainedOffset = current.findJobOffset(offsets.startOffset());
    long firstOffset =
        skipOmitted(Math.min(coverage.getLowestCursor(), coverage.getSourcePosition()));
    long jobStartOffset = job.getGroup(source.stage()).startOffsets().get(source.index());
    long sampleOffset =
        current.findFirstNeededOffset(
            coverage.getHotSets(), skipOmitted(coverage.getLowestCursor()), jobStartOffset);
    if (Math.min(firstOffset, skipOmitted(sampleOffset)) < retainedOffset) {
      omitRange(Diagnosis.Kind.DELETED, Math.min(firstOffset, retainedOffset), retainedOffset);
    }
  }

  /**
   * The hot sets after the range cannot be derived. A record there that some base has may have gone
   * to another task than it would now, so it is omitted too, up to the last block that may have had
   * a hot key.
   */
  private void omitRange(Diagnosis.Kind cause, long fromOffset, long readOffset) {
    long marginEnd =
        Math.min(
            job.hotKeyPolicy().findFirstDerivableOffset(readOffset), coverage.getHighestCursor());
    int blockSize = job.hotKeyPolicy().blockSize();
    while (marginEnd > readOffset && hadNoHotKey((marginEnd - 1) / blockSize)) {
      marginEnd = (marginEnd - 1) / blockSize * blockSize;
    }
    addGap(
        new AcceptedGap(
            source,
            List.of(),
            fromOffset,
            readOffset,
            Math.max(readOffset, marginEnd),
            cause,
            wallMillis,
            null,
            findCurrentLeaderEpoch(),
            null,
            null,
            ANY_CURSOR));
  }

  /** The history's last hot set extends to all later blocks, which the source has not reached. */
  private boolean hadNoHotKey(long block) {
    return block * job.hotKeyPolicy().blockSize() < coverage.getSourcePosition()
        && coverage.getHotSets().hasHotSet(block)
        && coverage.getHotSets().getHotSet(block).countKeys() == 0;
  }

  private void beginGeneration(
      Diagnosis.Kind cause,
      long fromOffset,
      long kafkaOffset,
      @Nullable Integer leaderEpoch,
      @Nullable LogPosition lastRead) {
    long toOffset = JobOffsets.fromKafkaOffset(createGaps().getGeneration() + 1, kafkaOffset);
    addGap(
        new AcceptedGap(
            source,
            List.of(),
            fromOffset,
            toOffset,
            toOffset,
            cause,
            wallMillis,
            leaderEpoch,
            findCurrentLeaderEpoch(),
            null,
            lastRead,
            ANY_CURSOR));
    if (hasReplacedRecords()) {
      // The loss begins at an unknown offset, and the bases may be past the new records there.
      losses.add(StartLoss.ofRange(Diagnosis.Kind.DIVERGED, source, 0, toOffset, List.of()));
    }
  }

  private boolean hasReplacedRecords() {
    JobOrigin.Finding finding = origin.getFinding(source);
    return BatchChecksum.isMismatch(finding.kind(), finding.lastRead());
  }

  private @Nullable Integer findCurrentLeaderEpoch() {
    return offsets.leaderEpoch() < 0 ? null : offsets.leaderEpoch();
  }

  private void addGap(AcceptedGap gap) {
    gaps.add(gap);
    recordLoss(gap);
  }

  private void recordLoss(AcceptedGap gap) {
    long firstLostOffset = Math.max(gap.fromOffset(), coverage.getLowestCursor());
    long firstUnreadOffset = Math.max(gap.fromOffset(), coverage.getSourcePosition());
    if (firstLostOffset < gap.toOffset()) {
      coverage
          .groupReceiversByFirstLostOffset(firstLostOffset, gap.toOffset())
          .forEach(
              (offset, tasks) ->
                  losses.add(
                      StartLoss.ofRange(gap.cause(), source, offset, gap.toOffset(), tasks)));
    } else if (firstUnreadOffset < gap.readOffset()) {
      losses.add(
          StartLoss.ofRange(
              gap.cause(), source, firstUnreadOffset, gap.readOffset(), List.of(source)));
    }
  }

  /** Returns the first offset from {@code offset} on that no gap omits. */
  private long skipOmitted(long offset) {
    long nextOffset = createGaps().skipOmitted(offset);
    return nextOffset == offset ? offset : skipOmitted(nextOffset);
  }

  private PartitionGaps createGaps() {
    return new PartitionGaps(job.hotKeyPolicy(), gaps);
  }
}

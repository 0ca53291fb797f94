package dev.braid.core.job;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.routing.HotSetHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/**
 * The accepted gaps that a source applies for all its receivers. They are stored with the job, so
 * routing stays a pure function of the job and the partition (R1).
 *
 * <pre>
 * fromOffset      readOffset        toOffset       first derivable offset
 *     |  omitted      |  only sampled   |    counted     |
 *     |------------------- no key is hot ----------------|
 * </pre>
 */
public final class PartitionGaps {
  private final HotKeyPolicy policy;
  private final AcceptedGap[] gaps;

  /** {@code topology} is that of {@linkplain JobTopology#selectGroup one group}. */
  public PartitionGaps(JobTopology topology, int partition) {
    this(
        topology.hotKeyPolicy(),
        topology.repairs().gaps().stream()
            .filter(gap -> gap.source().index() == partition && gap.tasks().isEmpty())
            .toList());
  }

  /** {@code gaps} are those of one source. */
  public PartitionGaps(HotKeyPolicy policy, List<AcceptedGap> gaps) {
    this.policy = policy;
    this.gaps = gaps.toArray(AcceptedGap[]::new);
  }

  public List<AcceptedGap> listGaps() {
    return List.of(gaps);
  }

  public boolean isEmpty() {
    return gaps.length == 0;
  }

  public Optional<AcceptedGap> findLastGap() {
    return gaps.length == 0 ? Optional.empty() : Optional.of(gaps[gaps.length - 1]);
  }

  /** Returns the gaps of the current topic that have an {@link AcceptedGap#findLastRead}. */
  public List<AcceptedGap> listTruncations() {
    List<AcceptedGap> truncations = new ArrayList<>();
    for (AcceptedGap gap : gaps) {
      Integer currentEpoch = gap.endLeaderEpoch();
      if (currentEpoch != null) {
        // New records of that leader epoch cannot be told from lost ones.
        truncations.removeIf(
            earlier -> earlier.findLastRead().orElseThrow().leaderEpoch() >= currentEpoch);
      }
      if (gap.cause() == Diagnosis.Kind.TOPIC_CHANGED) {
        truncations.clear();
      } else if (gap.findLastRead().isPresent()) {
        truncations.add(gap);
      }
    }
    return truncations;
  }

  /** Returns the generation of the records that Kafka appends. */
  public long getGeneration() {
    return JobOffsets.getGeneration(
        Arrays.stream(gaps).mapToLong(AcceptedGap::toOffset).max().orElse(0));
  }

  /** Returns the end of the omitted range that contains {@code offset}, or else {@code offset}. */
  public long skipOmitted(long offset) {
    return findRangeEnd(offset, AcceptedGap::readOffset);
  }

  /** Returns the start of the omitted range that contains {@code offset}, if there is one. */
  public OptionalLong findOmittedStart(long offset) {
    return Arrays.stream(gaps)
        .filter(gap -> gap.fromOffset() <= offset && offset < gap.readOffset())
        .mapToLong(AcceptedGap::fromOffset)
        .min();
  }

  /** Like {@link #skipOmitted}, for the range that yields no deltas. */
  public long skipUncounted(long offset) {
    return findRangeEnd(offset, AcceptedGap::toOffset);
  }

  /** Like {@link #skipOmitted}, for the range in which no key is hot. */
  public long skipUnsplit(long offset) {
    return findRangeEnd(offset, gap -> policy.findFirstDerivableOffset(gap.readOffset()));
  }

  /** Returns the start of the first gap after {@code offset}, or {@link Long#MAX_VALUE}. */
  public long findNextGap(long offset) {
    long nextOffset = Long.MAX_VALUE;
    for (AcceptedGap gap : gaps) {
      if (gap.fromOffset() > offset) {
        nextOffset = Math.min(nextOffset, gap.fromOffset());
      }
    }
    return nextOffset;
  }

  /** Returns the first offset from {@code offset} on whose routing a gap affects. */
  public long findFirstAffected(long offset) {
    return skipUnsplit(offset) > offset ? offset : findNextGap(offset);
  }

  /**
   * Returns the first record that is needed to route all from {@code offset} on, in a job that
   * begins at {@code startOffset}.
   */
  public long findFirstNeededOffset(HotSetHistory history, long offset, long startOffset) {
    OptionalLong missingBlock = history.findMissingBlock(skipUnsplit(offset) / policy.blockSize());
    return missingBlock.isPresent()
        ? Math.min(offset, policy.findSampleOffset(missingBlock.getAsLong(), startOffset))
        : offset;
  }

  /** Returns the offset of the record that Kafka now has at {@code kafkaOffset}. */
  public long findJobOffset(long kafkaOffset) {
    long lastGeneration = getGeneration();
    for (long generation = 0; ; generation++) {
      long offset = JobOffsets.fromKafkaOffset(generation, kafkaOffset);
      if (generation == lastGeneration
          || JobOffsets.getGeneration(skipOmitted(offset)) == generation) {
        return offset;
      }
    }
  }

  private long findRangeEnd(long offset, ToLongFunction<AcceptedGap> endOfGap) {
    long endOffset = offset;
    for (AcceptedGap gap : gaps) {
      if (gap.fromOffset() <= offset) {
        endOffset = Math.max(endOffset, endOfGap.applyAsLong(gap));
      }
    }
    return endOffset;
  }
}

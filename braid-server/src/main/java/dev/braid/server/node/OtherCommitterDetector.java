package dev.braid.server.node;

import dev.braid.connectors.kafka.GroupOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a cluster that may run on a copy of the store from overwriting the offsets that a running
 * cluster commits to one consumer group. See journal/bugs/copy-commits-group-offsets.md.
 */
final class OtherCommitterDetector {
  private static final Logger LOG = LoggerFactory.getLogger(OtherCommitterDetector.class);

  /** A running cluster commits at least twice in this time. */
  private static final long OBSERVATION_NANOS = TimeUnit.SECONDS.toNanos(25);

  /** A cluster that was seen committing may be restarting, or may have lost Kafka. */
  private static final long ABSENCE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final String groupId;

  /** The last commit of another cluster that was read for each partition. */
  private final Map<Integer, GroupOffset> otherOffsets = new HashMap<>();

  private @Nullable CommitSignature lastSignature;
  private long observationEndNanos;
  private long absenceEndNanos;
  private boolean hasLoggedConflict;

  OtherCommitterDetector(String groupId, long nowNanos) {
    this.groupId = groupId;
    observationEndNanos = nowNanos;
    absenceEndNanos = nowNanos;
  }

  /** Takes the group's current offsets, and returns whether {@code partitions} may be committed. */
  synchronized boolean checkCommit(
      Set<Integer> partitions,
      Map<Integer, GroupOffset> committedOffsets,
      CommitSignature signature,
      long nowNanos) {
    if (!signature.equals(lastSignature)) {
      // This cluster's own earlier commits may now count as those of another one.
      otherOffsets.clear();
      lastSignature = signature;
    }
    boolean overwritesOtherOffset = false;
    for (Map.Entry<Integer, GroupOffset> committed : committedOffsets.entrySet()) {
      if (signature.matchesMetadata(committed.getValue().metadata())) {
        continue;
      }
      overwritesOtherOffset |= partitions.contains(committed.getKey());
      GroupOffset previous = otherOffsets.put(committed.getKey(), committed.getValue());
      if (previous == null) {
        observationEndNanos = nowNanos + OBSERVATION_NANOS;
      } else if (!previous.equals(committed.getValue())) {
        recordOtherCommit(nowNanos);
      }
    }
    return !overwritesOtherOffset
        || (nowNanos - observationEndNanos >= 0 && nowNanos - absenceEndNanos >= 0);
  }

  /**
   * Returns whether another cluster has signed any of {@code committedOffsets}. That cluster may be
   * a stopped original, which no observation tells from this cluster's own predecessor.
   */
  synchronized boolean checkOtherSignature(
      Map<Integer, GroupOffset> committedOffsets, CommitSignature signature) {
    boolean hasConflict =
        committedOffsets.values().stream()
            .anyMatch(committed -> signature.conflictsWithMetadata(committed.metadata()));
    if (hasConflict && !hasLoggedConflict) {
      LOG.warn(
          "Coordinators with other data directories have committed to the consumer group {}. This"
              + " worker commits nothing there until `braid repair JOB --take-over`, which affects"
              + " only lag tools",
          groupId);
    }
    hasLoggedConflict = hasConflict;
    return hasConflict;
  }

  private void recordOtherCommit(long nowNanos) {
    if (nowNanos - absenceEndNanos >= 0) {
      LOG.warn(
          "Another cluster or tool commits to the consumer group {}. This worker commits nothing"
              + " there until that has stopped for 10 minutes, which affects only lag tools",
          groupId);
    }
    absenceEndNanos = nowNanos + ABSENCE_TIMEOUT_NANOS;
  }
}

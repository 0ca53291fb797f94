package dev.braid.core.source;

import dev.braid.core.channel.SourceProgress;
import dev.braid.core.channel.TruncationStatus;
import dev.braid.core.routing.HotSetHistory;
import dev.braid.core.task.TaskContext;
import java.util.List;
import java.util.Map;

/**
 * What a {@link ReplayTask} takes from the source task of its epoch. It holds no deltas.
 *
 * @param progress the source's last progress, whose head may be unknown
 * @param trimOffset a receiver with a lower cursor has lost saved state
 * @param hotSets the replay task derives any other hot set from the records of the previous block
 * @param checkedLeaderEpoch see {@link TruncationEvidence#getCheckedLeaderEpoch}
 */
public record ReplayBasis(
    SourceProgress progress,
    long trimOffset,
    HotSetHistory hotSets,
    LeaderEpochHistory leaderEpochs,
    int checkedLeaderEpoch) {
  static final long UNKNOWN_TRIM_OFFSET = -1;

  /** Returns the basis of an epoch that has not restored its checkpoint. */
  public static ReplayBasis createEmpty(TaskContext context) {
    return new ReplayBasis(
        new SourceProgress(
            SourceProgress.UNKNOWN_HEAD,
            0,
            0,
            0,
            false,
            false,
            TruncationStatus.CHECKING,
            List.of(),
            0,
            0,
            null,
            Map.of()),
        UNKNOWN_TRIM_OFFSET,
        HotSetHistory.createEmpty(),
        new LeaderEpochHistory(context.getTopology().describePartition(context.getId().index())),
        /* checkedLeaderEpoch= */ 0);
  }

  public boolean hasHead() {
    return progress.head() != SourceProgress.UNKNOWN_HEAD;
  }
}

package dev.braid.core.aggregate;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.GapCoverage;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskStore;
import java.util.BitSet;
import java.util.List;

/**
 * Stops a partial task whose replay skips a source's gap, if an owner has applied that gap and has
 * changes that the task's checkpoint lacks. The task's rows would lower that owner's slots.
 */
final class SkippedGapCheck {
  private final TaskContext context;
  private final TaskStore store;
  private final long restoredStamp;
  private final BitSet skippedGapIndexes = new BitSet(0);

  /** By edge, the {@link GapCoverage#gapCount} of the owner's last status. */
  private final int[] checkedGapCounts;

  private int gapCount;

  /** {@code restoredStamp} is the stamp of the last change in the task's checkpoint, or 0. */
  SkippedGapCheck(TaskContext context, TaskStore store, int edgeCount, long restoredStamp) {
    this.context = context;
    this.store = store;
    this.restoredStamp = restoredStamp;
    this.checkedGapCounts = new int[edgeCount];
  }

  /** Must be called before the {@code cursors} of a replay skip a new gap of the topology. */
  void addNewGaps(long[] cursors) {
    List<AcceptedGap> gaps = context.getTopology().repairs().gaps();
    for (; gapCount < gaps.size(); gapCount++) {
      AcceptedGap gap = gaps.get(gapCount);
      if (AppliedGaps.isSourceGap(context, gap)
          && !AppliedGaps.isPassed(gap, cursors)
          && mayHaveRestoredBackup(gap)) {
        skippedGapIndexes.set(gapCount);
      }
    }
  }

  void checkStatus(int edge, long coveredStamp, GapCoverage coverage) {
    for (int gapIndex : coverage.appliedGapIndexes()) {
      if (skippedGapIndexes.get(gapIndex)
          && coveredStamp > restoredStamp
          && ChangeLog.getEpoch(coveredStamp) < context.getEpoch()) {
        AcceptedGap gap = context.getTopology().repairs().gaps().get(gapIndex);
        throw new PermanentFailureException(
            "the task's saved state lacks events that an aggregate task has counted, and its replay skips an accepted gap that ends at offset %d of partition %d"
                .formatted(JobOffsets.toKafkaOffset(gap.toOffset()), gap.source().index()),
            Diagnosis.ofKind(Diagnosis.Kind.STATE_LOST));
      }
    }
    checkedGapCounts[edge] = coverage.gapCount();
  }

  /** Returns whether the owner of {@code edge} has reported on all gaps that the replay skips. */
  boolean isEdgeChecked(int edge) {
    return checkedGapCounts[edge] >= skippedGapIndexes.length();
  }

  /**
   * After a mere crash, a gap takes only unsaved events, and a reset would lose more. A checkpoint
   * of the preceding epoch can be a copy of a backup, which is assumed only if the source has lost
   * its state.
   */
  private boolean mayHaveRestoredBackup(AcceptedGap gap) {
    return store.getRestoredCheckpoint().isPresent()
        && (gap.cause() == Diagnosis.Kind.STATE_LOST || !store.isRestoredFromPredecessor());
  }
}

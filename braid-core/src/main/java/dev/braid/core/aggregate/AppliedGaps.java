package dev.braid.core.aggregate;

import dev.braid.core.channel.GapCoverage;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.task.TaskContext;
import java.util.ArrayList;
import java.util.List;

/**
 * The gaps of sources whose records an owner had applied before their acceptance. Its slots may
 * count events of those gaps, which the {@link SkippedGapCheck} of each partial task must know.
 */
final class AppliedGaps {
  private record Entry(int edge, int gapIndex, AcceptedGap gap) {}

  private final TaskContext context;
  private final List<Entry> entries = new ArrayList<>(0);
  private int gapCount;

  /** {@code gapCount} is the number of gaps that the owner knew at its restored checkpoint. */
  AppliedGaps(TaskContext context, int gapCount) {
    this.context = context;
    this.gapCount = gapCount;
  }

  /** Must be called before the owner's {@code cursors} skip a new gap of the topology. */
  void addNewGaps(long[] cursors, boolean hasSlots) {
    List<AcceptedGap> gaps = context.getTopology().repairs().gaps();
    for (; gapCount < gaps.size(); gapCount++) {
      AcceptedGap gap = gaps.get(gapCount);
      if (hasSlots && isSourceGap(context, gap) && isPassed(gap, cursors)) {
        for (int edge = 0; edge < context.getTopology().parallelism().fanOut(); edge++) {
          entries.add(new Entry(edge, gapCount, gap));
        }
      }
    }
  }

  /** Declares that the partial task of {@code edge} has sent its rows as of {@code cursors}. */
  void removePassedGaps(int edge, long[] cursors) {
    entries.removeIf(entry -> entry.edge() == edge && isPassed(entry.gap(), cursors));
  }

  GapCoverage describeCoverage(int edge) {
    return new GapCoverage(
        gapCount,
        entries.stream().filter(entry -> entry.edge() == edge).map(Entry::gapIndex).toList());
  }

  /** Returns whether a source of the task omits {@code gap} for all its receivers. */
  static boolean isSourceGap(TaskContext context, AcceptedGap gap) {
    return gap.tasks().isEmpty()
        && gap.source().stage() == context.getTopology().findGroup(context.getId().stage());
  }

  static boolean isPassed(AcceptedGap gap, long[] cursors) {
    int partition = gap.source().index();
    return partition < cursors.length && cursors[partition] >= gap.toOffset();
  }
}

package dev.braid.core.repair;

import dev.braid.base.runtime.Diagnosis.Kind;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.KeyRouter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the events that a receiver's lost state had counted, and that its replay lacks because of
 * the repair of another task.
 */
final class ReplayLosses {
  private record Loss(TaskId source, long fromOffset, long toOffset, Kind cause) {}

  private final JobTopology job;
  private final Repairs repairs;
  private final Map<Loss, Set<TaskId>> receiversByLoss = new LinkedHashMap<>();

  private ReplayLosses(JobTopology job, List<AcceptedGap> gaps) {
    this.job = job;
    this.repairs = new Repairs(gaps, Map.of());
  }

  /**
   * Returns one gap for each lost range.
   *
   * @param gaps all gaps of the job, including those of this repair
   */
  static List<AcceptedGap> listLosses(
      JobTopology job, List<TaskReport> failures, List<AcceptedGap> gaps, long wallMillis) {
    ReplayLosses losses = new ReplayLosses(job, gaps);
    failures.forEach(failure -> losses.addLosses(failure.task(), failure.diagnosis().kind()));
    List<AcceptedGap> newGaps = new ArrayList<>();
    losses.receiversByLoss.forEach(
        (loss, receivers) ->
            newGaps.add(
                AcceptedGap.ofReceivers(
                    loss.source(),
                    List.copyOf(receivers),
                    loss.fromOffset(),
                    loss.toOffset(),
                    loss.cause(),
                    wallMillis)));
    return newGaps;
  }

  private void addLosses(TaskId task, Kind failure) {
    boolean precedesReset =
        failure == Kind.SPLIT_EVENTS_LOST
            || (failure == Kind.STATE_LOST && task.kind() == TaskKind.AGGREGATE);
    boolean mayPrecedeGap = failure == Kind.SPLIT_EVENTS_LOST || failure == Kind.STATE_PRECEDES_GAP;
    for (int partition = 0; partition < job.countSources(); partition++) {
      TaskId source = TaskId.ofSource(job.findGroup(task.stage()), partition);
      if (precedesReset) {
        addSplitEventLoss(task, source);
      }
      if (mayPrecedeGap) {
        addOmittedRanges(task, source);
      }
    }
  }

  /** The replay routes these events to a partial task that has continued after them. */
  private void addSplitEventLoss(TaskId owner, TaskId source) {
    long startOffset = job.getGroup(source.stage()).startOffsets().get(source.index());
    long resetOffset =
        repairs.findResetOffset(new KeyRouter(job).listCandidates(owner), source.index());
    if (resetOffset > startOffset) {
      addLoss(owner, new Loss(source, startOffset, resetOffset, Kind.SPLIT_EVENTS_LOST));
    }
  }

  /** Names even the ranges that were accepted for the receiver, since its backup may be older. */
  private void addOmittedRanges(TaskId receiver, TaskId source) {
    for (AcceptedGap gap : repairs.gaps()) {
      if (!gap.source().equals(source) || !gap.omitsRecordsFor(source.stage(), receiver)) {
        continue;
      }
      // A rebuilt source omits deleted records. For a receiver, STATE_LOST would mean a rebuild.
      Kind cause = gap.cause() == Kind.STATE_LOST ? Kind.DELETED : gap.cause();
      addLoss(receiver, new Loss(source, gap.fromOffset(), gap.toOffset(), cause));
    }
  }

  private void addLoss(TaskId receiver, Loss loss) {
    receiversByLoss.computeIfAbsent(loss, absent -> new LinkedHashSet<>()).add(receiver);
  }
}

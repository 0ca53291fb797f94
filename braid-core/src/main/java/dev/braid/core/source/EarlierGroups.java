package dev.braid.core.source;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.InputRules;
import dev.braid.core.record.RecordEvaluator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells the source of added views whether the source of earlier views counts a record as rejected
 * or unmatched too, so that the job's totals count it once. By R1 it can derive that from the job
 * and the record, without asking the other source. An instance is not thread-safe.
 */
final class EarlierGroups {
  /** How a source counts a record. A record can be both rejected and unmatched. */
  record Outcome(boolean isRejected, boolean isUnmatched) {
    static final Outcome UNCOUNTED = new Outcome(false, false);

    Outcome unionWith(Outcome other) {
      return new Outcome(isRejected || other.isRejected, isUnmatched || other.isUnmatched);
    }

    Outcome intersectWith(Outcome other) {
      return new Outcome(isRejected && other.isRejected, isUnmatched && other.isUnmatched);
    }
  }

  /** The two outcomes differ only for a record whose rules a pending switch leaves open. */
  record Overlap(Outcome certain, Outcome possible) {
    static final Overlap NONE = new Overlap(Outcome.UNCOUNTED, Outcome.UNCOUNTED);
  }

  private record EvaluatorKey(InputRules rules, int reachedSwitchCount) {}

  private final class Group {
    private final JobTopology topology;
    private final long startOffset;
    private final PartitionRules rules;
    private final PartitionGaps gaps;
    private final Map<EvaluatorKey, RecordEvaluator> evaluators = new HashMap<>();

    Group(JobTopology topology, int partition) {
      this.topology = topology;
      this.startOffset = topology.input().startOffsets().get(partition);
      this.rules = PartitionRules.of(topology, partition);
      this.gaps = new PartitionGaps(topology, partition);
    }

    Overlap evaluateRecord(RecordBatch records, int index) {
      // A group that was added after a repair counts the generations of its offsets from zero.
      long offset = gaps.findJobOffset(JobOffsets.toKafkaOffset(records.offsets()[index]));
      if (offset < startOffset || gaps.skipOmitted(offset) > offset) {
        return Overlap.NONE;
      }
      Outcome outcome = applyRules(records, index, rules.getRules(offset), offset);
      Outcome alternative = outcome;
      if (rules.isSwitchPending()) {
        alternative = applyRules(records, index, rules.laterRules(), offset);
      } else if (rules.aggregates().awaitsProposal()) {
        alternative = applyRules(records, index, rules.getRules(offset), Long.MAX_VALUE);
      }
      return new Overlap(outcome.intersectWith(alternative), outcome.unionWith(alternative));
    }

    private Outcome applyRules(
        RecordBatch records, int index, InputRules recordRules, long planOffset) {
      try {
        RecordEvaluator evaluator =
            evaluators.computeIfAbsent(
                new EvaluatorKey(recordRules, rules.aggregates().countReachedSwitches(planOffset)),
                key ->
                    new RecordEvaluator(
                        rules.aggregates().selectPlan(topology.plan(), planOffset), recordRules));
        evaluator.setSchemas(records.schemas());
        evaluator.setProgressListener(onProgress);
        String reason =
            evaluator.evaluateRecord(
                records.valueArrays()[index],
                records.valueStarts()[index],
                records.valueLengths()[index],
                (view, key, keyOffset, keyLength, delta, blobs) -> {});
        evaluator.releaseRecords();
        return new Outcome(reason != null, evaluator.isUnmatched());
      } catch (PermanentFailureException functionFailure) {
        // A function of these views stops their own source, which therefore does not count the
        // record.
        return Outcome.UNCOUNTED;
      }
    }
  }

  private final List<Group> groups = new ArrayList<>(0);
  private @Nullable JobTopology job;
  private Runnable onProgress = () -> {};

  void setProgressListener(Runnable listener) {
    onProgress = listener;
  }

  /**
   * Selects the active groups before that of {@code source}. {@code wholeJob} has all groups.
   * Returns whether it differs from the last one.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean setJob(JobTopology wholeJob, TaskId source) {
    if (wholeJob == job) {
      return false;
    }
    job = wholeJob;
    groups.clear();
    for (int group : wholeJob.listActiveGroups()) {
      if (group < source.stage()) {
        groups.add(new Group(wholeJob.selectGroup(group), source.index()));
      }
    }
    return true;
  }

  /** Returns how any of the earlier groups counts the record at {@code index}. */
  Overlap evaluateRecord(RecordBatch records, int index) {
    Outcome certain = Outcome.UNCOUNTED;
    Outcome possible = Outcome.UNCOUNTED;
    for (Group group : groups) {
      Overlap overlap = group.evaluateRecord(records, index);
      certain = certain.unionWith(overlap.certain());
      possible = possible.unionWith(overlap.possible());
    }
    return new Overlap(certain, possible);
  }
}

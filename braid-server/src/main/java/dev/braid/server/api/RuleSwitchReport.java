package dev.braid.server.api;

import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a source of a job from an earlier release takes the current input rules. docs/http.md
 * defines the fields.
 */
record RuleSwitchReport(String task, int partition, @Nullable Long offset, String state) {
  private static final int MAX_SWITCH_COUNT = 1_000;

  private enum State {
    PENDING,
    SCHEDULED,
    REACHED
  }

  static List<RuleSwitchReport> describeSwitches(JobTopology job, JobStatistics statistics) {
    return job.ruleSwitches().offsets().keySet().stream()
        .filter(packedSource -> !job.isDropped(TaskId.unpack(packedSource)))
        .limit(MAX_SWITCH_COUNT)
        .map(packedSource -> describeSwitch(job, TaskId.unpack(packedSource), statistics))
        .toList();
  }

  private static RuleSwitchReport describeSwitch(
      JobTopology job, TaskId source, JobStatistics statistics) {
    PartitionRules rules = job.ruleSwitches().getRules(source);
    String task = job.getTaskName(source);
    if (rules.isSwitchPending()) {
      return new RuleSwitchReport(task, source.index(), null, Labels.formatEnum(State.PENDING));
    }
    PartitionGaps gaps = new PartitionGaps(job.selectGroup(source.stage()), source.index());
    Long position = statistics.getValues(source).get(TaskMetric.POSITION);
    boolean isReached = position != null && gaps.findJobOffset(position) >= rules.switchOffset();
    return new RuleSwitchReport(
        task,
        source.index(),
        JobOffsets.toKafkaOffset(rules.switchOffset()),
        Labels.formatEnum(isReached ? State.REACHED : State.SCHEDULED));
  }
}

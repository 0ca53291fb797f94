package dev.braid.server.api;

import dev.braid.core.job.AggregateSwitch;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the columns with the aggregates of one update begin, in a {@link JobReport}. docs/jobs.md
 * defines the phases.
 *
 * @param startOffsets the first counted Kafka offset by source index, or null while it is unknown
 */
record AppendReport(
    String view,
    List<String> columns,
    String phase,
    @Nullable String startTime,
    List<@Nullable Long> startOffsets) {
  private enum Phase {
    PREPARING,
    SWITCHING,
    COUNTING
  }

  static List<AppendReport> describeAppends(JobTopology job) {
    return job.ruleSwitches().aggregateSwitches().stream()
        .filter(each -> !job.plan().views().get(each.view()).isDropped())
        .map(each -> describeAppend(job, each))
        .toList();
  }

  private static AppendReport describeAppend(JobTopology job, AggregateSwitch change) {
    ViewPlan view = job.plan().views().get(change.view());
    List<@Nullable Long> startOffsets = new ArrayList<>();
    for (int sourceIndex = 0; sourceIndex < job.countSources(); sourceIndex++) {
      long offset = change.getOffset(sourceIndex);
      startOffsets.add(
          offset == PartitionRules.PENDING_OFFSET ? null : JobOffsets.toKafkaOffset(offset));
    }
    Phase startedPhase = change.isComplete() ? Phase.COUNTING : Phase.SWITCHING;
    return new AppendReport(
        view.name(),
        view.outputColumns().stream()
            .filter(column -> view.findGeneration(column) == change.generation())
            .map(OutputColumn::name)
            .toList(),
        Labels.formatEnum(change.isPreparing() ? Phase.PREPARING : startedPhase),
        change.isPreparing() ? null : Labels.formatTime(change.wallMillis()),
        startOffsets);
  }
}

package dev.braid.core.coordinator;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.List;
import java.util.Map;

/**
 * A request to add views and sinks to {@code job}.
 *
 * @param plan the whole new job file
 * @param startOffsets where added views start, in the order of the sources of {@code job}; empty if
 *     there are none
 * @param resultsBySink the topic of each added sink, by the sink's name
 * @param recompiledViews see {@link dev.braid.core.job.ViewGroup#recompiledViews}
 */
public record JobUpdate(
    JobTopology job,
    JobPlan plan,
    List<Long> startOffsets,
    Map<String, ResultTopic> resultsBySink,
    List<ViewPlan> recompiledViews) {
  public JobUpdate(
      JobTopology job,
      JobPlan plan,
      List<Long> startOffsets,
      Map<String, ResultTopic> resultsBySink) {
    this(job, plan, startOffsets, resultsBySink, List.of());
  }
}

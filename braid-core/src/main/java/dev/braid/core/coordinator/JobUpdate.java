package dev.braid.core.coordinator;

import dev.braid.core.job.JobFile;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request to add views and sinks to {@code job}.
 *
 * @param plan the whole new job file
 * @param startOffsets where added views start, in the order of the sources of {@code job}; empty if
 *     there are none
 * @param resultsBySink the topic of each added sink, by the sink's name
 * @param recompiledViews see {@link dev.braid.core.job.ViewGroup#recompiledViews}
 * @param file the text of {@code plan}, or null to keep the stored one
 */
public record JobUpdate(
    JobTopology job,
    JobPlan plan,
    List<Long> startOffsets,
    Map<String, ResultTopic> resultsBySink,
    List<ViewPlan> recompiledViews,
    @Nullable JobFile file) {
  public JobUpdate(
      JobTopology job,
      JobPlan plan,
      List<Long> startOffsets,
      Map<String, ResultTopic> resultsBySink) {
    this(job, plan, startOffsets, resultsBySink, List.of(), null);
  }
}

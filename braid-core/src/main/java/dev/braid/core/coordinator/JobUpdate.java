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
 * A request to change the plan of {@code job}.
 *
 * @param plan the whole new job file
 * @param startOffsets where added views start, in the order of the sources of {@code job}; empty if
 *     there are none
 * @param resultsBySink the topic of each added sink, by the sink's name
 * @param recompiledViews see {@link dev.braid.core.job.ViewGroup#recompiledViews}
 * @param file the text of {@code plan}, or null to keep the stored one
 * @param allowsDrop whether to drop the views and sinks of {@code job} that {@code plan} lacks
 */
public record JobUpdate(
    JobTopology job,
    JobPlan plan,
    List<Long> startOffsets,
    Map<String, ResultTopic> resultsBySink,
    List<ViewPlan> recompiledViews,
    @Nullable JobFile file,
    boolean allowsDrop) {
  public JobUpdate(
      JobTopology job,
      JobPlan plan,
      List<Long> startOffsets,
      Map<String, ResultTopic> resultsBySink) {
    this(job, plan, startOffsets, resultsBySink, List.of(), null, false);
  }

  public JobUpdate withAllowedDrop() {
    return new JobUpdate(job, plan, startOffsets, resultsBySink, recompiledViews, file, true);
  }
}

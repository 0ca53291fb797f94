package dev.braid.core.job;

import dev.braid.core.plan.SamplePlans;
import java.util.Collections;
import java.util.List;

/** Topologies of the main job, for the tests of this module. */
public final class SampleTopologies {
  private SampleTopologies() {}

  public static JobTopology createTopology(
      Parallelism parallelism, int resultPartitionCount, int sinkTaskCount) {
    ResultTopic results =
        new ResultTopic("results", Collections.nCopies(resultPartitionCount, 0L), sinkTaskCount);
    return new JobTopology(
        1,
        "pollenfeed",
        "pollenfeed-0",
        SamplePlans.createMainJob(),
        parallelism,
        HotKeyPolicy.DEFAULT,
        new InputTopic("input", List.of(0L, 0L)),
        List.of(results, results));
  }
}

package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.DropPhase;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A dropped view or sink, in a {@link JobReport}. docs/jobs.md defines the phases. */
record DropReport(String kind, String name, String phase) {
  static List<DropReport> describeDrops(JobTopology job) {
    List<DropReport> drops = new ArrayList<>();
    job.plan().views().forEach(view -> addDrop(drops, "view", view.name(), view.drop()));
    job.plan().sinks().forEach(sink -> addDrop(drops, "sink", sink.name(), sink.drop()));
    return drops;
  }

  private static void addDrop(
      List<DropReport> drops, String kind, String name, @Nullable DropPhase phase) {
    if (phase != null) {
      drops.add(new DropReport(kind, name, Labels.formatEnum(phase)));
    }
  }
}

package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.server.api.RejectionLedger.PartitionRejections;
import java.util.List;

/**
 * The number of records that one view lacks because it has rejected them, in a {@link JobReport}.
 */
record ViewRejections(String view, long rejectedCount) {
  static List<ViewRejections> describeViews(JobTopology job, List<PartitionRejections> partitions) {
    return job.plan().listActiveViews().stream()
        .map(
            view ->
                new ViewRejections(
                    job.plan().views().get(view).name(), sumCounts(partitions, view)))
        .toList();
  }

  private static long sumCounts(List<PartitionRejections> partitions, int view) {
    return partitions.stream()
        .mapToLong(entry -> entry.countsByView().getOrDefault(view, 0L))
        .sum();
  }
}

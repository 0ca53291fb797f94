package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ViewGroup;
import dev.braid.core.plan.SourcePlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a view's counts begin.
 *
 * @param startOffsets the first offset that it counts in each partition
 * @param skippedOffsets how many offsets it lacks that another view of the job counts
 */
record ViewStart(String view, String startFrom, List<Long> startOffsets, long skippedOffsets) {
  static List<ViewStart> describeViews(JobTopology job) {
    long[] lowestOffsets = new long[job.countSources()];
    Arrays.setAll(
        lowestOffsets,
        partition ->
            job.listActiveGroups().stream()
                .mapToLong(group -> job.getGroup(group).startOffsets().get(partition))
                .min()
                .orElseThrow());
    List<ViewStart> starts = new ArrayList<>();
    for (int index : job.listActiveGroups()) {
      ViewGroup group = job.getGroup(index);
      long skippedOffsets =
          IntStream.range(0, lowestOffsets.length)
              .mapToLong(
                  partition -> group.startOffsets().get(partition) - lowestOffsets[partition])
              .sum();
      for (String view : Labels.listViewNames(job.selectGroup(index))) {
        starts.add(
            new ViewStart(
                view,
                formatStart(group.source().startMillis()),
                group.startOffsets(),
                skippedOffsets));
      }
    }
    return starts;
  }

  private static String formatStart(long startMillis) {
    if (startMillis == SourcePlan.EARLIEST) {
      return "earliest";
    }
    return startMillis == SourcePlan.LATEST ? "latest" : Labels.formatTime(startMillis);
  }
}

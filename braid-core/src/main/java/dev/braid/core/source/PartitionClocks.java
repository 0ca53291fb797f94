package dev.braid.core.source;

import dev.braid.core.channel.EventTime;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.metadata.StoredClock;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.task.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A source's {@link PartitionClock} for each view that has a retention. */
final class PartitionClocks {
  private final TaskContext context;
  private final List<String> viewNames = new ArrayList<>(0);
  private final List<PartitionClock> clocks = new ArrayList<>(0);

  PartitionClocks(TaskContext context, List<StoredClock> stored) {
    this.context = context;
    JobPlan plan = context.getTopology().plan();
    for (int index = 0; index < plan.views().size(); index++) {
      ViewPlan view = plan.views().get(index);
      if (view.findExpiringWindow().isPresent()) {
        viewNames.add(view.name());
        clocks.add(new PartitionClock(index, stored.get(clocks.size())));
      }
    }
  }

  List<StoredClock> captureState() {
    return clocks.stream().map(PartitionClock::captureState).toList();
  }

  /** Takes the offsets {@code [fromOffset, toOffset)}, which the source has just read. */
  void observeRecords(RecordWindow records, long fromOffset, long toOffset) {
    if (clocks.isEmpty()) {
      return;
    }
    PartitionRules rules = PartitionRules.of(context.getTopology(), context.getId().index());
    List<RecordBatch> batches = records.listBatches(fromOffset, toOffset);
    JobPlan plan = context.getTopology().plan();
    clocks.forEach(clock -> clock.observeRecords(plan, batches, rules, fromOffset, toOffset));
  }

  /** Returns the {@link PartitionMonitor.TimeMark#eventMillis} of a new mark. */
  long[] advanceTimes(long wallMillis) {
    long[] times = new long[clocks.size()];
    Arrays.setAll(times, index -> clocks.get(index).advanceTime(wallMillis));
    return times;
  }

  /** Returns the times as of a {@code mark} that the source has reached. */
  Map<String, EventTime> describeTimes(PartitionMonitor.TimeMark mark) {
    Map<String, EventTime> times = new LinkedHashMap<>();
    for (int index = 0; index < mark.eventMillis().length; index++) {
      times.put(
          viewNames.get(index),
          new EventTime(
              mark.eventMillis()[index],
              clocks.get(index).getLastOffset(),
              mark.nanos(),
              context.getNanos()));
    }
    return times;
  }
}

package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.SampleRecords;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.metadata.StoredClock;
import dev.braid.core.plan.DropPhase;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionClockTest {
  private static final long TIME_MILLIS = 1_799_238_000_000L;
  private static final JobTopology JOB =
      SampleTopologies.createTopology(Parallelism.ofAggregateCount(1), 1, 1);

  @Test
  void timeOfADroppedViewIsNotEvaluated() {
    ViewPlan counts = JOB.plan().views().get(0);
    ViewPlan view =
        new ViewPlan(
            counts.name(),
            counts.layout(),
            counts.filter(),
            counts.keyColumns(),
            counts.aggregates(),
            counts.outputColumns(),
            new WindowPlan(new Expression.NumberLiteral(TIME_MILLIS), 1000, 1000, 0, 1000),
            counts.languageVersion());

    assertThat(sampleTimes(view)).containsExactly(TIME_MILLIS);
    assertThat(sampleTimes(view.withDrop(DropPhase.DROPPED))).isEmpty();
  }

  private static long[] sampleTimes(ViewPlan view) {
    RecordBatch records =
        SampleRecords.createBatch(
            new long[] {0}, 0, 1, offset -> SampleRecords.formatClick("s", "i"));
    PartitionClock clock = new PartitionClock(0, new StoredClock(0, new long[0]));
    clock.observeRecords(
        new JobPlan(JOB.plan().source(), List.of(view), List.of()),
        List.of(records),
        PartitionRules.of(JOB, 0),
        0,
        1);
    return clock.captureState().sampleMillis();
  }
}

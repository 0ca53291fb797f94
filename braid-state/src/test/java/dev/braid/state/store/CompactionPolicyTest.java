package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.StoreSpecification;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.Section;
import dev.braid.state.format.SegmentDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the policy on run sizes alone, with a checkpoint every second. */
class CompactionPolicyTest {
  private static final int SEGMENT_BYTES = 8 << 20;
  private static final int CHECKPOINT_BYTES = 2 << 20;

  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final StoreContext context =
      new StoreContext(
          new StoreEnvironment(
              worker.objects, worker.loop, worker.loop.random, worker.loop, worker.resources),
          new StoreSpecification(TestWorker.PREFIX, 1, TestTask.ADDITION, 0),
          () -> {});
  private final CompactionPolicy policy = new CompactionPolicy(SEGMENT_BYTES);
  private final RunSet runSet = new RunSet(1, 0, List.of());
  private long nowNanos;
  private long checkpointBytes;
  private long compactedBytes;
  private int maxRunCount;

  @ParameterizedTest
  @ValueSource(longs = {6L << 20, 750L << 20, Long.MAX_VALUE})
  void writeAmplificationAndRunCountAreBounded(long stateBytes) {
    for (int checkpoint = 0; checkpoint < 3000; checkpoint++) {
      addCheckpoint(
          worker.loop.random.nextInt(CHECKPOINT_BYTES / 2, 2 * CHECKPOINT_BYTES), stateBytes);
    }

    assertThat(compactedBytes).isLessThan(7 * checkpointBytes);
    assertThat(maxRunCount).isLessThanOrEqualTo(24);
  }

  @Test
  void theLastMinuteOfChangesStaysInSmallRuns() {
    for (int checkpoint = 0; checkpoint < 3000; checkpoint++) {
      addCheckpoint(CHECKPOINT_BYTES, Long.MAX_VALUE);

      long recentBytes =
          runSet.getRuns().stream()
              .filter(run -> nowNanos - run.newestChangeNanos < 60 * TestLoop.SECOND)
              .mapToLong(run -> run.sizeBytes)
              .sum();
      assertThat(recentBytes).isLessThanOrEqualTo(181L * CHECKPOINT_BYTES);
    }
  }

  /** A merge removes no duplicates until its output holds the whole state. */
  private void addCheckpoint(int sizeBytes, long stateBytes) {
    nowNanos += TestLoop.SECOND;
    checkpointBytes += sizeBytes;
    runSet.addNewestRun(createRun(sizeBytes, nowNanos, nowNanos));
    for (List<Run> inputs = policy.chooseInputs(runSet.getRuns(), nowNanos);
        !inputs.isEmpty();
        inputs = policy.chooseInputs(runSet.getRuns(), nowNanos)) {
      long outputBytes = Math.min(stateBytes, Run.sumBytes(inputs));
      compactedBytes += outputBytes;
      runSet.replaceRuns(
          inputs,
          createRun(
              outputBytes,
              inputs.get(inputs.size() - 1).oldestChangeNanos,
              inputs.get(0).newestChangeNanos));
    }
    maxRunCount = Math.max(maxRunCount, runSet.getRuns().size());
  }

  private Run createRun(long sizeBytes, long oldestChangeNanos, long newestChangeNanos) {
    List<Segment> segments = new ArrayList<>();
    for (long remaining = sizeBytes; remaining > 0; remaining -= SEGMENT_BYTES) {
      int dataBytes = (int) Math.min(remaining, SEGMENT_BYTES);
      Section index = new Section(new ObjectName(1, 1, 1), dataBytes, 0, 0);
      segments.add(new Segment(new SegmentDescriptor(0, dataBytes, index), context));
    }
    Run run = new Run(segments, oldestChangeNanos, newestChangeNanos);
    run.isCompactable = true;
    return run;
  }
}

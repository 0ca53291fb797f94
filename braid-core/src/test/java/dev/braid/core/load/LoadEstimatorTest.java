package dev.braid.core.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.braid.core.load.LoadEstimator.Counters;
import dev.braid.core.load.LoadEstimator.TaskCounters;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadEstimatorTest {
  private static final long INTERVAL_NANOS = 3_000_000_000L;

  private Counters counters = new Counters(0, 0, 0, 0, 0, List.of());
  private final LoadEstimator estimator = new LoadEstimator(1, counters);
  private long taskNanos;
  private double waitRate;
  private int epoch = 1;

  @Test
  void newTaskCountsFullyAtOnceAndASpikeOnlyInPart() {
    assertThat(addSamples(1, 0.4, 0.4, 0.4).computeUtilization()).isCloseTo(0.4, within(0.01));
    assertThat(addSamples(1, 1, 1, 1).computeUtilization()).isBetween(0.5, 0.6);
  }

  @Test
  void waitingForACoreRaisesTheUtilizationButNotTheTasksCost() {
    LoadMeasurement load = addSamples(20, 0.9, 0.3, 0.3);

    assertThat(load.computeUtilization()).isCloseTo(0.9, within(0.01));
    assertThat(load.tasks().get(0).totalCores()).isCloseTo(0.3, within(0.01));
  }

  @Test
  void taskIsChargedForOtherThreadsOnlyUpToItsOwnTime() {
    LoadMeasurement load = addSamples(20, 0.1, 0.1, 1.8);

    assertThat(load.tasks().get(0).totalCores()).isCloseTo(0.2, within(0.01));
    assertThat(load.foreignUtilization()).isCloseTo(0.25, within(0.01));
    assertThat(load.computeUtilization()).isCloseTo(0.9, within(0.01));
  }

  @Test
  void waitingForACoreBetweenTheTasksCountsToo() {
    waitRate = 0.72;

    assertThat(addSamples(20, 0.6, 0.2, 0.5).computeUtilization()).isCloseTo(0.92, within(0.01));
  }

  @Test
  void restartedTaskKeepsItsLoad() {
    addSamples(20, 0.5, 0.5, 0.5);
    epoch++;
    taskNanos = 0;

    assertThat(addSamples(2, 0.5, 0.5, 0.5).tasks().get(0).loopCores())
        .isCloseTo(0.5, within(0.01));
  }

  private LoadMeasurement addSamples(
      int sampleCount, double taskRate, double loopCores, double processCores) {
    taskNanos += (long) (taskRate * INTERVAL_NANOS);
    counters =
        new Counters(
            counters.nanos() + INTERVAL_NANOS,
            counters.processCpuNanos() + (long) (processCores * INTERVAL_NANOS),
            counters.machineBusyNanos() + (long) ((processCores + 0.5) * INTERVAL_NANOS),
            counters.loopCpuNanos() + (long) (loopCores * INTERVAL_NANOS),
            counters.loopWaitNanos() + (long) (waitRate * INTERVAL_NANOS),
            List.of(new TaskCounters(1, epoch, 0, taskNanos, 0, 0)));
    LoadMeasurement load = estimator.addSample(counters, 0, 2);
    return sampleCount == 1 ? load : addSamples(sampleCount - 1, taskRate, loopCores, processCores);
  }
}

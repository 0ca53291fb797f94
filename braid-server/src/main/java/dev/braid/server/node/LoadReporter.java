package dev.braid.server.node;

import com.sun.management.OperatingSystemMXBean;
import dev.braid.core.control.EncodedStatistics;
import dev.braid.core.control.StatisticsCodec;
import dev.braid.core.host.TaskHost;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.load.LoadEstimator;
import dev.braid.core.load.LoadEstimator.Counters;
import dev.braid.core.load.LoadEstimator.TaskCounters;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.server.metrics.SampleSet;
import dev.braid.server.runtime.KernelCounters;
import dev.braid.server.runtime.PeriodicThread;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Measures a worker's load and its tasks' statistics every few seconds, for the coordinators and
 * for its own metrics.
 */
final class LoadReporter implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final long TIMEOUT_SECONDS = 10;

  private record LoopSample(long cpuNanos, long waitNanos, List<TaskStatistics> tasks) {}

  private final TaskLoops loops;
  private final BiConsumer<LoadMeasurement, EncodedStatistics> onMeasurement;
  private final SpeedProbe speedProbe = new SpeedProbe();
  private final LoadEstimator estimator;
  private final PeriodicThread thread;
  private volatile LoadMeasurement lastMeasurement = LoadMeasurement.ofTasks(0, 1, List.of());

  /** {@code onMeasurement} also takes the encoded statistics. */
  LoadReporter(
      String nodeId,
      TaskLoops loops,
      BiConsumer<LoadMeasurement, EncodedStatistics> onMeasurement) {
    this.loops = loops;
    this.onMeasurement = onMeasurement;
    estimator = new LoadEstimator(loops.getLoopCount(), readCounters(List.of()));
    thread = new PeriodicThread(nodeId + "-load");
    thread.repeatAction(INTERVAL, this::reportLoad);
  }

  void addSamples(SampleSet samples) {
    LoadMeasurement measurement = lastMeasurement;
    samples.addGauge(
        "utilization_percent",
        "Smoothed use of the worker's cores or of its busiest event loop, whichever is higher.",
        Math.round(100 * measurement.computeUtilization()));
    samples.addGauge(
        "core_speed",
        "Rate at which one core does a fixed computation, or 0 while that is unknown.",
        measurement.speed());
  }

  @Override
  public void close() {
    thread.close();
  }

  private void reportLoad() {
    List<LoopSample> samples =
        loops
            .callAllHosts(LoadReporter::sampleOwnLoop)
            .completeOnTimeout(List.of(), TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
    if (!samples.isEmpty()) {
      lastMeasurement =
          estimator.addSample(
              readCounters(samples),
              speedProbe.measureSpeed(),
              Runtime.getRuntime().availableProcessors());
      onMeasurement.accept(
          lastMeasurement,
          StatisticsCodec.encodeTasks(
              samples.stream().flatMap(sample -> sample.tasks().stream()).toList()));
    }
  }

  private static LoopSample sampleOwnLoop(TaskHost host) {
    return new LoopSample(
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
        KernelCounters.readOwnWaitNanos(),
        host.collectStatistics());
  }

  private static Counters readCounters(List<LoopSample> samples) {
    List<TaskCounters> tasks = new ArrayList<>();
    for (int loopIndex = 0; loopIndex < samples.size(); loopIndex++) {
      for (TaskStatistics task : samples.get(loopIndex).tasks()) {
        // A task that is not loaded keeps its last measurement at the coordinators.
        if (task.values().containsKey(TaskMetric.LOOP_MICROS)) {
          tasks.add(convertStatistics(task, loopIndex));
        }
      }
    }
    return new Counters(
        System.nanoTime(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
        KernelCounters.readMachineBusyNanos(),
        samples.stream().mapToLong(LoopSample::cpuNanos).sum(),
        samples.stream().mapToLong(LoopSample::waitNanos).sum(),
        tasks);
  }

  private static TaskCounters convertStatistics(TaskStatistics task, int loopIndex) {
    Map<TaskMetric, Long> values = task.values();
    return new TaskCounters(
        TaskPlacement.packKey(task.jobId(), task.task()),
        task.epoch(),
        loopIndex,
        TimeUnit.MICROSECONDS.toNanos(values.getOrDefault(TaskMetric.LOOP_MICROS, 0L)),
        TimeUnit.MICROSECONDS.toNanos(values.getOrDefault(TaskMetric.BACKGROUND_MICROS, 0L)),
        values.getOrDefault(TaskMetric.STATE_BYTES, 0L));
  }
}

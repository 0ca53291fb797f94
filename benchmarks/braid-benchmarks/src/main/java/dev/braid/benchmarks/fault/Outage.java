package dev.braid.benchmarks.fault;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Impairs tasks for the context's hold, and measures what that costs the other sources. */
record Outage(FaultContext context) {
  private static final Duration HELD_SAMPLE_PERIOD = Duration.ofMillis(500);
  private static final Duration CATCH_UP_SAMPLE_PERIOD = Duration.ofMillis(50);
  private static final Duration MIN_CATCH_UP_TIMEOUT = Duration.ofMinutes(1);

  FaultOutcome holdTask(String task) throws InterruptedException {
    BraidClient client = context.cluster().openClient();
    Sample start = takeSample(client);
    long releaseNanos = System.nanoTime() + context.hold().toNanos();
    client.restartTask(PollenfeedJob.NAME, task, context.hold());
    Set<String> tasks = Set.of(task);
    return FaultOutcome.ofFailure(tasks, measureOutage(client, start, releaseNanos, tasks, tasks));
  }

  FaultOutcome slowWorker(String worker) throws InterruptedException {
    BraidClient client = context.cluster().openClient();
    Sample start = takeSample(client);
    long releaseNanos = System.nanoTime() + context.hold().toNanos();
    Set<String> tasks = start.tasks().listTasksOn(worker);
    DutyCycle dutyCycle = DutyCycle.startDutyCycle(context.cluster(), worker, releaseNanos);
    try {
      return new FaultOutcome(
          tasks, Set.of(), measureOutage(client, start, releaseNanos, tasks, Set.of()));
    } finally {
      dutyCycle.stopDutyCycle();
    }
  }

  private String measureOutage(
      BraidClient client,
      Sample start,
      long releaseNanos,
      Set<String> affectedTasks,
      Set<String> failedTasks)
      throws InterruptedException {
    Sample release;
    long maxBufferBytes = 0;
    do {
      TimeUnit.NANOSECONDS.sleep(
          Math.min(HELD_SAMPLE_PERIOD.toNanos(), releaseNanos - System.nanoTime()));
      release = takeSample(client);
      maxBufferBytes = Math.max(maxBufferBytes, release.getMaxWorkerBufferBytes());
    } while (System.nanoTime() - releaseNanos < 0);

    long timeoutNanos = MIN_CATCH_UP_TIMEOUT.plus(context.hold()).toNanos();
    Sample latest = release;
    while (!(latest.tasks().hasRecovered(failedTasks, start.tasks())
            && latest.sumMetric("position", source -> true) >= release.eventCount())
        && System.nanoTime() - releaseNanos < timeoutNanos) {
      Thread.sleep(CATCH_UP_SAMPLE_PERIOD.toMillis());
      latest = takeSample(client);
    }
    long catchUpNanos = System.nanoTime() - releaseNanos;
    context.waitUntilWindowEnds();
    return String.format(
        Locale.ROOT,
        "buffer_mib=%d backfilled=%d source_slowdown=%.1f%% catch_up_ms=%d",
        maxBufferBytes >> 20,
        latest.sumMetric("backfilled_records", source -> true)
            - start.sumMetric("backfilled_records", source -> true),
        100 * computeSlowdown(start, release, source -> !affectedTasks.contains(source.id())),
        TimeUnit.NANOSECONDS.toMillis(catchUpNanos));
  }

  /** Returns the share of their input that the selected sources have not read. */
  private static double computeSlowdown(Sample start, Sample end, Predicate<TaskInfo> selection) {
    // The load gives each partition the same share of the events.
    double inputShare =
        (double) start.tasks().listSources().stream().filter(selection).count()
            / start.tasks().listSources().size();
    long readCount = end.sumMetric("position", selection) - start.sumMetric("position", selection);
    return 1 - readCount / (inputShare * (end.eventCount() - start.eventCount()));
  }

  private Sample takeSample(BraidClient client) {
    long eventCount = context.eventCounter().getAsLong();
    return new Sample(eventCount, TaskSnapshot.readTasks(client));
  }

  private record Sample(long eventCount, TaskSnapshot tasks) {
    long sumMetric(String metric, Predicate<TaskInfo> selection) {
      return tasks.listSources().stream()
          .filter(selection)
          .mapToLong(source -> source.metrics().getOrDefault(metric, 0L))
          .sum();
    }

    /** The buffer budget applies to all sources of one worker together. */
    long getMaxWorkerBufferBytes() {
      return tasks.listSources().stream()
          .mapToLong(
              source ->
                  sumMetric(
                      "buffer_bytes", other -> Objects.equals(other.worker(), source.worker())))
          .max()
          .orElse(0);
    }
  }
}

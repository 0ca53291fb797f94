package dev.braid.benchmarks.fault;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Keeps one task down, and measures what that costs the sources. */
record TaskHold(FaultContext context, String task) {
  private static final Duration HELD_SAMPLE_PERIOD = Duration.ofMillis(500);
  private static final Duration CATCH_UP_SAMPLE_PERIOD = Duration.ofMillis(50);
  private static final Duration MIN_CATCH_UP_TIMEOUT = Duration.ofMinutes(1);

  FaultOutcome holdTask() throws InterruptedException {
    BraidClient client = context.cluster().openClient();
    TaskSnapshot start = TaskSnapshot.readTasks(client);
    long startEventCount = context.eventCounter().getAsLong();
    long releaseNanos = System.nanoTime() + context.hold().toNanos();
    client.restartTask(PollenfeedJob.NAME, task, context.hold());

    TaskSnapshot latest;
    long maxBufferBytes = 0;
    do {
      TimeUnit.NANOSECONDS.sleep(
          Math.min(HELD_SAMPLE_PERIOD.toNanos(), releaseNanos - System.nanoTime()));
      latest = TaskSnapshot.readTasks(client);
      maxBufferBytes = Math.max(maxBufferBytes, sumSourceMetric(latest, "buffer_bytes"));
    } while (System.nanoTime() - releaseNanos < 0);
    long writtenCount = context.eventCounter().getAsLong() - startEventCount;
    long readCount = sumSourceMetric(latest, "position") - sumSourceMetric(start, "position");

    long timeoutNanos = MIN_CATCH_UP_TIMEOUT.plus(context.hold()).toNanos();
    while (!latest.hasRecovered(Set.of(task), start)
        && System.nanoTime() - releaseNanos < timeoutNanos) {
      Thread.sleep(CATCH_UP_SAMPLE_PERIOD.toMillis());
      latest = TaskSnapshot.readTasks(client);
    }
    long catchUpNanos = System.nanoTime() - releaseNanos;
    long backfilledCount =
        sumSourceMetric(latest, "backfilled_records")
            - sumSourceMetric(start, "backfilled_records");
    context.waitUntilWindowEnds();
    return new FaultOutcome(
        Set.of(task),
        String.format(
            Locale.ROOT,
            "buffer_mib=%d backfilled=%d source_slowdown=%.1f%% catch_up_ms=%d",
            maxBufferBytes >> 20,
            backfilledCount,
            100 * (1 - (double) readCount / writtenCount),
            TimeUnit.NANOSECONDS.toMillis(catchUpNanos)));
  }

  private static long sumSourceMetric(TaskSnapshot tasks, String metric) {
    return tasks.listSources().stream()
        .mapToLong(source -> source.metrics().getOrDefault(metric, 0L))
        .sum();
  }
}

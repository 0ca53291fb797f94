package dev.braid.server.api;

import dev.braid.base.runtime.Clock;
import dev.braid.server.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest overview of one job. All clients share it, so its cost does not depend on their
 * number, and its refresh interval grows with the job, so the cost per second does not either.
 */
final class OverviewCache {
  /** What the coordinator and the workers say of the job at one time. */
  record Observation(
      JobSnapshot job, JobStatistics statistics, JobReport report, ClusterReport cluster) {}

  private static final long MIN_INTERVAL_MILLIS = 1_000;
  private static final int TASKS_PER_MILLISECOND = 8;

  /** Without clients, the history gets a sample in this many refresh intervals. */
  static final int BACKGROUND_INTERVAL_COUNT = 10;

  private final Clock clock;
  private final Supplier<CompletableFuture<Observation>> observer;
  private final JobHistory history = new JobHistory();
  private @Nullable CompletableFuture<Response> reply;
  private long refreshNanos;
  private long intervalMillis = MIN_INTERVAL_MILLIS;

  OverviewCache(Clock clock, Supplier<CompletableFuture<Observation>> observer) {
    this.clock = clock;
    this.observer = observer;
  }

  CompletableFuture<Response> getOverview() {
    return refreshIfOlder(1);
  }

  CompletableFuture<Response> maybeSampleHistory() {
    return refreshIfOlder(BACKGROUND_INTERVAL_COUNT);
  }

  private synchronized CompletableFuture<Response> refreshIfOlder(int intervalCount) {
    long nowNanos = clock.getNanos();
    long maxAgeNanos = TimeUnit.MILLISECONDS.toNanos(intervalCount * intervalMillis);
    if (reply == null || (reply.isDone() && nowNanos - refreshNanos >= maxAgeNanos)) {
      long wallMillis = clock.getWallMillis();
      refreshNanos = nowNanos;
      reply =
          observer
              .get()
              .thenApply(observation -> recordObservation(nowNanos, wallMillis, observation))
              .thenApply(Response::ofJson);
    }
    return reply;
  }

  private JobOverview recordObservation(long nanos, long wallMillis, Observation observation) {
    JobSnapshot job = observation.job();
    long newIntervalMillis =
        Math.max(MIN_INTERVAL_MILLIS, job.tasks().size() / TASKS_PER_MILLISECOND);
    setInterval(newIntervalMillis);
    // Only one refresh is in progress, so the history needs no lock that an event loop waits for.
    history.addSample(nanos, wallMillis, job, observation.statistics());
    return new JobOverview(
        newIntervalMillis,
        observation.report(),
        observation.cluster(),
        TaskMap.describeTasks(job),
        Labels.listWindowedViewNames(job.getTopology()),
        JobOverview.describeBuffers(job, observation.statistics()),
        history.countSampledAggregates(),
        history.listSamples());
  }

  private synchronized void setInterval(long newIntervalMillis) {
    intervalMillis = newIntervalMillis;
  }
}

package dev.braid.server.api;

import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.server.api.OverviewCache.Observation;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import dev.braid.server.runtime.SystemClock;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** A coordinator's overviews of its jobs. It also samples running jobs while no client asks. */
final class OverviewRoute implements Router.Handler {
  private static final long SAMPLER_PERIOD_SECONDS = 1;

  private final Supplier<ClusterState> clusterState;
  private final Function<String, CompletableFuture<Observation>> observer;
  private final Executor samplerDelay;
  private final Map<Integer, OverviewCache> cachesByJobId = new ConcurrentHashMap<>();

  /** {@code observer} takes a job's name. Sampling ends when {@code executor} discards its work. */
  OverviewRoute(
      Supplier<ClusterState> clusterState,
      Function<String, CompletableFuture<Observation>> observer,
      Executor executor) {
    this.clusterState = clusterState;
    this.observer = observer;
    samplerDelay =
        CompletableFuture.delayedExecutor(SAMPLER_PERIOD_SECONDS, TimeUnit.SECONDS, executor);
  }

  @Override
  public CompletableFuture<Response> handleRequest(Request request) {
    String name = request.getSegment(Routes.JOB);
    JobState job = clusterState.get().findJob(name);
    // For an unknown job the observer fails with the reason, and nothing is cached.
    return (job == null ? createCache(name) : getCache(job.getTopology())).getOverview();
  }

  void scheduleSampling() {
    samplerDelay.execute(this::sampleJobs);
  }

  /** Samples one job at a time. A failed sample leaves a gap in that job's history. */
  private void sampleJobs() {
    ClusterState state = clusterState.get();
    cachesByJobId.keySet().removeIf(jobId -> state.findJob(jobId) == null);
    CompletableFuture<?> pass = CompletableFuture.completedFuture(null);
    for (JobPlacement job : state.listRunningJobs()) {
      OverviewCache cache = getCache(job.getTopology());
      pass = pass.thenCompose(done -> cache.maybeSampleHistory().handle((reply, failure) -> true));
    }
    var unused = pass.thenRun(this::scheduleSampling);
  }

  private OverviewCache getCache(JobTopology job) {
    return cachesByJobId.computeIfAbsent(job.id(), jobId -> createCache(job.name()));
  }

  private OverviewCache createCache(String name) {
    return new OverviewCache(SystemClock.INSTANCE, () -> observer.apply(name));
  }
}

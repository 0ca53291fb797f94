package dev.braid.server.api;

import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.HttpException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides the reply for a job or view that this node does not know. Clients read 404 as "no
 * events", and this node may be stale, so 404 needs a majority of the coordinators to agree and
 * none to object.
 */
final class JobDirectory {
  private static final int MAX_CONCURRENT_LOOKUPS = 64;

  private final NodeClient client;
  private final Supplier<ClusterState> clusterState;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_LOOKUPS);

  JobDirectory(NodeClient client, Supplier<ClusterState> clusterState) {
    this.client = client;
    this.clusterState = clusterState;
  }

  /** Returns the refusal of a request for {@code job}, or for its {@code view} if that is given. */
  CompletableFuture<HttpException> explainMissing(String job, @Nullable String view) {
    if (!permits.tryAcquire()) {
      return CompletableFuture.completedFuture(describeUncertainty(job));
    }
    List<NodeInfo> coordinators = clusterState.get().listCoordinatorNodes();
    return client
        .pollNodes(coordinators, Routes.LIST_JOBS.createTarget(), JobListing.class)
        .whenComplete((listings, failure) -> permits.release())
        .thenApply(listings -> judgeListings(listings, coordinators.size(), job, view));
  }

  static HttpException judgeListings(
      List<JobListing> listings, int coordinatorCount, String job, @Nullable String view) {
    if (2 * listings.size() <= coordinatorCount) {
      return describeUncertainty(job);
    }
    List<JobListing.Entry> entries =
        listings.stream()
            .flatMap(listing -> listing.jobs().stream())
            .filter(entry -> entry.name().equals(job))
            .toList();
    if (entries.isEmpty()) {
      return HttpException.ofNotFound("job '" + job + "' does not exist");
    }
    if (view == null) {
      return describeUncertainty(job);
    }
    if (entries.stream().noneMatch(entry -> entry.views().contains(view))) {
      return HttpException.ofNotFound(
          "job '%s' has no view '%s'; its views are %s"
              .formatted(job, view, entries.get(0).views()));
    }
    String cancelled = Labels.formatEnum(JobStatus.State.CANCELLED);
    return entries.stream().allMatch(entry -> entry.state().equals(cancelled))
        ? HttpException.ofConflict("job '" + job + "' is cancelled; submit it again to resume it")
        : describeUncertainty(job);
  }

  private static HttpException describeUncertainty(String job) {
    return HttpException.ofUnavailable(
        "this node does not know the placement of job '" + job + "'");
  }
}

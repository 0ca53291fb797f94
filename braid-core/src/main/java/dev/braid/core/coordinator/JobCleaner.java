package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the objects of one deleted job at a time, once all its tasks are fenced. */
final class JobCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(JobCleaner.class);
  private static final int MAX_CONCURRENT_DELETES = 16;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ObjectStore store;
  private final Clock clock;
  private final Runnable onProgress;
  private final Deque<String> remainingNames = new ArrayDeque<>();
  private int requestCount;
  private long nextListingNanos;

  /** The last job whose listing was empty. Job ids start at 1. */
  private int cleanedJobId;

  JobCleaner(ObjectStore store, Clock clock, Runnable onProgress) {
    this.store = store;
    this.clock = clock;
    this.onProgress = onProgress;
  }

  /** Lists and deletes the objects of the next job, until a listing is empty. */
  void maybeDeleteObjects(ClusterState state) {
    if (requestCount > 0 || clock.getNanos() < nextListingNanos) {
      return;
    }
    state.getJobs().stream()
        .filter(job -> job.getDefinition().phase() == JobDefinition.Phase.DELETING)
        .filter(JobState::isFullyStopped)
        .findFirst()
        .filter(job -> job.getId() != cleanedJobId)
        .ifPresent(job -> listObjects(job.getTopology()));
  }

  /** Removes the job that has no objects left. */
  void editDraft(StateDraft draft) {
    if (draft.getState().findJob(cleanedJobId) != null) {
      draft.removeJob(cleanedJobId);
    }
  }

  private void listObjects(JobTopology topology) {
    requestCount++;
    store.list(
        "jobs/" + topology.uniqueName() + "/",
        Callback.of(objects -> handleListing(topology.id(), objects), this::handleFailure));
  }

  private void handleListing(int jobId, List<ObjectSummary> objects) {
    if (objects.isEmpty()) {
      cleanedJobId = jobId;
    }
    objects.forEach(object -> remainingNames.add(object.name()));
    completeRequest();
  }

  private void handleFailure(Exception failure) {
    LOG.warn("Cannot delete the objects of a job, retrying: {}", failure.toString());
    remainingNames.clear();
    nextListingNanos = clock.getNanos() + RETRY_DELAY_NANOS;
    completeRequest();
  }

  private void completeRequest() {
    requestCount--;
    while (requestCount < MAX_CONCURRENT_DELETES && !remainingNames.isEmpty()) {
      requestCount++;
      store.delete(
          remainingNames.remove(), Callback.of(name -> completeRequest(), this::handleFailure));
    }
    if (requestCount == 0) {
      onProgress.run();
    }
  }
}

package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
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
  private final SweepSchedule sweeps;
  private int requestCount;
  private long nextListingNanos;

  /** The last job whose listing was empty. Job ids start at 1. */
  private int cleanedJobId;

  JobCleaner(ObjectStore store, Clock clock, Runnable onProgress) {
    this.store = store;
    this.clock = clock;
    this.onProgress = onProgress;
    sweeps = new SweepSchedule(clock);
  }

  void handleStateChange(ClusterState previous, ClusterState current) {
    sweeps.handleStateChange(previous, current);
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
        .ifPresent(
            job -> listObjects(job.getTopology().uniqueName(), () -> cleanedJobId = job.getId()));
  }

  /** Every coordinator does this, because one that has restarted has forgotten the deleted jobs. */
  void maybeDeleteLateObjects() {
    if (requestCount == 0) {
      sweeps.pollDueJob().ifPresent(uniqueName -> listObjects(uniqueName, () -> {}));
    }
  }

  /** Removes the job that has no objects left. */
  void editDraft(StateDraft draft) {
    if (draft.getState().findJob(cleanedJobId) != null) {
      draft.removeJob(cleanedJobId);
    }
  }

  private void listObjects(String uniqueName, Runnable onEmpty) {
    requestCount++;
    store.list(
        "jobs/" + uniqueName + "/",
        Callback.of(objects -> handleListing(objects, onEmpty), this::handleFailure));
  }

  private void handleListing(List<ObjectSummary> objects, Runnable onEmpty) {
    if (objects.isEmpty()) {
      onEmpty.run();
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

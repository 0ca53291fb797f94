package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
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
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the objects of one deleted job at a time, once all its tasks are fenced. */
final class JobCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(JobCleaner.class);
  private static final int MAX_CONCURRENT_DELETES = 16;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A listing that fails only after this time may have too many pages for the store's timeout. */
  private static final long SLOW_LISTING_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ObjectStore store;
  private final Clock clock;
  private final Runnable onProgress;
  private final Deque<String> remainingNames = new ArrayDeque<>();
  private final Deque<String> remainingPrefixes = new ArrayDeque<>();
  private final SweepSchedule sweeps;
  private final JobTombstones tombstones;
  private ClusterState currentState = ClusterState.EMPTY;
  private int requestCount;
  private long nextListingNanos;

  /** The last job whose listing was empty. Job ids start at 1. */
  private int cleanedJobId;

  JobCleaner(ObjectStore store, Clock clock, Runnable onProgress) {
    this.store = store;
    this.clock = clock;
    this.onProgress = onProgress;
    sweeps = new SweepSchedule(clock);
    tombstones = new JobTombstones(store, clock, name -> sweeps.addDeletedJob(name, currentState));
  }

  void handleStateChange(ClusterState previous, ClusterState current) {
    currentState = current;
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
        .ifPresent(this::listJobObjects);
  }

  /** Every coordinator does this, because a tombstone's write can fail. */
  void maybeDeleteLateObjects() {
    if (currentState.getHeader().lastJobId() > currentState.getJobs().size()) {
      tombstones.maybeListTombstones();
    }
    if (requestCount == 0) {
      sweeps
          .pollDueJob()
          .ifPresent(
              uniqueName -> {
                remainingPrefixes.add(formatBackupPrefix(uniqueName));
                listObjects(formatPrefix(uniqueName), () -> {}, this::handleFailure);
              });
    }
  }

  /** Removes the job that has no objects left. */
  void editDraft(StateDraft draft) {
    if (draft.getState().findJob(cleanedJobId) != null) {
      draft.removeJob(cleanedJobId);
    }
  }

  private static String formatPrefix(String uniqueName) {
    return "jobs/" + uniqueName + "/";
  }

  private static String formatBackupPrefix(String uniqueName) {
    return "backups/" + uniqueName + "/";
  }

  private void listJobObjects(JobState job) {
    JobTopology topology = job.getTopology();
    Runnable onCleaned =
        () -> {
          cleanedJobId = job.getId();
          tombstones.storeTombstone(topology);
        };
    listTaskObjects(
        topology,
        formatPrefix(topology.uniqueName()),
        topology::getStoragePrefix,
        () ->
            listTaskObjects(
                topology,
                formatBackupPrefix(topology.uniqueName()),
                topology::getBackupPrefix,
                onCleaned));
  }

  /** If the job's listing times out, its tasks are deleted separately before the next one. */
  private void listTaskObjects(
      JobTopology topology,
      String jobPrefix,
      Function<TaskId, String> getTaskPrefix,
      Runnable onEmpty) {
    long startNanos = clock.getNanos();
    listObjects(
        jobPrefix,
        onEmpty,
        failure -> {
          if (clock.getNanos() - startNanos < SLOW_LISTING_NANOS) {
            handleFailure(failure);
          } else {
            topology.listTasks().forEach(task -> remainingPrefixes.add(getTaskPrefix.apply(task)));
            completeRequest();
          }
        });
  }

  private void listObjects(String prefix, Runnable onEmpty, Consumer<Exception> onFailure) {
    requestCount++;
    store.list(prefix, Callback.of(objects -> handleListing(objects, onEmpty), onFailure));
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
    remainingPrefixes.clear();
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
    while (requestCount < MAX_CONCURRENT_DELETES && !remainingPrefixes.isEmpty()) {
      listObjects(remainingPrefixes.remove(), () -> {}, this::handleFailure);
    }
    if (requestCount == 0) {
      onProgress.run();
    }
  }
}

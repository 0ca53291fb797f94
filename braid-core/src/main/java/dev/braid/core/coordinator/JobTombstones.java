package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobTopology;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores an empty object for each of the last deleted jobs, so that the {@link SweepSchedule}
 * outlasts a restart of all coordinators. Its name is the job's id and unique name.
 */
final class JobTombstones {
  private static final Logger LOG = LoggerFactory.getLogger(JobTombstones.class);
  private static final String PREFIX = "cluster/deleted-jobs/";
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ObjectStore store;
  private final Clock clock;
  private final Consumer<String> onDeletedJob;
  private long nextListingNanos;

  /** {@code onDeletedJob} gets the unique name of each tombstone. */
  JobTombstones(ObjectStore store, Clock clock, Consumer<String> onDeletedJob) {
    this.store = store;
    this.clock = clock;
    this.onDeletedJob = onDeletedJob;
  }

  /** A failure does not delay the deletion, which may be what frees a full store. */
  void storeTombstone(JobTopology job) {
    store.put(
        String.format(Locale.ROOT, "%s%010d-%s", PREFIX, job.id(), job.uniqueName()),
        new byte[0],
        Callback.of(tag -> nextListingNanos = 0, JobTombstones::logFailure));
  }

  /** Lists the tombstones once after the start and after each new one, and deletes the oldest. */
  void maybeListTombstones() {
    if (clock.getNanos() >= nextListingNanos) {
      nextListingNanos = Clock.NEVER;
      store.list(
          PREFIX,
          Callback.of(
              this::handleListing,
              failure -> nextListingNanos = clock.getNanos() + RETRY_DELAY_NANOS));
    }
  }

  private void handleListing(List<ObjectSummary> objects) {
    for (int index = 0; index < objects.size(); index++) {
      String name = objects.get(index).name();
      int separatorIndex = name.indexOf('-', PREFIX.length());
      if (index < objects.size() - SweepSchedule.MAX_JOB_COUNT) {
        store.delete(name, Callback.of(deleted -> {}, JobTombstones::logFailure));
      } else if (separatorIndex >= 0 && separatorIndex < name.length() - 1) {
        onDeletedJob.accept(name.substring(separatorIndex + 1));
      }
    }
  }

  private static void logFailure(Exception failure) {
    LOG.warn("Cannot update {}: {}", PREFIX, failure.toString());
  }
}

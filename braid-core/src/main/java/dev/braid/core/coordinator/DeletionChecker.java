package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.core.job.JobTopology;

/** Looks for deleted records in the result topics of a job whose tasks are ready to stop. */
public interface DeletionChecker {
  /**
   * Completes with whether Kafka has deleted no row that {@code job} counts as written. It fails if
   * the check must be repeated, as it must after {@link Commands#rewriteResults}.
   */
  void checkTopics(JobTopology job, Callback<Boolean> callback);
}

package dev.braid.server.api;

import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Notices that one job's results stay old although its tasks advance. An initial backlog has no
 * known age, and so does not count. It is not thread-safe.
 */
final class StalenessMonitor {
  private static final long MAX_AGE_MILLIS = 30_000;

  /** After an outage, results are old for a moment although nothing is wrong any more. */
  private static final long CONFIRMATION_MILLIS = 10_000;

  private static final long NEVER = Long.MAX_VALUE;

  private long staleSinceMillis = NEVER;

  /** Call it while the job recovers or has another problem, which explains the staleness. */
  void resetStaleness() {
    staleSinceMillis = NEVER;
  }

  /** Returns a sentence about the old results, if every call has found some for a while. */
  Optional<String> checkStaleness(
      JobSnapshot job, JobStatistics statistics, List<SinkLag> sinks, long wallMillis) {
    Optional<String> staleness =
        describeOldViews(statistics, wallMillis).or(() -> describeOldTopic(job, sinks));
    staleSinceMillis = staleness.isEmpty() ? NEVER : Math.min(staleSinceMillis, wallMillis);
    return staleness.filter(sentence -> wallMillis - staleSinceMillis >= CONFIRMATION_MILLIS);
  }

  private static Optional<String> describeOldViews(JobStatistics statistics, long wallMillis) {
    return statistics
        .summarizeMetric(TaskKind.AGGREGATE, TaskMetric.COMPLETE_THROUGH_MILLIS)
        .filter(times -> times.getMin() > 0)
        .map(times -> wallMillis - statistics.computeMaxAgeMillis() - times.getMin())
        .filter(ageMillis -> ageMillis >= MAX_AGE_MILLIS)
        .map(
            ageMillis ->
                "Results are up to %d s old."
                    .formatted(TimeUnit.MILLISECONDS.toSeconds(ageMillis)));
  }

  private static Optional<String> describeOldTopic(JobSnapshot job, List<SinkLag> sinks) {
    List<Integer> sinkIndexes = job.getTopology().plan().listActiveSinks();
    for (int index = 0; index < sinks.size(); index++) {
      Long lagMillis = sinks.get(index).lagMs();
      // A change may just miss one commit, and then waits for the next.
      long intervalMillis =
          job.getTopology().plan().sinks().get(sinkIndexes.get(index)).commitIntervalMillis();
      if (lagMillis != null && lagMillis >= MAX_AGE_MILLIS + 2 * intervalMillis) {
        return Optional.of(
            "Topic '%s' is %d s behind."
                .formatted(sinks.get(index).topic(), TimeUnit.MILLISECONDS.toSeconds(lagMillis)));
      }
    }
    return Optional.empty();
  }
}

package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.plan.SinkPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Notices that a job's input is the result topic of another job of the cluster, and that this topic
 * is behind. The reading job then looks current, but lacks events. It is thread-safe.
 */
final class InputJobMonitor {
  /** Above the duration of an ordinary recovery. */
  private static final long MAX_AGE_MILLIS = 10_000;

  private record SinkKey(int jobId, String sink) {}

  /**
   * At {@code sampleMillis}, the topic was known to be complete through {@code completeMillis}. The
   * first sample counts as complete, so that a starting job is not reported at once.
   */
  private record Progress(long completeMillis, long sampleMillis) {}

  private final Map<SinkKey, Progress> progressBySink = new HashMap<>();
  private List<JobDefinition> jobs = List.of();

  /** {@code newJobs} are all jobs of the cluster. */
  synchronized void recordJobs(List<JobDefinition> newJobs) {
    jobs = newJobs;
    progressBySink
        .keySet()
        .removeIf(
            key ->
                jobs.stream().noneMatch(job -> job.topology().id() == key.jobId && isRunning(job)));
  }

  synchronized void recordSinkLags(JobTopology job, List<SinkLag> sinks, long wallMillis) {
    for (SinkLag sink : sinks) {
      Long lagMillis = sink.minimumLagMs();
      progressBySink.compute(
          new SinkKey(job.id(), sink.sink()),
          (key, last) ->
              new Progress(
                  last == null
                      ? wallMillis
                      : Math.max(
                          last.completeMillis, lagMillis == null ? 0 : wallMillis - lagMillis),
                  wallMillis));
    }
  }

  /** Returns a sentence about an input topic of {@code reader} whose writing job is behind. */
  synchronized Optional<String> findDelayedInput(JobTopology reader) {
    return findDelayedInput(reader, new HashSet<>());
  }

  private Optional<String> findDelayedInput(JobTopology reader, Set<Integer> visitedJobIds) {
    if (!visitedJobIds.add(reader.id())) {
      return Optional.empty();
    }
    List<String> inputIds = reader.input().listTopicIds();
    for (JobDefinition job : jobs) {
      JobTopology writer = job.topology();
      for (int index : writer.plan().listActiveSinks()) {
        SinkPlan sink = writer.plan().sinks().get(index);
        Optional<String> delay =
            inputIds.contains(writer.results().get(index).topicId())
                ? describeDelay(job, sink)
                    .or(
                        () ->
                            findDelayedInput(writer, visitedJobIds)
                                .map(unused -> "itself reads a job that is behind"))
                : Optional.empty();
        if (delay.isPresent()) {
          return Optional.of(
              "Input topic '%s' is written by job '%s', which %s. The rows lack the events that it has not passed on, whatever their complete_through is"
                  .formatted(sink.topic(), writer.name(), delay.get()));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> describeDelay(JobDefinition job, SinkPlan sink) {
    if (!isRunning(job)) {
      return Optional.of("is not running");
    }
    return Optional.ofNullable(progressBySink.get(new SinkKey(job.topology().id(), sink.name())))
        .map(progress -> progress.sampleMillis - progress.completeMillis)
        .filter(ageMillis -> ageMillis >= MAX_AGE_MILLIS + 2L * sink.commitIntervalMillis())
        .map(
            ageMillis ->
                "has not been current for %d s"
                    .formatted(TimeUnit.MILLISECONDS.toSeconds(ageMillis)));
  }

  private static boolean isRunning(JobDefinition job) {
    return job.phase() == JobDefinition.Phase.RUNNING;
  }
}

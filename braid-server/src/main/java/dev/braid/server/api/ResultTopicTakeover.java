package dev.braid.server.api;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.repair.RepairPlan;
import dev.braid.server.http.HttpException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The part of a repair that makes this cluster's store the owner of a job's result topics. */
record ResultTopicTakeover(TopicAdministrator topics, JobTopology job, List<TaskReport> failures) {
  private static final Duration WATCH_DURATION = Duration.ofSeconds(3);

  /** Refuses with 409 unless the operator asks for it and the other cluster has stopped writing. */
  void checkPermitted(boolean isRequested) throws TopicException {
    List<TaskId> stoppedTasks = listStoppedTasks();
    if (stoppedTasks.isEmpty()) {
      return;
    }
    if (!isRequested) {
      throw HttpException.ofConflict(
          "the result topics of job '%s' belong to another cluster. If that cluster is gone for good, run `braid repair %s --take-over`"
              .formatted(job.name(), job.name()));
    }
    List<List<Long>> earlierOffsets = listEndOffsets();
    waitForWrites();
    List<List<Long>> laterOffsets = listEndOffsets();
    for (TaskId task : stoppedTasks) {
      List<Long> earlier = earlierOffsets.get(task.stage());
      List<Long> later = laterOffsets.get(task.stage());
      if (Arrays.stream(job.results().get(task.stage()).listPartitions(task.index()))
          .filter(partition -> partition < Math.min(earlier.size(), later.size()))
          .anyMatch(partition -> later.get(partition) > earlier.get(partition))) {
        throw HttpException.ofConflict(
            "another cluster still writes to result topic '%s'; stop it before this one takes over"
                .formatted(job.plan().sinks().get(task.stage()).topic()));
      }
    }
  }

  /** Returns {@code plan} with this store as the owner of the topics that it takes or creates. */
  RepairPlan assignOwners(RepairPlan plan) {
    boolean takesOver = !listStoppedTasks().isEmpty();
    JobTopology repaired = plan.repairedJob();
    List<ResultTopic> results =
        repaired.results().stream()
            .map(
                topic ->
                    takesOver || !job.results().contains(topic)
                        ? topic.withOwnerStorage(topics.getStorage())
                        : topic)
            .toList();
    return new RepairPlan(
        job,
        repaired.withRepairs(repaired.input().topicId(), results, repaired.repairs()),
        plan.failures());
  }

  private List<TaskId> listStoppedTasks() {
    return failures.stream()
        .filter(failure -> failure.diagnosis().kind() == Diagnosis.Kind.TOPIC_IN_USE)
        .map(TaskReport::task)
        .toList();
  }

  private List<List<Long>> listEndOffsets() throws TopicException {
    List<List<Long>> offsetsBySink = new ArrayList<>();
    for (SinkPlan sink : job.plan().sinks()) {
      offsetsBySink.add(topics.listEndOffsets(sink));
    }
    return offsetsBySink;
  }

  private static void waitForWrites() {
    try {
      Thread.sleep(WATCH_DURATION.toMillis());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw HttpException.ofUnavailable("the coordinator is stopping");
    }
  }
}

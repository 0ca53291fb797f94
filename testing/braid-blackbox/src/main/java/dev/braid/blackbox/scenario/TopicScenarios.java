package dev.braid.blackbox.scenario;

import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.TaskSample.Task;
import dev.braid.blackbox.record.KafkaClients;
import dev.braid.blackbox.record.Load;
import dev.braid.blackbox.record.RecorderClock;
import dev.braid.blackbox.record.TrackedJob;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** Scenarios in which the topics change. */
final class TopicScenarios {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long PHASE_MILLIS = 8000;

  /** The end of a fault that is never repaired. */
  private static final long UNREPAIRED_MILLIS = Duration.ofDays(1).toMillis();

  private TopicScenarios() {}

  /** The checkers require complete_through to be true throughout, and current between faults. */
  static void addAndSuspendPartitions(LocalRun run) throws Exception {
    Load load = run.recorder.getLoad();
    int oldCount = run.getInjector().getTasks("source").size();
    int newCount = oldCount + 2;
    load.setPartitions(List.of(0));
    Thread.sleep(PHASE_MILLIS);
    run.getInjector()
        .recordFault(
            "add input partitions",
            List.of(),
            IntStream.range(oldCount, newCount)
                .mapToObj(partition -> "source-" + partition)
                .toList(),
            false,
            () -> {
              long startMillis = RecorderClock.getMillis();
              addPartitions(run, run.recorder.getJob().getInputTopic(), newCount);
              // The last partition never gets an event.
              load.setPartitions(IntStream.range(0, newCount - 1).boxed().toList());
              boolean hasSources =
                  RecorderClock.waitUntil(
                      TIMEOUT, () -> run.getInjector().getTasks("source").size() == newCount);
              run.checkFigure(
                  hasSources,
                  "the new partitions had sources after "
                      + (RecorderClock.getMillis() - startMillis)
                      + " ms");
            });
    Thread.sleep(PHASE_MILLIS);
    load.setPartitions(List.of());
    Thread.sleep(PHASE_MILLIS);
    run.getInjector().restartTask(run.getInjector().getTasks("aggregate").get(0).id(), 0);
    Thread.sleep(PHASE_MILLIS);
  }

  static void deleteUnreadOffsets(LocalRun run) throws Exception {
    Task source = run.getInjector().getTasks("source").get(0);
    TrackedJob job = run.recorder.getJob();
    TopicPartition partition =
        new TopicPartition(job.getInputTopic(), Objects.requireNonNull(source.partition()));
    breakAssumption(run, "delete offsets", List.of(source));
    run.checkFigure(
        run.recorder.getJobClient().restartTask(source.id(), PHASE_MILLIS),
        source.id() + " must be held");
    Thread.sleep(PHASE_MILLIS / 4);
    try (Admin admin = KafkaClients.createAdmin(job)) {
      long endOffset = getEndOffset(admin, partition);
      admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(endOffset))).all().get();
    }
    expectFailure(run, List.of(source), "were deleted");
  }

  /** The new topic grows past the old offsets, so a source could continue without noticing. */
  static void recreateInputTopic(LocalRun run) throws Exception {
    List<Task> sources = run.getInjector().getTasks("source");
    TrackedJob job = run.recorder.getJob();
    run.recorder.getLoad().stopLoad();
    breakAssumption(run, "recreate the input topic", sources);
    // One source is down during the change, and has only its stored state to notice it.
    run.checkFigure(
        run.recorder.getJobClient().restartTask(sources.get(0).id(), PHASE_MILLIS),
        "a source must be held");
    try (Admin admin = KafkaClients.createAdmin(job)) {
      long endOffset = getEndOffset(admin, new TopicPartition(job.getInputTopic(), 0));
      admin.deleteTopics(List.of(job.getInputTopic())).all().get();
      run.cluster.getKafka().createTopic(job.getInputTopic(), sources.size());
      new BulkEvents(run).writeEvents(sources.size(), Math.toIntExact(2 * endOffset));
    }
    expectFailure(run, sources, "(recreated|deleted)");
    var reply = run.recorder.getJobClient().readRow(BulkEvents.HOT_KEY);
    run.checkFigure(
        reply.filter(value -> value.status() != 200).isPresent(),
        "a key of the new topic must have no row: " + reply);
  }

  static void compactInputTopic(LocalRun run) throws Exception {
    List<Task> sources = run.getInjector().getTasks("source");
    TrackedJob job = run.recorder.getJob();
    breakAssumption(run, "compact the input topic", sources);
    try (Admin admin = KafkaClients.createAdmin(job)) {
      ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, job.getInputTopic());
      AlterConfigOp change =
          new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
    }
    expectFailure(run, sources, "is compacted");
  }

  /** IsolationChecker requires reads over HTTP to stay fresh. */
  static void addResultPartitions(LocalRun run) throws Exception {
    List<Task> sinks = run.getInjector().getTasks("sink");
    breakAssumption(run, "add result partitions", sinks);
    addPartitions(run, run.recorder.getJob().getResultTopic(), 4 * sinks.size() + 1);
    expectFailure(run, sinks, "has gained partitions");
  }

  private static void breakAssumption(LocalRun run, String name, List<Task> stoppingTasks) {
    long startMillis = RecorderClock.getMillis();
    List<String> taskIds = stoppingTasks.stream().map(Task::id).toList();
    run.recorder.recordFault(
        new Fault(name, startMillis, startMillis + UNREPAIRED_MILLIS, List.of(), taskIds, false));
    run.expectStoppedTasks();
  }

  /** Requires that {@code tasks}, which are of one kind, stop with the cause and stay stopped. */
  private static void expectFailure(LocalRun run, List<Task> tasks, String causePattern)
      throws Exception {
    long startMillis = RecorderClock.getMillis();
    RecorderClock.waitUntil(
        TIMEOUT,
        () -> refreshTasks(run, tasks).stream().allMatch(task -> task.state().equals("failed")));
    long stopMillis = RecorderClock.getMillis() - startMillis;
    Thread.sleep(PHASE_MILLIS);
    for (Task task : refreshTasks(run, tasks)) {
      run.checkFigure(
          task.state().equals("failed")
              && String.valueOf(task.cause()).matches("(?s).*" + causePattern + ".*"),
          "%s is %s after %d ms: %s".formatted(task.id(), task.state(), stopMillis, task.cause()));
    }
  }

  private static List<Task> refreshTasks(LocalRun run, List<Task> tasks) throws Exception {
    List<String> taskIds = tasks.stream().map(Task::id).toList();
    return run.getInjector().getTasks(tasks.get(0).kind()).stream()
        .filter(task -> taskIds.contains(task.id()))
        .toList();
  }

  private static void addPartitions(LocalRun run, String topic, int newCount) throws Exception {
    try (Admin admin = KafkaClients.createAdmin(run.recorder.getJob())) {
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(newCount))).all().get();
    }
  }

  private static long getEndOffset(Admin admin, TopicPartition partition) throws Exception {
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()))
        .partitionResult(partition)
        .get()
        .offset();
  }
}

package dev.braid.benchmarks.stubs;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.NoticeBatch;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.load.TaskLoad;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.rank.TopRequest;
import dev.braid.core.rank.TopResult;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.core.task.TaskSettings;
import dev.braid.server.api.LocalTasks;
import dev.braid.server.http.HttpException;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.transport.Transport;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The tasks of a {@link StubWorker}. They report the states of real tasks. Owners and partial tasks
 * also subscribe to every source, at the product's intervals. All run on one event loop.
 */
final class StubTasks implements LocalTasks {
  private static final TaskSettings SETTINGS = TaskSettings.DEFAULT;
  private static final long STATE_BYTES = 20 << 20;
  private static final double LOOP_CORES = 0.002;
  private static final double TOTAL_CORES = 0.004;

  /** The mean delay before a receiver in a job of 40,000 tasks repeats a subscription. */
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The interval of a receiver in a job of 40,000 tasks. */
  private static final long STATUS_INTERVAL_NANOS = 9 * SETTINGS.statusIntervalNanos();

  private static final Map<TaskMetric, Long> METRICS =
      Map.of(
          TaskMetric.DELTAS_APPLIED, 123_456L,
          TaskMetric.UNCONFIRMED_ROWS, 0L,
          TaskMetric.SPLIT_ROWS, 0L,
          TaskMetric.LOOP_MICROS, 123_456L,
          TaskMetric.BACKGROUND_MICROS, 123_456L,
          TaskMetric.CHECKPOINTS, 12L,
          TaskMetric.CHECKPOINT_AGE_MILLIS, 12_345L,
          TaskMetric.RESTORED_BYTES, 0L,
          TaskMetric.RESTORE_PENDING_BYTES, 0L,
          TaskMetric.STATE_BYTES, STATE_BYTES);

  private final Outbox outbox;
  private final EventLoop loop;
  private final Transport transport;
  private final Consumer<List<TaskReport>> reportListener;
  private final LongConsumer progressAgeListener;
  private final Map<TaskId, StubReceiver> receivers = new LinkedHashMap<>();
  private volatile List<TaskAssignment> tasks = List.of();
  private List<JobPlacement> jobs = List.of();

  StubTasks(
      String address,
      EventLoop loop,
      Transport transport,
      Consumer<List<TaskReport>> reportListener,
      LongConsumer progressAgeListener) {
    this.progressAgeListener = progressAgeListener;
    this.loop = loop;
    this.transport = transport;
    this.reportListener = reportListener;
    outbox = new Outbox(new Endpoint(address, 0));
    scheduleAction(
        ThreadLocalRandom.current().nextLong(STATUS_INTERVAL_NANOS), this::repeatStatuses);
    scheduleAction(RETRY_INTERVAL_NANOS, this::repeatSubscriptions);
  }

  void applyAssignment(HostAssignment assignment) {
    Set<TaskAssignment> previous = Set.copyOf(tasks);
    tasks = assignment.tasks();
    jobs = assignment.jobs();
    updateReceivers();
    List<TaskAssignment> changed = tasks.stream().filter(task -> !previous.contains(task)).toList();
    if (changed.isEmpty()) {
      return;
    }
    reportListener.accept(
        changed.stream().map(task -> createReport(task, CheckpointRecord.NONE)).toList());
    changed.stream()
        .filter(task -> task.task().kind() == TaskKind.AGGREGATE)
        .forEach(this::scheduleCheckpointRecord);
  }

  void handlePacket(byte[] packet) {
    long nowMillis = System.currentTimeMillis();
    PacketFormat.readMessages(packet, message -> handleMessage(message, nowMillis));
  }

  /** Thread-safe. */
  LoadMeasurement createLoadMeasurement() {
    return LoadMeasurement.ofTasks(
        0,
        1,
        tasks.stream()
            .map(
                task ->
                    new TaskLoad(
                        TaskPlacement.packKey(task.jobId(), task.task()),
                        0,
                        LOOP_CORES,
                        TOTAL_CORES,
                        STATE_BYTES))
            .toList());
  }

  @Override
  public int getLoopCount() {
    return 1;
  }

  @Override
  public Executor getLoop(int loopIndex) {
    return loop;
  }

  @Override
  public CompletableFuture<List<ReadResult>> readRows(int loopIndex, ReadRequest request) {
    return CompletableFuture.failedFuture(HttpException.ofUnavailable("a stub worker has no rows"));
  }

  @Override
  public CompletableFuture<TopResult> readTop(int loopIndex, TopRequest request) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException("stub tasks have no rows to rank"));
  }

  @Override
  public CompletableFuture<Optional<PageResult>> readPage(int loopIndex, PageRequest request) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public CompletableFuture<Boolean> restartTask(int jobId, TaskId task, long holdNanos) {
    return CompletableFuture.completedFuture(false);
  }

  @Override
  public CompletableFuture<List<TaskId>> pollBackups(int jobId, long requestId) {
    return CompletableFuture.failedFuture(
        HttpException.ofUnavailable("a stub worker has no state"));
  }

  @Override
  public CompletableFuture<List<TaskStatistics>> collectStatistics() {
    return loop.submitQuery(this::listStatistics);
  }

  /** Thread-safe. */
  List<TaskStatistics> listStatistics() {
    Map<TaskMetric, Long> values = new EnumMap<>(METRICS);
    long nowMillis = System.currentTimeMillis();
    values.put(TaskMetric.COMPLETE_THROUGH_MILLIS, nowMillis);
    return tasks.stream()
        .map(
            task ->
                new TaskStatistics(
                    task.jobId(),
                    task.task(),
                    task.epoch(),
                    values,
                    List.of(),
                    List.of(),
                    Map.of(),
                    List.of(),
                    List.of(new TaskStatistics.SinkBacklog(task.task().stage(), 0, nowMillis))))
        .toList();
  }

  /** An owner reports this record with its second checkpoint. Each takes one or two intervals. */
  private void scheduleCheckpointRecord(TaskAssignment task) {
    long intervalNanos = SETTINGS.checkpointIntervalNanos();
    scheduleAction(
        ThreadLocalRandom.current().nextLong(2 * intervalNanos, 4 * intervalNanos),
        () -> {
          if (tasks.contains(task)) {
            reportListener.accept(List.of(createReport(task, CheckpointRecord.HAS_CHECKPOINTS)));
          }
        });
  }

  private TaskReport createReport(TaskAssignment task, CheckpointRecord checkpoints) {
    TaskState state = task.isFenced() ? TaskState.RUNNING : TaskState.RESTORING;
    return new TaskReport(
        task.jobId(),
        task.task(),
        task.epoch(),
        task.isHandingOver() ? TaskState.STOPPED : state,
        /* restoredBytes= */ 0,
        /* cause= */ null,
        Diagnosis.EXTERNAL,
        StopProgress.NONE,
        findJob(task).map(job -> job.getTopology().results().size()).orElse(0),
        /* needsHandover= */ false,
        /* preparedOwnerCount= */ 0,
        checkpoints,
        List.of());
  }

  private Optional<JobPlacement> findJob(TaskAssignment task) {
    return jobs.stream().filter(job -> job.getTopology().id() == task.jobId()).findAny();
  }

  private void handleMessage(Message message, long nowMillis) {
    MessageHeader header = message.header();
    if (header.type() != MessageType.DELTA_FRAME && header.type() != MessageType.DELTA_NOTICES) {
      return;
    }
    SourceProgress progress = SourceProgress.decode(header.fields());
    BiConsumer<TaskId, DeltaFrame> frameConsumer =
        (target, frame) -> {
          StubReceiver receiver = receivers.get(target);
          long replacedMillis =
              receiver == null ? 0 : receiver.applyFrame(header.sender().index(), frame, progress);
          if (replacedMillis > 0) {
            progressAgeListener.accept(nowMillis - replacedMillis);
          }
        };
    if (header.type() == MessageType.DELTA_NOTICES) {
      NoticeBatch.readNotices(message, frameConsumer);
    } else {
      frameConsumer.accept(message.target(), DeltaFrame.readFrom(message.payload()));
    }
  }

  /** The benchmark has one job. */
  private void updateReceivers() {
    receivers.keySet().retainAll(tasks.stream().map(TaskAssignment::task).toList());
    for (TaskAssignment task : tasks) {
      TaskKind kind = task.task().kind();
      StubReceiver known = receivers.get(task.task());
      if ((kind == TaskKind.AGGREGATE || kind == TaskKind.PARTIAL)
          && (known == null || known.getEpoch() != task.epoch())) {
        findJob(task)
            .map(job -> new StubReceiver(task, job.getTopology().countSources()))
            .ifPresent(receiver -> receivers.put(task.task(), receiver));
      }
    }
    sendStatuses((receiver, job) -> receiver.followSources(job, outbox));
  }

  private void repeatSubscriptions() {
    sendStatuses((receiver, job) -> receiver.addUnansweredStatuses(job, outbox));
    scheduleAction(RETRY_INTERVAL_NANOS, this::repeatSubscriptions);
  }

  private void repeatStatuses() {
    sendStatuses((receiver, job) -> receiver.addAllStatuses(job, outbox));
    scheduleAction(STATUS_INTERVAL_NANOS, this::repeatStatuses);
  }

  private void sendStatuses(BiConsumer<StubReceiver, JobPlacement> statusWriter) {
    jobs.forEach(job -> receivers.values().forEach(each -> statusWriter.accept(each, job)));
    outbox.flush(
        (destination, packet) ->
            transport.sendPacket(destination.address(), destination.loop(), packet));
  }

  private void scheduleAction(long delayNanos, Runnable action) {
    var unused = loop.getIoLoop().schedule(action, delayNanos, TimeUnit.NANOSECONDS);
  }
}

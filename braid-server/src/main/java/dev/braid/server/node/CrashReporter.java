package dev.braid.server.node;

import dev.braid.core.host.TaskAssignment;
import dev.braid.core.placement.JobState;
import dev.braid.core.worker.WorkerAgent;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.FatalErrors;
import dev.braid.server.runtime.RunawayCallMonitor;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.runtime.TaskAttribution;
import dev.braid.server.transport.Transport;
import dev.braid.server.transport.TransportCounters;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the coordinators which task is ending this process, in the moment before it ends. */
final class CrashReporter {
  private static final Logger LOG = LoggerFactory.getLogger(CrashReporter.class);

  /** An unreachable coordinator must not keep the process alive. */
  private static final long SEND_TIMEOUT_SECONDS = 2;

  /** The time in which the coordinators read the report, before its connections close. */
  private static final long FLUSH_DELAY_MILLIS = 100;

  private static final long POLL_INTERVAL_MILLIS = 10;
  private static final int MAX_SEND_ATTEMPTS = 2;

  private final TaskAttribution attribution;
  private final EventLoop heartbeatLoop;
  private final WorkerAgent agent;
  private final Function<EventLoop, Transport> transportFactory;
  private final RunawayCallMonitor runawayCalls;
  private boolean isReportSent;
  private Optional<TaskAssignment> failedTask = Optional.empty();

  CrashReporter(
      TaskAttribution attribution,
      EventLoop heartbeatLoop,
      WorkerAgent agent,
      Function<EventLoop, Transport> transportFactory) {
    this.attribution = attribution;
    this.heartbeatLoop = heartbeatLoop;
    this.agent = agent;
    this.transportFactory = transportFactory;
    this.runawayCalls =
        new RunawayCallMonitor(attribution, this::reportRunawayCall, this::withdrawReport);
  }

  /** Samples on {@code samplingLoop}, and reports until {@code resources} are closed. */
  void startReporting(EventLoop samplingLoop, NodeResources resources) {
    var unused =
        samplingLoop
            .getIoLoop()
            .scheduleWithFixedDelay(
                () -> samplingLoop.execute(this::takeSample), 0, 1, TimeUnit.SECONDS);
    FatalErrors.setHaltListener(
        failure -> {
          runawayCalls.stopWithdrawals();
          findFailedTask(failure).ifPresent(task -> sendReport(task, describeFailure(failure)));
        });
    resources.addResource(() -> FatalErrors.setHaltListener(failure -> {}));
    NotificationListener listener =
        (notification, handback) -> runawayCalls.handleCollection(isHeapNearlyFull());
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector instanceof NotificationEmitter emitter) {
        emitter.addNotificationListener(listener, null, null);
        resources.addResource(() -> emitter.removeNotificationListener(listener));
      }
    }
  }

  private void takeSample() {
    attribution.takeSample();
    runawayCalls.takeSample();
  }

  /**
   * On a full heap the JVM collects for seconds before it throws an error, and by then the task has
   * moved to the next worker. This early report counts only if the worker is lost soon after.
   */
  private void reportRunawayCall(TaskAssignment task) {
    heartbeatLoop.execute(
        () -> agent.reportCrash(task, "one call was filling the heap (OutOfMemoryError)"));
  }

  private void withdrawReport(TaskAssignment task) {
    LOG.warn(
        "One call of task {} of job {} nearly filled the heap, and has returned",
        task.task(),
        task.jobId());
    heartbeatLoop.execute(() -> agent.withdrawCrashReport(task));
  }

  private static boolean isHeapNearlyFull() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() >= runtime.maxMemory() / 4 * 3;
  }

  /** Returns whether the process is shutting down because a task has told it to. */
  boolean reportExitingTask() {
    runawayCalls.stopWithdrawals();
    Optional<TaskAssignment> task = attribution.findExitingTask();
    task.ifPresent(found -> sendReport(found, "it called System.exit"));
    return task.isPresent();
  }

  /** Later failures follow from the first, so the first task that is found stays the cause. */
  private synchronized Optional<TaskAssignment> findFailedTask(Throwable failure) {
    if (failedTask.isEmpty()) {
      failedTask = attribution.findFailedTask(failure);
    }
    return failedTask;
  }

  /** Each failed thread tries in turn, since a leaking thread can make an attempt fail. */
  private synchronized void sendReport(TaskAssignment task, String cause) {
    if (isReportSent) {
      return;
    }
    // The existing connections need less heap than new ones, if they still work.
    heartbeatLoop.execute(() -> agent.reportCrash(task, cause));
    JobState job = agent.getClusterState().findJob(task.jobId());
    if (job != null) {
      LOG.error(
          "Task {}/{} has caused the end of this process",
          job.getTopology().name(),
          job.getTopology().getTaskName(task.task()));
    }
    try {
      byte[] message = agent.encodeCrashReport(task, cause);
      // A full heap can also fail a connection, which drops the message.
      for (int attempt = 0; attempt < MAX_SEND_ATTEMPTS && !isReportSent; attempt++) {
        isReportSent = sendOnNewConnections(message);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Returns whether {@code message} was written to a coordinator. An {@link OutOfMemoryError} can
   * end the heartbeat loop or shut down its sockets, so this uses neither.
   */
  private boolean sendOnNewConnections(byte[] message) throws InterruptedException {
    EventLoop loop = EventLoop.start("crash-report", SystemClock.INSTANCE);
    Transport transport = transportFactory.apply(loop);
    var coordinators = agent.getClusterState().listCoordinatorNodes();
    for (var coordinator : coordinators) {
      transport.sendPacket(coordinator.address(), CoreWiring.CONTROL_STREAM, message);
    }
    TransportCounters counters = transport.getCounters();
    long deadlineNanos =
        SystemClock.INSTANCE.getNanos() + TimeUnit.SECONDS.toNanos(SEND_TIMEOUT_SECONDS);
    while (counters.sentPackets().sum() + counters.droppedPackets().sum() < coordinators.size()
        && SystemClock.INSTANCE.getNanos() < deadlineNanos) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    Thread.sleep(FLUSH_DELAY_MILLIS);
    boolean isSent = counters.sentPackets().sum() > 0;
    if (isSent) {
      loop.requestClose(() -> {});
    }
    return isSent;
  }

  /** Any thread may be the first to find the heap full, so the location of that says nothing. */
  private static String describeFailure(Throwable failure) {
    StackTraceElement[] frames = failure.getStackTrace();
    return failure instanceof OutOfMemoryError || frames.length == 0
        ? failure.toString()
        : failure + " at " + frames[0];
  }
}

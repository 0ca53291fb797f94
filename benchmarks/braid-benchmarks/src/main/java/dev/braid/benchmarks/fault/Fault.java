package dev.braid.benchmarks.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.engine.BraidEngine;
import dev.braid.benchmarks.storage.StoreProxy;
import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The faults by name. Each one hits the path of the hottest key, a coordinator or the store. */
public enum Fault {
  RESTART_SOURCE,
  RESTART_PARTIAL,
  RESTART_AGGREGATE,
  RESTART_AGGREGATE_AND_PARTIAL,
  RESTART_SINK,
  HOLD_AGGREGATE,
  HOLD_PARTIAL,
  HOLD_SINK,
  SLOW_WORKER,
  STORE_OUTAGE,
  KILL_COORDINATOR,
  KILL_WORKER,
  PAUSE_WORKER,
  DRAIN_WORKER;

  /** The faults that apply to every engine. */
  public static final List<Fault> PEER_FAULTS = List.of(KILL_WORKER, PAUSE_WORKER);

  /** The part of a hold's window in which the task catches up. */
  private static final Duration MIN_CATCH_UP_WINDOW = Duration.ofSeconds(10);

  public static Fault parseName(String name) {
    return Arrays.stream(values())
        .filter(fault -> fault.getName().equals(name))
        .findAny()
        .orElseThrow(
            () -> new CommandException("unknown fault '" + name + "', expected " + listNames()));
  }

  public static List<String> listNames() {
    return Arrays.stream(values()).map(Fault::getName).toList();
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns {@code window}, extended if the fault is a hold that would not end within it. */
  public Duration getWindow(Duration window, Duration hold) {
    Duration holdWindow = hold.plus(MIN_CATCH_UP_WINDOW);
    boolean isHold =
        Set.of(HOLD_AGGREGATE, HOLD_PARTIAL, HOLD_SINK, SLOW_WORKER, STORE_OUTAGE).contains(this);
    return isHold && holdWindow.compareTo(window) > 0 ? holdWindow : window;
  }

  /** Causes the failure, waits until the context's window ends, and starts what it has stopped. */
  public FaultOutcome injectFault(FaultContext context) throws IOException, InterruptedException {
    String owner = context.hotPath().owner();
    return switch (this) {
      case RESTART_SOURCE -> restartTasks(context, context.tasks().listSources().get(0).id());
      case RESTART_PARTIAL -> restartTasks(context, getHotPartial(context));
      case RESTART_AGGREGATE -> restartTasks(context, owner);
      case RESTART_AGGREGATE_AND_PARTIAL -> restartTasks(context, owner, getHotPartial(context));
      case RESTART_SINK -> restartTasks(context, getHotSink(context));
      case HOLD_AGGREGATE -> new Outage(context).holdTask(owner);
      case HOLD_PARTIAL -> new Outage(context).holdTask(getHotPartial(context));
      case HOLD_SINK -> new Outage(context).holdTask(getHotSink(context));
      case SLOW_WORKER -> new Outage(context).slowWorker(context.tasks().getWorker(owner));
      case STORE_OUTAGE -> disconnectStore(context);
      case KILL_COORDINATOR ->
          killNode(context, context.cluster().listNodes(NodeRole.COORDINATOR).get(0).id());
      case KILL_WORKER -> killNode(context, context.tasks().getWorker(owner));
      case PAUSE_WORKER -> pauseNode(context, context.tasks().getWorker(owner));
      case DRAIN_WORKER -> drainWorker(context, context.tasks().getWorker(owner));
    };
  }

  private static FaultOutcome restartTasks(FaultContext context, String... tasks)
      throws InterruptedException {
    BraidClient client = context.cluster().openClient();
    Stream.of(tasks)
        .parallel()
        .forEach(task -> client.restartTask(PollenfeedJob.NAME, task, Duration.ZERO));
    context.waitUntilWindowEnds();
    return FaultOutcome.ofFailure(Set.of(tasks), "");
  }

  private static FaultOutcome disconnectStore(FaultContext context) throws InterruptedException {
    StoreProxy proxy = Objects.requireNonNull(context.cluster().getStoreProxy());
    proxy.setOutage(true);
    try {
      Thread.sleep(context.hold().toMillis());
    } finally {
      proxy.setOutage(false);
    }
    context.waitUntilWindowEnds();
    return FaultOutcome.ofFailure(Set.of(), "");
  }

  private static FaultOutcome killNode(FaultContext context, String node)
      throws IOException, InterruptedException {
    context.engine().killNode(node);
    context.waitUntilWindowEnds();
    context.engine().startNode(node);
    return describeNodeLoss(context, node);
  }

  private static FaultOutcome pauseNode(FaultContext context, String node)
      throws InterruptedException {
    context.engine().pauseNode(node);
    try {
      context.waitUntilWindowEnds();
    } finally {
      context.engine().resumeNode(node);
    }
    return describeNodeLoss(context, node);
  }

  /** Adds when each handover had restored and ran, then restarts the worker to end its drain. */
  private static FaultOutcome drainWorker(FaultContext context, String worker)
      throws IOException, InterruptedException {
    Instant start = Instant.now();
    BraidClient client = context.cluster().openClient();
    client.drainWorker(worker);
    context.waitUntilWindowEnds();
    List<String> pauses = new ArrayList<>();
    for (JsonNode recovery : client.getJob(PollenfeedJob.NAME).path("recoveries")) {
      if (Instant.parse(recovery.path("started_at").asText()).isAfter(start)) {
        String kind = recovery.path("tasks").path(0).asText().replaceFirst("-.*", "");
        pauses.add(
            0,
            kind
                + ":"
                + recovery.path("restored_after_ms").asText()
                + "/"
                + recovery.path("running_after_ms").asText());
      }
    }
    int taskCount = client.drainWorker(worker).path("task_count").asInt();
    if (taskCount > 0) {
      throw new CommandException(worker + " still has " + taskCount + " tasks: raise --window");
    }
    context.cluster().killNode(worker);
    context.cluster().startNode(worker);
    return FaultOutcome.ofFailure(
        context.tasks().listTasksOn(worker), "pauses=" + String.join(",", pauses));
  }

  /** Adds the phases of a worker's recovery, in milliseconds since its last heartbeat. */
  private static FaultOutcome describeNodeLoss(FaultContext context, String node) {
    Set<String> tasks = context.tasks().listTasksOn(node);
    if (!(context.engine() instanceof BraidEngine)) {
      return FaultOutcome.ofFailure(tasks, "");
    }
    for (JsonNode recovery :
        context.cluster().openClient().getJob(PollenfeedJob.NAME).path("recoveries")) {
      if (recovery.path("cause").asText().equals("worker_lost")
          && recovery.path("worker").asText().equals(node)) {
        return FaultOutcome.ofFailure(
            tasks,
            Stream.of("placed", "fenced", "restored", "running")
                .map(phase -> phase + "=" + recovery.path(phase + "_after_ms").asText())
                .collect(Collectors.joining(" ")));
      }
    }
    return FaultOutcome.ofFailure(tasks, "");
  }

  private static String getHotSink(FaultContext context) {
    return Objects.requireNonNull(context.hotPath().sink());
  }

  private static String getHotPartial(FaultContext context) {
    List<String> partials = context.hotPath().partials();
    if (partials.isEmpty()) {
      throw new CommandException("the hottest key has no partial task: raise --celebrity-share");
    }
    return partials.get(0);
  }
}

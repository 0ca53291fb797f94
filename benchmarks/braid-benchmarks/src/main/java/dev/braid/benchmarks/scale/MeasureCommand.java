package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.CommandException;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-scale measure}. */
@Command(
    name = "measure",
    description =
        "Times probes of the submitted job during the load, reports each recovery, and checks the promises P1 to P5.",
    showDefaultValues = true,
    sortOptions = false)
final class MeasureCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private InputOptions input;
  @Mixin private LoadOptions load;
  @Mixin private ScaleJob job;

  @Option(
      names = "--readers",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The workers through which probes are read.")
  private List<URI> readers;

  @Option(
      names = "--task-fault",
      paramLabel = "SECOND:TASK:HOLD_SECONDS",
      converter = TaskFault.Converter.class,
      description = "Restarts a task. TASK is an id, hot-owner or hot-partial.")
  private List<TaskFault> taskFaults = new ArrayList<>();

  @Option(
      names = "--fault-log",
      paramLabel = "FILE",
      description = "Faults of other programs, as for braid-blackbox check. It is read at the end.")
  private List<Path> faultLogs = new ArrayList<>();

  @Option(
      names = "--replaced-worker",
      paramLabel = "ID",
      description = "A worker that is lost, and replaced under the same id.")
  private List<String> replacedWorkers = new ArrayList<>();

  @Option(
      names = "--clock-error",
      description = "The most by which a worker's wall clock differs from this machine's.")
  private Duration clockError = Duration.ofMillis(50);

  @Option(
      names = "--status-interval",
      description = "The period of the job's status, which has only the last 100 recoveries.")
  private Duration statusInterval = Duration.ofSeconds(60);

  @Option(
      names = "--timed-partitions",
      description = "The partitions of each result topic in which probes are timed.")
  private int timedPartitionCount = 2;

  @Option(names = "--sample-interval", description = "The period of the nodes' metrics.")
  private Duration sampleInterval = Duration.ofSeconds(4);

  @Option(names = "--warm-up", description = "The load that the steady figures leave out.")
  private Duration warmUp = Duration.ofSeconds(30);

  @Option(
      names = "--raw-directory",
      description = "Receives each probe's delays, the tasks' workers and the recoveries.")
  private Path rawDirectory = Path.of("raw-results");

  @Override
  public Integer call() throws InterruptedException, ExecutionException, IOException {
    PrintWriter output = spec.commandLine().getOut();
    BraidClient client = job.createClient();
    RecoveryCollector recoveries = new RecoveryCollector(System.currentTimeMillis());
    TaskLayout initialTasks = new TaskLayout(client.listTasks(job.name));
    List<String> initialLeaders = input.listLeaders();
    PromiseViolations violations = new PromiseViolations();
    ProbeRun run = new ProbeRun(input, load, job, violations, output);
    ClusterSampler sampler = new ClusterSampler(client, load.getStartMillis(), output);
    ScheduledExecutorService executor = Executors.newScheduledThreadPool(1 + taskFaults.size());
    List<LoggedFault> faults = new ArrayList<>();
    boolean hasInjectedAll = true;
    try {
      sampler.startSampling(sampleInterval);
      var unused =
          executor.scheduleWithFixedDelay(
              () -> pollStatus(client, recoveries, output),
              statusInterval.toMillis(),
              statusInterval.toMillis(),
              TimeUnit.MILLISECONDS);
      List<Future<LoggedFault>> injections =
          taskFaults.stream()
              .map(fault -> executor.submit(() -> injectFault(fault, run.hotKeyProbes.formatKey())))
              .toList();
      run.runProbes(
          ReaderPool.forJob(job.name, readers),
          initialTasks.getOwnerCount(),
          timedPartitionCount,
          clockError);
      for (Future<LoggedFault> injection : injections) {
        try {
          faults.add(injection.get());
        } catch (ExecutionException failure) {
          output.println("a --task-fault has FAILED: " + failure.getCause());
          hasInjectedAll = false;
        }
      }
    } finally {
      sampler.stopSampling();
      executor.shutdownNow();
    }
    RawResults rawResults = new RawResults(rawDirectory);
    // The probes are written again with their excuses, unless a request below fails.
    rawResults.writeProbes(run.probes, initialTasks, load.getStartMillis(), null);
    rawResults.writeTasks("initial-tasks", initialTasks);
    rawResults.writeText("initial-leaders.csv", initialLeaders);
    rawResults.writeText("metrics.txt", sampler.listRawSamples());
    TaskLayout finalTasks = new TaskLayout(listFinalTasks(client, output));
    rawResults.writeTasks("final-tasks", finalTasks);
    job.waitUntil("the job's status is read", () -> pollStatus(client, recoveries, output));
    for (Path faultLog : faultLogs) {
      faults.addAll(LoggedFault.readFaults(faultLog));
    }
    JsonNode entries = recoveries.listRecoveries();
    rawResults.writeText("recoveries.json", List.of(entries.toString()));
    new ProbeReport(
            run.probes,
            run.hotKeyProbes,
            Incident.listIncidents(entries, faults),
            finalTasks,
            sampler)
        .printReport(output, load.getStartMillis(), warmUp);
    FaultChecker checker =
        new FaultChecker(
            faults,
            entries.valueStream().map(TaskRecovery::parseRecovery).toList(),
            finalTasks,
            Set.copyOf(replacedWorkers),
            violations);
    output.println(checker.checkRestarts(initialTasks));
    for (Channel channel : Channel.values()) {
      output.println(checker.checkDelays(run.probes, channel));
    }
    violations.printOutcomes(output, Promise.values());
    rawResults.writeProbes(run.probes, initialTasks, load.getStartMillis(), checker);
    rawResults.writeText("final-leaders.csv", input.listLeaders());
    return hasInjectedAll ? violations.getExitCode() : 1;
  }

  private LoggedFault injectFault(TaskFault fault, String hotKey) throws InterruptedException {
    load.sleepUntil(Duration.ofSeconds(fault.second()));
    return fault.restartTask(new BraidClient(readers), job.name, hotKey);
  }

  /** Returns whether the request has succeeded. */
  private boolean pollStatus(BraidClient client, RecoveryCollector recoveries, PrintWriter output) {
    try {
      recoveries.addStatus(client.getJob(job.name));
      return true;
    } catch (ApiException failure) {
      output.println("a request for the job's status has failed: " + failure.getMessage());
      return false;
    }
  }

  /**
   * Waits for the last recoveries. Rebalancing can stop a few other tasks at each moment, so a task
   * keeps its latest entry in which it ran, unless it has failed. The check of P1 names each task
   * that has none.
   */
  private List<TaskInfo> listFinalTasks(BraidClient client, PrintWriter output) {
    Map<String, TaskInfo> tasksById = new LinkedHashMap<>();
    try {
      job.waitUntil(
          "all tasks run",
          () -> {
            for (TaskInfo task : timeTaskListing(client, output)) {
              tasksById.merge(
                  task.id(),
                  task,
                  (earlier, later) ->
                      earlier.isRunning() && !later.isRunning() && !later.state().equals("failed")
                          ? earlier
                          : later);
            }
            return tasksById.values().stream().allMatch(TaskInfo::isRunning);
          });
    } catch (CommandException timeout) {
      if (tasksById.isEmpty()) {
        throw timeout;
      }
      output.println(timeout.getMessage());
    }
    return List.copyOf(tasksById.values());
  }

  private List<TaskInfo> timeTaskListing(BraidClient client, PrintWriter output) {
    long startMillis = System.currentTimeMillis();
    List<TaskInfo> tasks = client.listTasks(job.name);
    output.printf(
        "a task listing took %d ms; %d of %d tasks have metrics%n",
        System.currentTimeMillis() - startMillis,
        tasks.stream().filter(task -> !task.metrics().isEmpty()).count(),
        tasks.size());
    return tasks;
  }
}

package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.load.EventWriter;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.LoadRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-scale measure}. */
@Command(
    name = "measure",
    description = "Times probes of the submitted job during the load, and reports each recovery.",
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
  private @Nullable Path faultLog;

  @Option(
      names = "--timed-partitions",
      description = "The partitions of each result topic in which probes are timed.")
  private int timedPartitionCount = 2;

  @Option(names = "--sample-interval", description = "The period of the nodes' metrics.")
  private Duration sampleInterval = Duration.ofSeconds(4);

  @Option(names = "--warm-up", description = "The load that the steady figures leave out.")
  private Duration warmUp = Duration.ofSeconds(30);

  @Override
  public Integer call() throws InterruptedException, ExecutionException, IOException {

    PrintWriter output = spec.commandLine().getOut();
    BraidClient client = job.createClient();
    UniqueProbes probes = load.createProbes(input.partitionCount);
    HotKeyProbes hotKeyProbes = new HotKeyProbes(load);
    ClusterSampler sampler = new ClusterSampler(client, load.getStartMillis(), output);
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      sampler.startSampling(sampleInterval);
      List<Future<?>> activities = new ArrayList<>();
      for (Channel channel : List.of(Channel.SELLER_TOPIC, Channel.ITEM_TOPIC)) {
        activities.add(
            executor.submit(
                new TopicProbeReader(probes, channel, input.kafka, job.name, timedPartitionCount)));
      }
      for (TaskFault fault : taskFaults) {
        activities.add(
            executor.submit(
                () -> {
                  load.sleepUntil(Duration.ofSeconds(fault.second()));
                  fault.restartTask(new BraidClient(readers), job.name, hotKeyProbes.formatKey());
                  return null;
                }));
      }
      boolean hasSeenAllProbes = runProbes(probes, hotKeyProbes, activities, output);
      sampler.stopSampling();
      List<Incident> incidents =
          Incident.listIncidents(
              client.getJob(job.name).path("recoveries"),
              faultLog == null ? List.of() : LoggedFault.readFaults(faultLog));
      new ProbeReport(probes, hotKeyProbes, incidents, listTasks(client, output), sampler)
          .printReport(output, load.getStartMillis(), warmUp);
      if (!hasSeenAllProbes) {
        throw new CommandException("some probes have not arrived after " + job.timeout);
      }
      for (Future<?> activity : activities) {
        activity.get();
      }
    } finally {
      sampler.stopSampling();
      executor.shutdownNow();
    }
    return 0;
  }

  /** Returns whether all probes have arrived and all {@code activities} have ended in time. */
  private boolean runProbes(
      UniqueProbes probes,
      HotKeyProbes hotKeyProbes,
      List<Future<?>> activities,
      PrintWriter output)
      throws InterruptedException, IOException {
    EventWriter writer = probes.createWriter(input.openProbeWriter());
    List<BraidClient> workers = readers.stream().map(url -> new BraidClient(List.of(url))).toList();
    try (ProbeReader reader = new ProbeReader(probes, hotKeyProbes, job.name, workers);
        KafkaEventWriter hotKeyWriter = input.openProbeWriter()) {
      load.sleepUntil(Duration.ZERO);
      reader.startPolling();
      LoadRunner runner =
          LoadRunner.startLoad(
              probes::createEvent, UniqueProbes.PROBES_PER_SECOND, probes.size(), List.of(writer));
      for (int second = 0; second < load.getDurationSeconds(); second++) {
        load.sleepUntil(Duration.ofSeconds(second));
        hotKeyProbes.writeRound(hotKeyWriter);
      }
      runner.awaitCompletion();
      output.println("failed reads: " + reader.getFailedRequestCount());
      return new Deadline(job.timeout)
          .waitUntil(
              () -> reader.hasSeenAllProbes() && activities.stream().allMatch(Future::isDone));
    }
  }

  private List<TaskInfo> listTasks(BraidClient client, PrintWriter output) {
    long startMillis = System.currentTimeMillis();
    List<TaskInfo> tasks = client.listTasks(job.name);
    output.printf(
        "the task listing took %d ms; %d of %d tasks have metrics, and %d have restarted%n",
        System.currentTimeMillis() - startMillis,
        tasks.stream().filter(task -> !task.metrics().isEmpty()).count(),
        tasks.size(),
        tasks.stream().filter(task -> task.epoch() > 1).count());
    return tasks;
  }
}

package dev.braid.benchmarks.scale;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.PartitionShare;
import dev.braid.cli.pollenfeed.RowListener;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code braid-scale drain}. */
@Command(
    name = "drain",
    description =
        "Submits the main job, times it on a load that has been written, checks its result topics, and deletes it if they are exact.",
    showDefaultValues = true,
    sortOptions = false)
final class DrainCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private InputOptions input;
  @Mixin private LoadOptions load;
  @Mixin private ScaleJob job;

  /** A source's highest listed position, and the worker and time at which it was first listed. */
  private record SourceProgress(long position, String worker, long epochMillis) {}

  /** A worker that does not answer in time is missing from a listing, so each maximum is kept. */
  private final Map<String, SourceProgress> progressBySource = new HashMap<>();

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    PrintWriter output = spec.commandLine().getOut();
    BraidClient client = job.createClient();
    long startMillis = job.submitJob(input, output);
    PhaseProgress events = new PhaseProgress(startMillis);
    job.waitUntil(
        "the job has read all events", () -> sampleProgress(client, events) >= load.countEvents());
    output.printf(
        Locale.ROOT,
        "read %d events in %.0f ms after the submission at %d, and %.0f events/s from 10%% to 80%% of them%n",
        load.countEvents(),
        events.interpolateMillis(1),
        startMillis / 1000,
        700.0
            * load.countEvents()
            / (events.interpolateMillis(0.8) - events.interpolateMillis(0.1)));
    printWorkers(startMillis, output);
    ResultCheck check =
        new ResultCheck(input.kafka, job.name, load.sellerCount, PartitionShare.ALL);
    if (!check.verifyTopics(
        rows -> rows.countEvents(load.createGenerator()::generateEvent, load.countEvents()),
        RowListener.NONE,
        output)) {
      return 1;
    }
    job.deleteJob(input);
    return 0;
  }

  /** Returns the number of events that the job has read. */
  private long sampleProgress(BraidClient client, PhaseProgress events) {
    long requestMillis = System.currentTimeMillis();
    for (TaskInfo task : client.listTasks(job.name)) {
      if (task.partition() != null) {
        long position = task.metrics().getOrDefault("position", 0L);
        progressBySource.merge(
            task.id(),
            new SourceProgress(position, String.valueOf(task.worker()), requestMillis),
            (earlier, later) -> later.position() > earlier.position() ? later : earlier);
      }
    }
    long eventCount = progressBySource.values().stream().mapToLong(SourceProgress::position).sum();
    events.addSample(eventCount, requestMillis);
    return eventCount;
  }

  /** Prints when the last source of each worker had read its partition. */
  private void printWorkers(long startMillis, PrintWriter output) {
    Map<String, Long> millisByWorker = new HashMap<>();
    progressBySource
        .values()
        .forEach(
            source ->
                millisByWorker.merge(
                    source.worker(), source.epochMillis() - startMillis, Math::max));
    List<Map.Entry<String, Long>> workers =
        millisByWorker.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    PhaseProgress progress = new PhaseProgress(0);
    for (int index = 0; index < workers.size(); index++) {
      progress.addSample(index + 1, workers.get(index).getValue());
    }
    output.printf("the workers with sources finished: %s%n%s%n", progress.describeTail(), workers);
  }
}

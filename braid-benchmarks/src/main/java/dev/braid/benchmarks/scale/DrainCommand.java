package dev.braid.benchmarks.scale;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.PartitionShare;
import dev.braid.cli.pollenfeed.RowListener;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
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

  /** A worker that does not answer in time is missing from a listing, so each maximum is kept. */
  private final Map<String, Long> positionsBySource = new HashMap<>();

  private final NavigableMap<Long, Long> millisByEventCount = new TreeMap<>();

  @Override
  public Integer call() throws InterruptedException, ExecutionException {

    PrintWriter output = spec.commandLine().getOut();
    BraidClient client = job.createClient();
    long startMillis = job.submitJob(input, output);
    millisByEventCount.put(0L, startMillis);
    job.waitUntil(
        "the job has read all events", () -> sampleProgress(client) >= load.countEvents());
    output.printf(
        Locale.ROOT,
        "read %d events in %.0f ms after the submission, and %.0f events/s from 30%% to 80%% of them%n",
        load.countEvents(),
        interpolateMillis(1) - startMillis,
        0.5 * load.countEvents() * 1000 / (interpolateMillis(0.8) - interpolateMillis(0.3)));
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
  private long sampleProgress(BraidClient client) {
    long requestMillis = System.currentTimeMillis();
    for (TaskInfo task : client.listTasks(job.name)) {
      if (task.partition() != null) {
        positionsBySource.merge(task.id(), task.metrics().getOrDefault("position", 0L), Math::max);
      }
    }
    long eventCount = positionsBySource.values().stream().mapToLong(Long::longValue).sum();
    millisByEventCount.putIfAbsent(eventCount, requestMillis);
    return eventCount;
  }

  /** Returns when the job had read {@code fraction} of the load. */
  private double interpolateMillis(double fraction) {
    long eventCount = (long) Math.ceil(fraction * load.countEvents());
    Map.Entry<Long, Long> before =
        Objects.requireNonNull(millisByEventCount.lowerEntry(eventCount));
    Map.Entry<Long, Long> after =
        Objects.requireNonNull(millisByEventCount.ceilingEntry(eventCount));
    double weight = (double) (eventCount - before.getKey()) / (after.getKey() - before.getKey());
    return before.getValue() + weight * (after.getValue() - before.getValue());
  }
}

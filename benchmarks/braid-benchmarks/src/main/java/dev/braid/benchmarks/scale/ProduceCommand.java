package dev.braid.benchmarks.scale;

import dev.braid.cli.CommandException;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.load.LoadRunner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-scale produce}. */
@Command(
    name = "produce",
    description = "Writes one producer's share of the load, in batches that LZ4 compresses.",
    showDefaultValues = true,
    sortOptions = false)
final class ProduceCommand implements Callable<Integer> {
  /** A range is one batch. Smaller ones cost the brokers more in requests than in bytes. */
  private static final int RANGES_PER_SECOND = 200;

  private static final int MAX_RANGE_SIZE = 1500;

  @Spec private CommandSpec spec;
  @Mixin private InputOptions input;
  @Mixin private LoadOptions load;

  @Option(names = "--producer", description = "This producer's index, from 0.")
  private int producerIndex;

  @Option(names = "--producers", description = "The number of producers.")
  private int producerCount = 1;

  @Option(names = "--threads", description = "The number of Kafka clients for each period.")
  private int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (producerIndex < 0 || producerIndex >= producerCount || threadCount < 1) {
      throw new CommandException(
          "--producer (%d) must be from 0 to below --producers (%d), and --threads (%d) positive"
              .formatted(producerIndex, producerCount, threadCount));
    }
    input.createMissingTopic();
    List<FutureTask<String>> outcomes = new ArrayList<>();
    long nextIndex = 0;
    for (LoadPeriod period : load.periods) {
      long firstIndex = nextIndex;
      FutureTask<String> outcome = new FutureTask<>(() -> writePeriod(period, firstIndex));
      outcomes.add(outcome);
      new Thread(outcome, "period-" + outcomes.size()).start();
      nextIndex += period.countEvents();
    }
    SeededUpdates updates = load.createSeededUpdates();
    if (updates.updateCount() > 0) {
      spec.commandLine().getOut().println(writeSeededUpdates(updates));
    }
    for (FutureTask<String> outcome : outcomes) {
      spec.commandLine().getOut().println(outcome.get());
    }
    return 0;
  }

  private String writeSeededUpdates(SeededUpdates updates) throws InterruptedException {
    KafkaEventWriter writer =
        KafkaEventWriter.openLowRateWriter(input.kafka, input.topic, updates::encodeEvent);
    load.sleepUntil(Duration.ZERO);
    LoadRunner runner =
        LoadRunner.startLoad(
            index -> SeededUpdates.createEvent(index * producerCount + producerIndex),
            (load.seededUpdatesPerSecond + producerCount - 1) / producerCount,
            (updates.updateCount() - producerIndex + producerCount - 1L) / producerCount,
            List.of(writer));
    return "wrote %d updates of seeded keys".formatted(runner.awaitCompletion());
  }

  /** Writes every {@code producerCount}-th event of the period, and describes how that went. */
  private String writePeriod(LoadPeriod period, long firstIndex) throws InterruptedException {
    EventGenerator generator = load.createGenerator();
    List<KafkaEventWriter> writers =
        KafkaEventWriter.openWriters(
            input.kafka, input.topic, Partitioning.COMPRESSED_RANGES, threadCount);
    load.sleepUntil(Duration.ofSeconds(period.startSeconds()));
    long startNanos = System.nanoTime();
    int eventsPerSecond = Math.max(1, period.eventsPerSecond() / producerCount);
    LoadRunner runner =
        LoadRunner.startLoad(
            index -> generator.generateEvent(firstIndex + index * producerCount + producerIndex),
            eventsPerSecond,
            (period.countEvents() - producerIndex + producerCount - 1) / producerCount,
            Math.max(1, Math.min(MAX_RANGE_SIZE, eventsPerSecond / RANGES_PER_SECOND)),
            writers);
    long eventCount = runner.awaitCompletion();
    return "%s: wrote %d events in %d ms, at most %d ms behind schedule"
        .formatted(
            period,
            eventCount,
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
            TimeUnit.NANOSECONDS.toMillis(runner.takeMaxLagNanos()));
  }
}

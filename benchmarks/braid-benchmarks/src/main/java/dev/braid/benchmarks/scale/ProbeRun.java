package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.Deadline;
import dev.braid.cli.load.EventWriter;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.pollenfeed.View;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Writes the driver's own events during the load, and reads their rows until all have arrived. */
final class ProbeRun {
  final UniqueProbes probes;
  final HotKeyProbes hotKeyProbes;

  private final TrackedEvents events;
  private final InputOptions input;
  private final LoadOptions load;
  private final ScaleJob job;
  private final PromiseViolations violations;
  private final PrintWriter output;

  ProbeRun(
      InputOptions input,
      LoadOptions load,
      ScaleJob job,
      PromiseViolations violations,
      PrintWriter output) {
    this.input = input;
    this.load = load;
    this.job = job;
    this.violations = violations;
    this.output = output;
    probes = load.createProbes(input.partitionCount);
    hotKeyProbes = new HotKeyProbes(load);
    events = load.createTrackedEvents(probes, input.partitionCount);
  }

  /** Reads the first {@code timedPartitionCount} partitions of each result topic. */
  void runProbes(ReaderPool readers, int ownerCount, int timedPartitionCount, Duration clockError)
      throws InterruptedException, ExecutionException, IOException {
    TimedEventWriter trackedWriter = events.createWriter(input.openProbeWriter());
    Function<View, RowChecker> checkers =
        RowChecker.createCheckers(events, trackedWriter::getSentCount, violations);
    HistoryReader.Settings settings =
        new HistoryReader.Settings(
            hotKeyProbes.formatKey(),
            ownerCount,
            load.countSeededRows(),
            load.createSeededUpdates().updateCount(),
            clockError);
    ExecutorService executor = Executors.newCachedThreadPool();
    try (ProbeReader probeReader = new ProbeReader(probes, hotKeyProbes, readers, clockError);
        HistoryReader historyReader =
            new HistoryReader(readers, events, checkers, violations, settings)) {
      List<Future<?>> topicReads = new ArrayList<>();
      for (Channel channel : List.of(Channel.SELLER_TOPIC, Channel.ITEM_TOPIC)) {
        topicReads.add(
            executor.submit(
                new TopicProbeReader(
                    probes,
                    channel,
                    checkers.apply(channel.view),
                    input.kafka,
                    job.name,
                    timedPartitionCount)));
      }
      writeEvents(
          trackedWriter,
          () -> {
            probeReader.startPolling();
            historyReader.startPolling(trackedWriter::getSentCount);
          });
      if (!new Deadline(job.timeout)
          .waitUntil(
              () ->
                  probeReader.hasSeenAllProbes() && topicReads.stream().allMatch(Future::isDone))) {
        violations.addViolation(Promise.P1, "some probes have not arrived after " + job.timeout);
      }
      for (Future<?> topicRead : topicReads) {
        if (topicRead.isDone()) {
          topicRead.get();
        }
      }
      historyReader.checkFinalRows(job.timeout);
      output.println(readers.describeRequests());
      output.println(historyReader.describeChecks());
    } finally {
      executor.shutdownNow();
    }
  }

  private void writeEvents(EventWriter trackedWriter, Runnable onStart)
      throws InterruptedException, IOException {
    EventWriter probeWriter = probes.createWriter(input.openProbeWriter());
    try (KafkaEventWriter hotKeyWriter = input.openProbeWriter()) {
      load.sleepUntil(Duration.ZERO);
      onStart.run();
      LoadRunner probeRunner =
          LoadRunner.startLoad(
              probes::createEvent,
              UniqueProbes.PROBES_PER_SECOND,
              probes.size(),
              List.of(probeWriter));
      LoadRunner trackedRunner =
          LoadRunner.startLoad(
              events::createEvent,
              TrackedEvents.ACTIVE_KEY_COUNT,
              events.countEvents(),
              List.of(trackedWriter));
      for (int second = 0; second < load.getDurationSeconds(); second++) {
        load.sleepUntil(Duration.ofSeconds(second));
        hotKeyProbes.writeRound(hotKeyWriter);
      }
      probeRunner.awaitCompletion();
      trackedRunner.awaitCompletion();
    }
  }
}

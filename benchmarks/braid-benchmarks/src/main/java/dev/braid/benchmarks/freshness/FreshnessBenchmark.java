package dev.braid.benchmarks.freshness;

import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.benchmarks.engine.BraidEngine;
import dev.braid.benchmarks.engine.Engine;
import dev.braid.benchmarks.engine.JobSpec;
import dev.braid.benchmarks.probe.HttpPoller;
import dev.braid.benchmarks.probe.Inclusion;
import dev.braid.benchmarks.probe.Probe;
import dev.braid.benchmarks.probe.ProbeKeys;
import dev.braid.benchmarks.probe.ProbeTracker;
import dev.braid.benchmarks.probe.ProbeWriter;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.IdentifierFormat;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.ResultVerifier;
import dev.braid.cli.pollenfeed.RowListener;
import dev.braid.cli.pollenfeed.Verification;
import dev.braid.cli.pollenfeed.View;
import dev.braid.cli.pollenfeed.Violations;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Measures the freshness of the main job on one engine, at the workload's rate. */
public final class FreshnessBenchmark {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration LAST_PROBE_TIMEOUT = Duration.ofSeconds(30);

  /** Under half of what one stock producer can send, so that the load recovers from a stall. */
  private static final int EVENTS_PER_SECOND_PER_WRITER = 250_000;

  /** Allows for the time between two windows, in which the celebrity goes on changing. */
  private static final Duration REPAIR_TIME = Duration.ofSeconds(10);

  private final Engine engine;
  private final String kafka;
  private final boolean hasHttp;
  private final Workload workload;
  private final FreshnessOptions options;
  private final PrintWriter output;
  private final EventGenerator generator;
  private final ProbeKeys keys;
  private final ProbeTracker httpTracker;
  private final ProbeTracker topicTracker;
  private final Violations violations = new Violations();

  public FreshnessBenchmark(
      Engine engine,
      String kafka,
      Workload workload,
      FreshnessOptions options,
      PrintWriter output) {
    this.engine = engine;
    this.kafka = kafka;
    hasHttp = !engine.listHttpEndpoints().isEmpty();
    this.workload = workload;
    this.options = options;
    this.output = output;
    generator = new EventGenerator(workload);
    keys =
        ProbeKeys.selectKeys(
            workload,
            options
                .getTotalDuration()
                .plus(REPAIR_TIME.multipliedBy(1L + options.faults().size())));
    httpTracker = new ProbeTracker(keys);
    topicTracker = new ProbeTracker(keys);
  }

  public BenchmarkResult runBenchmark() throws IOException, InterruptedException {
    engine.startJob(
        new JobSpec(
            JobInstance.DEFAULT, IdentifierFormat.PREFIXED, options.commitInterval(), Map.of()),
        () -> {});
    try (ResultVerifier verifier =
            new ResultVerifier(kafka, keys.getSellerLimit(), violations, createTopicListener());
        HttpPoller poller =
            new HttpPoller(keys, httpTracker, violations, engine::listHttpEndpoints)) {
      if (hasHttp) {
        poller.startPolling();
      }
      PastHotKeys pastHotKeys = writePastHotKeys();
      Timeline timeline = runTimeline(verifier);
      waitUntilProbesAreIncluded();
      poller.close();

      output.println("verifying every key");
      verifier.countEvents(pastHotKeys::generateEvent, pastHotKeys.countEvents());
      verifier.countEvents(this::generateEvent, timeline.eventCount());
      List<Probe> probes = timeline.probes();
      verifier.countEvents(index -> probes.get((int) index).getEvent(), probes.size());
      Verification verification = verifier.verifyResults(engine.openHttpClients());
      FreshnessReport report = createReport(timeline);
      List<String> lines = reportDriver(timeline, poller.getFailedRequestCount());
      if (pastHotKeys.sellerCount() > 0) {
        lines.add(pastHotKeys.describeSplit(engine));
      }
      lines.addAll(report.reportWindows(timeline.windows(), output));
      return new BenchmarkResult(
          "freshness", lines, report.formatSeriesRows(timeline.windows()), verification);
    }
  }

  /** A peer commits 100,000 rows or more at once. The time to read them is not held against it. */
  private RowListener createTopicListener() {
    return engine instanceof BraidEngine
        ? topicTracker
        : (RowListener.AtCommit) topicTracker::acceptRow;
  }

  /** One writer keeps the events of each partition in order. */
  private PastHotKeys writePastHotKeys() throws InterruptedException {
    List<KafkaEventWriter> writers = openWriters(Partitioning.ROUND_ROBIN, 1);
    PastHotKeys pastHotKeys =
        new PastHotKeys(options.pastHotKeyCount(), writers.get(0).getPartitionCount());
    LoadRunner.startLoad(
            pastHotKeys::generateEvent,
            LoadRunner.UNLIMITED_RATE,
            pastHotKeys.countEvents(),
            writers)
        .awaitCompletion();
    return pastHotKeys;
  }

  private Timeline runTimeline(ResultVerifier verifier) throws IOException, InterruptedException {
    KafkaEventWriter probeOutput = openWriters(Partitioning.ROUND_ROBIN, 1).get(0);
    ProbeWriter probeWriter =
        new ProbeWriter(
            keys,
            probeOutput,
            hasHttp ? List.of(httpTracker, topicTracker) : List.of(topicTracker));
    LoadRunner load =
        LoadRunner.startLoad(
            this::generateEvent,
            workload.eventsPerSecond(),
            Long.MAX_VALUE,
            openWriters(
                options.partitioning(),
                Math.max(
                    KafkaEventWriter.getDefaultWriterCount(),
                    workload.eventsPerSecond() / EVENTS_PER_SECOND_PER_WRITER)));
    LoadRunner probeLoad = probeWriter.startProbes();
    PathIndex paths;
    List<Window> windows;
    try {
      output.println("warming up");
      waitUntilSourcesRun(probeOutput.getPartitionCount());
      long warmUpEndNanos = System.nanoTime() + options.warmUp().toNanos();
      Thread.sleep(options.warmUp().toMillis() * 3 / 4);
      paths = new PathIndex(engine, keys, generator);
      TimeUnit.NANOSECONDS.sleep(warmUpEndNanos - System.nanoTime());
      // The lags of the warm-up do not count.
      load.takeMaxLagNanos();
      verifier.takeMaxReaderLagRows();
      httpTracker.takeMaxUndecodedNanos();
      topicTracker.takeMaxUndecodedNanos();
      windows =
          new FaultSequence(
                  engine,
                  options,
                  paths.getKeyPath(View.SELLERS, keys.getCelebrity(0)),
                  () -> load.getEventCount() + probeLoad.getEventCount(),
                  nanos ->
                      httpTracker.hasIncludedProbesBefore(nanos)
                          && topicTracker.hasIncludedProbesBefore(nanos),
                  output)
              .runWindows();
    } finally {
      probeLoad.requestStop();
      load.requestStop();
    }
    probeLoad.awaitCompletion();
    return new Timeline(
        windows,
        paths,
        load.awaitCompletion(),
        load.takeMaxLagNanos(),
        verifier.takeMaxReaderLagRows(),
        probeWriter.listProbes());
  }

  /** A peer reports a source when it has read its first record. */
  private void waitUntilSourcesRun(int partitionCount) {
    if (!new Deadline(START_TIMEOUT)
        .waitUntil(() -> engine.readTasks().listSources().size() == partitionCount)) {
      throw new CommandException(
          "the job did not read all %d partitions within %d s"
              .formatted(partitionCount, START_TIMEOUT.toSeconds()));
    }
  }

  /** A probe that no row includes would be missing from the percentiles, so it fails the run. */
  private void waitUntilProbesAreIncluded() {
    if (!new Deadline(LAST_PROBE_TIMEOUT)
        .waitUntil(
            () -> httpTracker.countPendingProbes() + topicTracker.countPendingProbes() == 0)) {
      violations.addViolation(
          "%d s after the load, %d probes are missing over HTTP and %d in the topics"
              .formatted(
                  LAST_PROBE_TIMEOUT.toSeconds(),
                  httpTracker.countPendingProbes(),
                  topicTracker.countPendingProbes()));
    }
  }

  private List<String> reportDriver(Timeline timeline, long failedRequestCount) {
    long startNanos = timeline.windows().get(0).startNanos();
    Percentiles acknowledgement =
        Percentiles.ofNanos(
            timeline.probes().stream()
                .filter(probe -> probe.getDueNanos() - startNanos >= 0)
                .mapToLong(probe -> probe.getAcknowledgedNanos() - probe.getDueNanos()));
    List<String> lines = new ArrayList<>();
    lines.add(
        "driver lag=%s ack=%s reader_lag_rows=%s undecoded=%s failed_requests=%s"
            .formatted(
                TimeUnit.NANOSECONDS.toMillis(timeline.maxLagNanos()),
                acknowledgement.formatTail(),
                timeline.maxReaderLagRows(),
                TimeUnit.NANOSECONDS.toMillis(
                    Math.max(
                        httpTracker.takeMaxUndecodedNanos(), topicTracker.takeMaxUndecodedNanos())),
                failedRequestCount));
    lines.add(
        "freshness rate=%s other_restarts=%s"
            .formatted(
                workload.eventsPerSecond(),
                timeline.windows().stream().mapToInt(Window::otherRestartCount).sum()));
    return lines;
  }

  private FreshnessReport createReport(Timeline timeline) {
    Map<Channel, List<Inclusion>> inclusions = new EnumMap<>(Channel.class);
    inclusions.put(Channel.TOPIC, topicTracker.listInclusions());
    if (hasHttp) {
      inclusions.put(Channel.HTTP, httpTracker.listInclusions());
    }
    return new FreshnessReport(keys, timeline.paths(), inclusions);
  }

  private Event generateEvent(long index) {
    return keys.adaptWorkloadEvent(generator.generateEvent(index));
  }

  private List<KafkaEventWriter> openWriters(Partitioning partitioning, int writerCount) {
    return KafkaEventWriter.openWriters(
        kafka, PollenfeedJob.INPUT_TOPIC, partitioning, writerCount);
  }

  private record Timeline(
      List<Window> windows,
      PathIndex paths,
      long eventCount,
      long maxLagNanos,
      long maxReaderLagRows,
      List<Probe> probes) {}
}

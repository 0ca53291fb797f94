package dev.braid.benchmarks.throughput;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.cli.CommandException;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.ResultVerifier;
import dev.braid.cli.pollenfeed.RowListener;
import dev.braid.cli.pollenfeed.Verification;
import dev.braid.cli.pollenfeed.Violations;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Fills the input topic, and measures from the job's submission until its last row is committed.
 * The JVMs start cold, so compilation counts.
 */
public record ThroughputBenchmark(
    BenchmarkCluster cluster, Workload workload, ThroughputOptions options, PrintWriter output) {
  /** The drain has ended when no row is committed for this long, plus the commit interval. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);

  public BenchmarkResult runBenchmark() throws InterruptedException {
    EventGenerator generator = new EventGenerator(workload);
    fillTopic(generator);

    output.println("draining");
    ProgressSample start = ProgressSampler.takeSample(cluster, Map.of());
    PollenfeedJob.startJob(
        cluster.openClient(), PollenfeedJob.readSql(options.commitInterval()), cluster.getKafka());
    List<ProgressSample> samples =
        ProgressSampler.sampleUntilIdle(cluster, IDLE_TIMEOUT.plus(options.commitInterval()));

    output.println("verifying every key");
    try (ResultVerifier verifier =
        new ResultVerifier(
            cluster.getKafka(), workload.sellerCount(), new Violations(), RowListener.NONE)) {
      verifier.countEvents(generator::generateEvent, options.eventCount());
      Verification verification = verifier.verifyResults(cluster.openWorkerClients());
      ProgressSample end =
          samples.stream()
              .filter(sample -> sample.coversRows(verification.lastRowOffsets()))
              .findFirst()
              .orElseThrow(
                  () ->
                      new CommandException(
                          "the drain stalled for over %d s, so its end was not measured"
                              .formatted(IDLE_TIMEOUT.toSeconds())));
      return new BenchmarkResult(
          "throughput", formatLines(start, end, verification.topicRowCount()), verification);
    }
  }

  private void fillTopic(EventGenerator generator) throws InterruptedException {
    output.println("writing " + options.eventCount() + " events");
    LoadRunner.startLoad(
            generator::generateEvent,
            LoadRunner.UNLIMITED_RATE,
            options.eventCount(),
            KafkaEventWriter.openWriters(
                cluster.getKafka(),
                PollenfeedJob.INPUT_TOPIC,
                options.partitioning(),
                KafkaEventWriter.getDefaultWriterCount()))
        .awaitCompletion();
  }

  private List<String> formatLines(ProgressSample start, ProgressSample end, long rowCount) {
    double seconds = (end.timeNanos() - start.timeNanos()) / 1e9;
    double engineSeconds = end.engineCpuTime().minus(start.engineCpuTime()).toNanos() / 1e9;
    double brokerSeconds = end.brokerCpuTime().minus(start.brokerCpuTime()).toNanos() / 1e9;
    return List.of(
        String.format(
            Locale.ROOT,
            "throughput events_per_cpu_s=%.0f events_per_s=%.0f engine_cpu_s=%.1f"
                + " broker_cpu_s=%.1f rows=%d commit_interval=%d",
            options.eventCount() / engineSeconds,
            options.eventCount() / seconds,
            engineSeconds,
            brokerSeconds,
            rowCount,
            options.commitInterval().toMillis()));
  }
}

package dev.braid.benchmarks.throughput;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.ExpectedRows;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.ResultVerifier;
import dev.braid.cli.pollenfeed.RowListener;
import dev.braid.cli.pollenfeed.Verification;
import dev.braid.cli.pollenfeed.Violations;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Fills the input topic, and drains it with one job after another on the same JVMs. The first job
 * is reported as cold, since it pays for compilation and heap growth, and the others as warm.
 */
public record ThroughputBenchmark(
    BenchmarkCluster cluster, Workload workload, ThroughputOptions options, PrintWriter output) {
  /** Lets the engine release the previous job's state outside the measurement. */
  private static final Duration CLEANUP_DELAY = Duration.ofSeconds(1);

  public BenchmarkResult runBenchmark() throws InterruptedException {
    ExpectedRows expectedRows = fillTopic();
    Violations violations = new Violations();
    List<String> lines = new ArrayList<>();
    for (int runIndex = 0; ; runIndex++) {
      String label = runIndex == 0 ? "cold" : "warm";
      boolean isLastRun = runIndex == options.warmRunCount();
      JobInstance job = JobInstance.ofName("run-" + runIndex);
      output.println("draining " + label);
      DrainResult result = drainTopic(job, expectedRows, violations, isLastRun);
      lines.add(result.formatLine("throughput " + label));
      output.println(lines.get(runIndex));
      if (isLastRun) {
        return new BenchmarkResult("throughput", lines, result.verification());
      }
      cluster.openClient().cancelJob(job.name(), true);
      Thread.sleep(CLEANUP_DELAY.toMillis());
    }
  }

  private DrainResult drainTopic(
      JobInstance job, ExpectedRows expectedRows, Violations violations, boolean isLastRun)
      throws InterruptedException {
    ProgressSample start = ProgressSampler.takeSample(cluster, Map.of());
    PollenfeedJob.startJob(
        cluster.openClient(),
        job,
        PollenfeedJob.readSql(job, options.commitInterval()),
        cluster.getKafka());
    try (ProgressSampler sampler = ProgressSampler.startSampling(cluster, job);
        ResultVerifier verifier =
            new ResultVerifier(
                cluster.getKafka(), job, expectedRows, violations, RowListener.NONE)) {
      // Millions of HTTP reads would change what the JVMs have compiled for the next job.
      Verification verification =
          verifier.verifyResults(isLastRun ? cluster.openWorkerClients() : List.of());
      ProgressSample end =
          sampler.finishSampling().stream()
              .filter(sample -> sample.coversRows(verification.lastRowOffsets()))
              .findFirst()
              .orElseThrow();
      return new DrainResult(start, end, verification);
    }
  }

  private ExpectedRows fillTopic() throws InterruptedException {
    output.println("writing " + options.eventCount() + " events");
    EventGenerator generator = new EventGenerator(workload, options.kind().getSellerDistribution());
    LoadRunner load =
        LoadRunner.startLoad(
            generator::generateEvent,
            LoadRunner.UNLIMITED_RATE,
            options.eventCount(),
            Stream.generate(this::openWriter)
                .limit(KafkaEventWriter.getDefaultWriterCount())
                .toList());
    ExpectedRows rows = new ExpectedRows(workload.sellerCount(), options.kind().getIdentifiers());
    rows.countEvents(generator::generateEvent, options.eventCount());
    load.awaitCompletion();
    return rows;
  }

  private KafkaEventWriter openWriter() {
    return new KafkaEventWriter(
        cluster.getKafka(),
        PollenfeedJob.INPUT_TOPIC,
        options.kind().getPartitioning(),
        options.kind().createEncoder());
  }
}

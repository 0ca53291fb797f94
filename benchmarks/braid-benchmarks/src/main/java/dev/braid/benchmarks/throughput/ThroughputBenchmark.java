package dev.braid.benchmarks.throughput;

import dev.braid.benchmarks.cluster.BenchmarkBroker;
import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.benchmarks.engine.Engine;
import dev.braid.benchmarks.engine.JobSpec;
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
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Fills the input topic once. Each engine then drains it with one job after another on the same
 * JVMs. The first job is reported as cold, since it pays for compilation, and the others as warm.
 */
public final class ThroughputBenchmark {
  /** Lets the engine and the broker release the previous job's data outside the measurement. */
  private static final Duration CLEANUP_DELAY = Duration.ofSeconds(1);

  private final BenchmarkBroker broker;
  private final ThroughputOptions options;
  private final PrintWriter output;
  private final ExpectedRows expectedRows;
  private int jobCount;

  /** Fills the input topic. */
  public ThroughputBenchmark(
      BenchmarkBroker broker, Workload workload, ThroughputOptions options, PrintWriter output)
      throws InterruptedException {
    this.broker = broker;
    this.options = options;
    this.output = output;
    expectedRows = fillTopic(workload);
  }

  public BenchmarkResult runBenchmark(Engine engine) throws IOException, InterruptedException {
    Violations violations = new Violations();
    List<String> lines = new ArrayList<>();
    for (int runIndex = 0; ; runIndex++) {
      JobVariant variant = options.jobs().get(runIndex);
      String label = variant.label();
      boolean isLastRun = runIndex == options.jobs().size() - 1;
      JobSpec job =
          new JobSpec(
              JobInstance.ofName("run-" + jobCount++),
              options.kind().getIdentifiers(),
              variant.commitInterval(),
              variant.peerSettings());
      output.println("draining " + label);
      DrainResult result = drainTopic(engine, job, violations, isLastRun);
      lines.add(result.formatLine("throughput " + label));
      output.println(lines.get(runIndex));
      if (!result.verification().isExact()) {
        return new BenchmarkResult("throughput", lines, result.verification());
      }
      engine.stopJob(job);
      broker.deleteTopics(job.instance());
      if (isLastRun) {
        return new BenchmarkResult("throughput", lines, result.verification());
      }
      Thread.sleep(CLEANUP_DELAY.toMillis());
    }
  }

  private DrainResult drainTopic(
      Engine engine, JobSpec job, Violations violations, boolean isLastRun)
      throws IOException, InterruptedException {
    try (ProgressSampler sampler = new ProgressSampler(engine, broker, job.instance())) {
      engine.startJob(job, sampler::takeFirstSample);
      sampler.startSampling();
      Verification verification;
      try (ResultVerifier verifier =
          new ResultVerifier(
              broker.getAddress(), job.instance(), expectedRows, violations, RowListener.NONE)) {
        // Millions of HTTP reads would change what the JVMs have compiled for the next job.
        verification = verifier.verifyResults(isLastRun ? engine.openHttpClients() : List.of());
      }
      List<ProgressSample> samples = sampler.finishSampling();
      ProgressSample end =
          samples.stream()
              .skip(1)
              .filter(sample -> sample.coversRows(verification.lastRowOffsets()))
              .findFirst()
              .orElseThrow();
      return new DrainResult(samples.get(0), end, engine.getWritersPerPartition(), verification);
    }
  }

  private ExpectedRows fillTopic(Workload workload) throws InterruptedException {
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
        broker.getAddress(),
        PollenfeedJob.INPUT_TOPIC,
        options.kind().getPartitioning(),
        options.kind().createEncoder());
  }
}

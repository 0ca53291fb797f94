package dev.braid.benchmarks;

import dev.braid.benchmarks.cluster.BenchmarkBroker;
import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.benchmarks.cluster.ClusterOptions;
import dev.braid.benchmarks.engine.Engine;
import dev.braid.benchmarks.engine.EngineKind;
import dev.braid.benchmarks.engine.EngineOptions;
import dev.braid.benchmarks.engine.EngineOptions.Goal;
import dev.braid.benchmarks.freshness.FreshnessBenchmark;
import dev.braid.benchmarks.freshness.FreshnessOptions;
import dev.braid.benchmarks.freshness.FreshnessSeries;
import dev.braid.benchmarks.storage.BenchmarkStore;
import dev.braid.benchmarks.throughput.ThroughputBenchmark;
import dev.braid.benchmarks.throughput.ThroughputOptions;
import dev.braid.benchmarks.workload.WorkloadKind;
import dev.braid.cli.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs benchmarks on each selected engine in turn, and collects their results. */
final class BenchmarkRunner {
  private final BenchmarkOptions options;
  private final EngineSelection engines;
  private final ClusterOptions clusterOptions;
  private final PrintWriter output;
  private final List<EngineResult> results = new ArrayList<>();

  BenchmarkRunner(BenchmarkOptions options, EngineSelection engines, PrintWriter output)
      throws IOException {
    this.options = options;
    this.engines = engines;
    this.output = output;
    clusterOptions = options.createClusterOptions();
  }

  /** Each engine gets a new broker, because the input arrives while it runs. */
  void runFreshness(Workload workload, FreshnessOptions freshness)
      throws IOException, InterruptedException {
    long diskBytes =
        Workload.countEvents(freshness.getTotalDuration(), workload.eventsPerSecond())
            * WorkloadKind.CELEBRITY.getDiskBytesPerEvent();
    for (EngineKind kind : engines.listKinds(Goal.FRESHNESS)) {
      try (BenchmarkBroker broker =
          options.compressesTopics()
              ? BenchmarkBroker.startCompressingBroker(clusterOptions, diskBytes, output)
              : BenchmarkBroker.startBroker(clusterOptions, diskBytes, output)) {
        runEngine(
            kind,
            Goal.FRESHNESS,
            broker,
            engine ->
                new FreshnessBenchmark(engine, broker.getAddress(), workload, freshness, output)
                    .runBenchmark());
        discardLogsIfExact(broker);
      }
    }
  }

  /** All engines read the same topic of one broker. */
  void runThroughput(Workload workload, ThroughputOptions throughput)
      throws IOException, InterruptedException {
    long diskBytes = throughput.eventCount() * throughput.kind().getDiskBytesPerEvent();
    try (BenchmarkBroker broker = BenchmarkBroker.startBroker(clusterOptions, diskBytes, output)) {
      ThroughputBenchmark benchmark = new ThroughputBenchmark(broker, workload, throughput, output);
      for (EngineKind kind : engines.listKinds(Goal.THROUGHPUT)) {
        runEngine(kind, Goal.THROUGHPUT, broker, benchmark::runBenchmark);
      }
      discardLogsIfExact(broker);
    }
  }

  boolean isExact() {
    return results.stream().allMatch(entry -> entry.result().verification().isExact());
  }

  void printSummary() {
    output.println("== summary (times in ms, pairs are p99/max)");
    output.println(
        "cluster workers=%s engine_cores=%s"
            .formatted(
                clusterOptions.settings().workerCount(),
                clusterOptions.cores().isPinned()
                    ? clusterOptions.cores().engineCores().size()
                    : "unpinned"));
    for (EngineResult entry : results) {
      entry.result().summaryLines().forEach(line -> printLine(entry, line));
    }
    results.forEach(entry -> printLine(entry, entry.result().formatCheckLine()));
  }

  void writeSeries(Path file) throws IOException {
    List<String> lines = new ArrayList<>(List.of(FreshnessSeries.HEADER));
    for (EngineResult entry : results) {
      entry.result().seriesRows().forEach(row -> lines.add(entry.engineName() + "," + row));
    }
    Files.write(file, lines);
  }

  private void runEngine(EngineKind kind, Goal goal, BenchmarkBroker broker, Benchmark benchmark)
      throws IOException, InterruptedException {
    String name = EnumConverter.formatName(kind);
    output.println("== " + EnumConverter.formatName(goal) + ": starting " + name);
    try (BenchmarkStore store = kind == EngineKind.BRAID ? options.startStore() : null;
        Engine engine =
            kind.startEngine(
                broker,
                new EngineOptions(
                    store == null ? clusterOptions : clusterOptions.withStore(store),
                    goal,
                    engines.getPeerSettings()),
                output)) {
      BenchmarkResult result = benchmark.runBenchmark(engine);
      results.add(new EngineResult(name, result));
      result.verification().examples().forEach(output::println);
      if (result.verification().isExact() && !options.keepsLogs()) {
        engine.discardLogs();
      }
    }
  }

  private void discardLogsIfExact(BenchmarkBroker broker) {
    if (isExact()) {
      broker.discardLogs();
    }
  }

  private void printLine(EngineResult entry, String line) {
    output.println(engines.hasPeers() ? entry.engineName() + " " + line : line);
  }

  private record EngineResult(String engineName, BenchmarkResult result) {}

  private interface Benchmark {
    BenchmarkResult runBenchmark(Engine engine) throws IOException, InterruptedException;
  }
}

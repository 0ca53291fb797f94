package dev.braid.benchmarks.reads;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.ResultVerifier;
import dev.braid.cli.pollenfeed.RowListener;
import dev.braid.cli.pollenfeed.Violations;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Reads sellers with the skew of the events, while the main job ingests them. Reads are spread
 * evenly over the workers, so most cross the network to their key's owner.
 */
record ReadsBenchmark(
    BenchmarkCluster cluster,
    Workload workload,
    Duration warmUp,
    Duration window,
    PrintWriter output) {
  private static final int DRIVER_COUNT = 8;
  private static final int CONNECTION_COUNT = 1_024;

  /** Separates the drivers' ranges of event indexes, whose sellers they read, from the input's. */
  private static final long KEY_RANGE_SIZE = 1L << 40;

  @SuppressWarnings("FutureReturnValueIgnored")
  BenchmarkResult runBenchmark(List<ReadLoad> loads) throws IOException, InterruptedException {
    EventGenerator generator = new EventGenerator(workload);
    Violations violations = new Violations();
    AnswerChecker checker = new AnswerChecker(workload.sellerCount(), violations);
    PollenfeedJob.startJob(cluster.openClient(), PollenfeedJob.readSql(), cluster.getKafka());
    LoadRunner ingest =
        LoadRunner.startLoad(
            generator::generateEvent,
            workload.eventsPerSecond(),
            Long.MAX_VALUE,
            KafkaEventWriter.openWriters(
                cluster.getKafka(),
                PollenfeedJob.INPUT_TOPIC,
                Partitioning.ROUND_ROBIN,
                KafkaEventWriter.getDefaultWriterCount()));
    List<String> lines = new ArrayList<>();
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(DRIVER_COUNT, NioIoHandler.newFactory());
    try {
      List<ReadDriver> drivers = openDrivers(loops, generator, checker);
      for (ReadLoad load : loads) {
        output.println("reading " + load);
        runWindow(drivers, load, warmUp);
        lines.add(measureWindow(drivers, load, ingest));
      }
      Duration cpuBefore = cluster.readEngineCpuTime();
      Thread.sleep(window.toMillis() / 2);
      lines.add(
          String.format(
              Locale.ROOT,
              "ingest_alone rate=%d engine_cores=%.2f",
              workload.eventsPerSecond(),
              2 * computeCores(cpuBefore, window.toNanos())));
    } finally {
      ingest.requestStop();
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
    long eventCount = ingest.awaitCompletion();
    output.println("verifying every key");
    lines.add("final_rows_read=" + checker.compareWithInput(generator::generateEvent, eventCount));
    try (ResultVerifier verifier =
        new ResultVerifier(
            cluster.getKafka(), workload.sellerCount(), violations, RowListener.NONE)) {
      verifier.countEvents(generator::generateEvent, eventCount);
      return new BenchmarkResult(
          "reads", lines, verifier.verifyResults(cluster.openWorkerClients()));
    }
  }

  private List<ReadDriver> openDrivers(
      EventLoopGroup loops, EventGenerator generator, AnswerChecker checker)
      throws IOException, InterruptedException {
    List<ReadDriver> drivers = new ArrayList<>();
    int workerCount = cluster.listLiveWorkers().size();
    for (int index = 1; index <= DRIVER_COUNT; index++) {
      PrimitiveIterator.OfLong indexes =
          LongStream.range(index * KEY_RANGE_SIZE, (index + 1) * KEY_RANGE_SIZE).iterator();
      ReadDriver driver =
          new ReadDriver(
              loops.next(), checker, () -> generator.generateEvent(indexes.nextLong()).seller());
      driver.openConnections(
          cluster.listLiveWorkers(), Math.max(1, CONNECTION_COUNT / DRIVER_COUNT / workerCount));
      drivers.add(driver);
    }
    return drivers;
  }

  private String measureWindow(List<ReadDriver> drivers, ReadLoad load, LoadRunner ingest) {
    ingest.takeMaxLagNanos();
    Duration cpuBefore = cluster.readEngineCpuTime();
    long startNanos = System.nanoTime();
    List<ReadDriver.Outcome> outcomes = runWindow(drivers, load, window);
    long elapsedNanos = System.nanoTime() - startNanos;
    double engineCores = computeCores(cpuBefore, elapsedNanos);
    long lagOffsets =
        cluster.openClient().getJob(PollenfeedJob.NAME).path("lag_offsets").asLong(-1);
    Percentiles latency =
        Percentiles.ofNanos(
            outcomes.stream().flatMapToLong(outcome -> outcome.latenciesNanos().longStream()));
    long failedCount = outcomes.stream().mapToLong(ReadDriver.Outcome::failedCount).sum();
    return String.format(
        Locale.ROOT,
        "reads load=%s keys_per_s=%.0f p50_ms=%d p99_ms=%d max_ms=%d failed=%d engine_cores=%.2f"
            + " lag_offsets=%d writer_lag_ms=%d",
        load,
        1e9 * (latency.count() - failedCount) * load.keysPerRequest() / elapsedNanos,
        latency.p50Millis(),
        latency.p99Millis(),
        latency.maxMillis(),
        failedCount,
        engineCores,
        lagOffsets,
        TimeUnit.NANOSECONDS.toMillis(ingest.takeMaxLagNanos()));
  }

  private double computeCores(Duration cpuBefore, long elapsedNanos) {
    return (double) cluster.readEngineCpuTime().minus(cpuBefore).toNanos() / elapsedNanos;
  }

  private static List<ReadDriver.Outcome> runWindow(
      List<ReadDriver> drivers, ReadLoad load, Duration duration) {
    double requestsPerSecond = (double) load.requestsPerSecond() / drivers.size();
    List<CompletableFuture<ReadDriver.Outcome>> outcomes =
        drivers.stream()
            .map(driver -> driver.runWindow(requestsPerSecond, load.keysPerRequest(), duration))
            .toList();
    return outcomes.stream().map(CompletableFuture::join).toList();
  }
}

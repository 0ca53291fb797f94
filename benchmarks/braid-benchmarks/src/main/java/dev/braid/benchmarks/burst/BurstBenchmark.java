package dev.braid.benchmarks.burst;

import static java.util.stream.Collectors.averagingInt;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.benchmarks.probe.Inclusion;
import dev.braid.benchmarks.probe.Probe;
import dev.braid.benchmarks.probe.ProbeKeys;
import dev.braid.benchmarks.probe.ProbeTracker;
import dev.braid.benchmarks.probe.ProbeWriter;
import dev.braid.cli.Deadline;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.ResultVerifier;
import dev.braid.cli.pollenfeed.Violations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Times probes in the result topics during a steady load, and during a burst on top of it. */
final class BurstBenchmark {
  private static final Duration LAST_PROBE_TIMEOUT = Duration.ofMinutes(2);

  /** The burst's events have indexes from this one on, which the steady load never reaches. */
  private static final long FIRST_BURST_INDEX = 1L << 32;

  private static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(1);

  record Schedule(
      int eventsPerSecond,
      int burstEventsPerSecond,
      Duration warmUp,
      Duration steadyWindow,
      Duration burstWindow,
      Duration brokerLossWindow) {}

  private record Sample(
      long nanos,
      long rowCount,
      long transactionCount,
      long commitMicros,
      Duration engineCpu,
      Duration brokerCpu) {}

  private final BenchmarkCluster cluster;
  private final ReplicatedKafka kafka;
  private final Schedule schedule;
  private final EventGenerator generator;
  private final ProbeKeys keys;
  private final ProbeTracker tracker;
  private final Violations violations = new Violations();

  BurstBenchmark(BenchmarkCluster cluster, ReplicatedKafka kafka, Schedule schedule, long seed) {
    Workload workload =
        new Workload(
            seed,
            Workload.DEFAULT_SELLER_COUNT,
            Workload.DEFAULT_CELEBRITY_SHARE,
            Workload.CONSTANT_CELEBRITY,
            System.currentTimeMillis(),
            schedule.eventsPerSecond());
    this.cluster = cluster;
    this.kafka = kafka;
    this.schedule = schedule;
    generator = new EventGenerator(workload);
    keys = ProbeKeys.selectKeys(workload, LAST_PROBE_TIMEOUT);
    tracker = new ProbeTracker(keys);
  }

  BenchmarkResult runBenchmark() throws IOException, InterruptedException {
    try (ResultVerifier verifier =
        new ResultVerifier(kafka.getAddress(), keys.getSellerLimit(), violations, tracker)) {
      ProbeWriter probeWriter =
          new ProbeWriter(keys, openWriters(Partitioning.ROUND_ROBIN).get(0), List.of(tracker));
      LoadRunner load = startLoad(0, schedule.eventsPerSecond(), Long.MAX_VALUE);
      LoadRunner probeLoad = probeWriter.startProbes();
      int addedRate = schedule.burstEventsPerSecond() - schedule.eventsPerSecond();
      long burstEventCount = Workload.countEvents(schedule.burstWindow(), addedRate);
      List<Sample> samples = new ArrayList<>();
      String driverLine;
      long killNanos;
      try {
        Thread.sleep(schedule.warmUp().toMillis());
        load.takeMaxLagNanos();
        verifier.takeMaxReaderLagRows();
        samples.add(takeSample());
        Thread.sleep(schedule.steadyWindow().toMillis());
        samples.add(takeSample());
        startLoad(FIRST_BURST_INDEX, addedRate, burstEventCount).awaitCompletion();
        samples.add(takeSample());
        killNanos = System.nanoTime();
        if (!schedule.brokerLossWindow().isZero()) {
          waitForProbes(killNanos);
          killNanos = System.nanoTime();
          kafka.killLastBroker();
          Thread.sleep(schedule.brokerLossWindow().toMillis());
        }
        waitForProbes(System.nanoTime());
        driverLine =
            "driver lag=%d reader_lag_rows=%d"
                .formatted(
                    TimeUnit.NANOSECONDS.toMillis(load.takeMaxLagNanos()),
                    verifier.takeMaxReaderLagRows());
      } finally {
        probeLoad.requestStop();
        load.requestStop();
      }
      probeLoad.awaitCompletion();
      verifier.countEvents(this::generateEvent, load.awaitCompletion());
      verifier.countEvents(index -> generateEvent(FIRST_BURST_INDEX + index), burstEventCount);
      List<Probe> probes = probeWriter.listProbes();
      verifier.countEvents(index -> probes.get((int) index).getEvent(), probes.size());
      List<String> lines = new ArrayList<>();
      lines.add(driverLine);
      lines.add(describeWindow("steady", samples.get(0), samples.get(1)));
      lines.add(describeWindow("burst", samples.get(1), samples.get(2)));
      if (!schedule.brokerLossWindow().isZero()) {
        lines.add(describeBrokerLoss(killNanos));
      }
      return new BenchmarkResult(
          "burst", lines, verifier.verifyResults(cluster.openWorkerClients()));
    }
  }

  /** A probe that no row includes would be missing from the percentiles, so it fails the run. */
  private void waitForProbes(long endNanos) {
    if (!new Deadline(LAST_PROBE_TIMEOUT)
        .waitUntil(() -> tracker.hasIncludedProbesBefore(endNanos))) {
      violations.addViolation(
          "%d s after the burst, some of its probes are missing in the topics"
              .formatted(LAST_PROBE_TIMEOUT.toSeconds()));
    }
  }

  private String describeWindow(String name, Sample start, Sample end) {
    Percentiles freshness =
        Percentiles.ofNanos(
            tracker.listInclusions().stream()
                .filter(inclusion -> inclusion.overlapsWindow(start.nanos(), end.nanos()))
                .mapToLong(Inclusion::getFreshnessNanos));
    double nanos = (double) (end.nanos() - start.nanos());
    return String.format(
        Locale.ROOT,
        "%s topic p50=%d p99=%d max=%d rows_per_s=%.0f transactions_per_s=%.1f"
            + " commit_ms=%.0f engine_cores=%.2f broker_cores=%.2f",
        name,
        freshness.p50Millis(),
        freshness.p99Millis(),
        freshness.maxMillis(),
        1e9 * (double) (end.rowCount() - start.rowCount()) / nanos,
        1e9 * (double) (end.transactionCount() - start.transactionCount()) / nanos,
        (double) (end.commitMicros() - start.commitMicros())
            / 1e3
            / (double) (end.transactionCount() - start.transactionCount()),
        (double) end.engineCpu().minus(start.engineCpu()).toNanos() / nanos,
        (double) end.brokerCpu().minus(start.brokerCpu()).toNanos() / nanos);
  }

  /** Lists the share of late probes for each second after the kill, by their acknowledgement. */
  private String describeBrokerLoss(long killNanos) {
    List<Inclusion> inclusions =
        tracker.listInclusions().stream()
            .filter(inclusion -> inclusion.arrivalNanos() - killNanos >= 0)
            .toList();
    Map<Long, Long> latePercents =
        inclusions.stream()
            .collect(
                groupingBy(
                    inclusion ->
                        TimeUnit.NANOSECONDS.toSeconds(
                            inclusion.probe().getAcknowledgedNanos() - killNanos),
                    TreeMap::new,
                    collectingAndThen(
                        averagingInt(each -> each.getFreshnessNanos() > LATE_NANOS ? 100 : 0),
                        Math::round)));
    latePercents.values().removeIf(percent -> percent == 0);
    return "broker-loss topic max=%d late_percent_by_second=%s"
        .formatted(
            Percentiles.ofNanos(inclusions.stream().mapToLong(Inclusion::getFreshnessNanos))
                .maxMillis(),
            latePercents);
  }

  private Sample takeSample() throws IOException {
    JsonNode tasks = cluster.openClient().getTasks(PollenfeedJob.NAME).path("tasks");
    return new Sample(
        System.nanoTime(),
        sumMetric(tasks, "rows_written"),
        sumMetric(tasks, "transactions"),
        sumMetric(tasks, "commit_micros"),
        cluster.readEngineCpuTime(),
        kafka.readCpuTime());
  }

  private static long sumMetric(JsonNode tasks, String name) {
    return tasks.findValues(name).stream().mapToLong(JsonNode::asLong).sum();
  }

  private LoadRunner startLoad(long firstIndex, int eventsPerSecond, long eventCount) {
    return LoadRunner.startLoad(
        index -> generateEvent(firstIndex + index),
        eventsPerSecond,
        eventCount,
        openWriters(Partitioning.COMPRESSED_RANGES));
  }

  private Event generateEvent(long index) {
    return keys.adaptWorkloadEvent(generator.generateEvent(index));
  }

  private List<KafkaEventWriter> openWriters(Partitioning partitioning) {
    return KafkaEventWriter.openWriters(
        kafka.getAddress(), PollenfeedJob.INPUT_TOPIC, partitioning, 1);
  }
}

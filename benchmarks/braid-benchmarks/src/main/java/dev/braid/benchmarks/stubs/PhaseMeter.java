package dev.braid.benchmarks.stubs;

import dev.braid.benchmarks.scale.MetricsSample;
import dev.braid.benchmarks.stubs.ClusterProcess.Role;
import dev.braid.cli.client.ApiException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Measures what the processes of a {@link StubCluster} use during each phase of the benchmark. */
record PhaseMeter(StubCluster cluster, PrintWriter output) {
  interface Phase {
    /** Returns the phase's own figures, as {@code name=value} fields. */
    String runPhase() throws InterruptedException;
  }

  /** Runs {@code phase}, and prints a line for it and one for each real node. */
  void measurePhase(String name, Phase phase) throws InterruptedException {
    List<ClusterProcess> processes = cluster.listProcesses();
    List<ClusterProcess> stubs = cluster.listProcesses(Role.STUBS);
    List<ClusterProcess> nodes =
        processes.stream().filter(process -> !stubs.contains(process)).toList();
    Map<ClusterProcess, Long> logOffsets =
        stubs.stream()
            .collect(Collectors.toMap(stub -> stub, stub -> stub.logFile().toFile().length()));
    List<Optional<MetricsSample>> firstMetrics = nodes.stream().map(this::readMetrics).toList();
    List<KernelSample> firstCounts = readKernelSamples(nodes);
    CpuUsage usage = new CpuUsage(CpuSample.readSample(processes));
    Runnable sampleCpu = () -> usage.addSample(CpuSample.readSample(processes));
    ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    String figures = "FAILED";
    try {
      var unused = sampler.scheduleWithFixedDelay(sampleCpu, 1, 1, TimeUnit.SECONDS);
      figures = phase.runPhase();
    } finally {
      sampler.shutdown();
      sampler.awaitTermination(1, TimeUnit.MINUTES);
      sampleCpu.run();
      List<KernelSample> lastCounts = readKernelSamples(nodes);
      output.printf(
          Locale.ROOT,
          "%s: %s %s stub_cores=%.2f %s%n",
          name,
          figures,
          describeLeases(logOffsets),
          stubs.stream().mapToDouble(usage::getCores).sum(),
          usage.describeMachine());
      for (int index = 0; index < nodes.size(); index++) {
        ClusterProcess node = nodes.get(index);
        String rates =
            firstMetrics
                .get(index)
                .flatMap(first -> readMetrics(node).map(last -> describeRates(first, last)))
                .orElse("metrics=unavailable");
        output.printf(
            Locale.ROOT,
            "  %s %s cores=%.3f %s %s %s%n",
            name,
            node.id(),
            usage.getCores(node),
            rates,
            lastCounts.get(index).describeRatesSince(firstCounts.get(index)),
            usage.describeThreads(node));
      }
      output.flush();
    }
  }

  private static List<KernelSample> readKernelSamples(List<ClusterProcess> nodes)
      throws InterruptedException {
    List<String> sockets = KernelSample.listSockets();
    return nodes.stream()
        .map(node -> KernelSample.readSample(node.process().pid(), sockets))
        .toList();
  }

  private Optional<MetricsSample> readMetrics(ClusterProcess node) {
    try {
      return Optional.of(cluster.readMetrics(node));
    } catch (ApiException overloaded) {
      return Optional.empty();
    }
  }

  private static String describeLeases(Map<ClusterProcess, Long> logOffsets) {
    List<String> lines =
        logOffsets.entrySet().stream()
            .flatMap(log -> log.getKey().readLog(log.getValue()))
            .toList();
    return "lapsed_leases=%d grant_delay_ms=%d stub_delay_ms=%d progress_age_ms=%d"
        .formatted(
            lines.stream().filter(line -> line.startsWith(StubProcess.LAPSE_PREFIX)).count(),
            findLongestDelayMillis(lines, StubProcess.GRANT_DELAY_PREFIX),
            findLongestDelayMillis(lines, StubProcess.DELAY_PREFIX),
            findLongestDelayMillis(lines, StubProcess.PROGRESS_AGE_PREFIX));
  }

  private static long findLongestDelayMillis(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.matches(prefix + "[0-9]+"))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .max()
        .orElse(0);
  }

  private static String describeRates(MetricsSample first, MetricsSample last) {
    return String.format(
        Locale.ROOT,
        "rss_mb=%.0f packets_per_s=%.0f/%.0f store_requests_per_s=%.2f checkpoints_per_s=%.2f",
        last.getValue("process_resident_memory_bytes") / 1e6,
        last.getRateSince(first, "braid_transport_sent_packets_total"),
        last.getRateSince(first, "braid_transport_received_packets_total"),
        last.getRateSince(first, "braid_object_store_requests_total"),
        last.getRateSince(first, "braid_task_checkpoints_total"));
  }
}

package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** Prints one line for each interval, with the rates and sizes in all nodes' {@code /metrics}. */
final class ClusterSampler {
  private static final int THREAD_COUNT = 64;
  private static final int RAW_NODE_STRIDE = 53;
  private static final double MEGABYTE = 1e6;
  private static final String LAG = "braid_task_lag_offsets";
  private static final String RECORDS_READ = "braid_task_records_read_total";
  private static final String CPU = "process_cpu_seconds_total";

  private record Interval(URI node, MetricsSample first, MetricsSample last) {
    double getIncrease(String counter) {
      return last.getIncreaseSince(first, counter);
    }

    double getRate(String counter) {
      return last.getRateSince(first, counter);
    }
  }

  private record Usage(
      long startMillis, long endMillis, double maxBufferBytes, double restoredBytes) {}

  private final Queue<Usage> usages = new ConcurrentLinkedQueue<>();
  private final Queue<String> rawSamples = new ConcurrentLinkedQueue<>();
  private final BraidClient client;
  private final long startMillis;
  private final PrintWriter output;
  private final List<URI> workers;
  private final List<URI> coordinators;
  private final ExecutorService requests = Executors.newFixedThreadPool(THREAD_COUNT);
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final Map<URI, MetricsSample> lastSamples = new ConcurrentHashMap<>();
  private final Map<URI, Interval> intervals = new ConcurrentHashMap<>();
  private final Map<URI, Boolean> requestedNodes = new ConcurrentHashMap<>();

  /** Samples the nodes that are live now. Times are printed relative to {@code startMillis}. */
  ClusterSampler(BraidClient client, long startMillis, PrintWriter output) {
    JsonNode cluster = client.getCluster();
    this.client = client;
    this.startMillis = startMillis;
    this.output = output;
    workers = listLiveUrls(cluster.path("workers"));
    coordinators = listLiveUrls(cluster.path("coordinators"));
  }

  static List<URI> listLiveUrls(JsonNode nodes) {
    return nodes
        .valueStream()
        .filter(node -> node.path("state").asText().equals("live"))
        .map(node -> URI.create(node.path("url").asText()))
        .toList();
  }

  void startSampling(Duration interval) {
    output.println(
        "second workers  events/s       lag  cores mean/max  RSS MB  packets/s  buffer MB max"
            + "  store requests/s  coordinator cores  highest lag");
    long intervalMillis = interval.toMillis();
    var unusedRequests =
        scheduler.scheduleAtFixedRate(
            this::requestSamples, 0, intervalMillis, TimeUnit.MILLISECONDS);
    var unusedLines =
        scheduler.scheduleAtFixedRate(
            () -> printInterval(intervalMillis),
            intervalMillis * 3 / 2,
            intervalMillis,
            TimeUnit.MILLISECONDS);
  }

  /** Describes the workers' memory and store traffic in the intervals that overlap the incident. */
  String describeResources(Incident incident) {
    List<Usage> overlapping =
        usages.stream()
            .filter(usage -> incident.overlapsInterval(usage.startMillis(), usage.endMillis()))
            .toList();
    return String.format(
        Locale.ROOT,
        "fullest worker's buffers %.1f MB, restored %.1f MB",
        overlapping.stream().mapToDouble(Usage::maxBufferBytes).max().orElse(0) / MEGABYTE,
        overlapping.stream().mapToDouble(Usage::restoredBytes).sum() / MEGABYTE);
  }

  /** Returns the samples of the coordinators, the workers with sources, and a few other workers. */
  List<String> listRawSamples() {
    return List.copyOf(rawSamples);
  }

  void stopSampling() {
    scheduler.shutdownNow();
    requests.shutdownNow();
  }

  /** A silent node keeps one request open until its timeout, and gets no other meanwhile. */
  private void requestSamples() {
    for (Collection<URI> nodes : List.of(coordinators, workers)) {
      nodes.stream()
          .filter(node -> requestedNodes.putIfAbsent(node, true) == null)
          .forEach(node -> requests.execute(() -> readSample(node)));
    }
  }

  private void readSample(URI node) {
    try {
      String text = client.getMetrics(node);
      MetricsSample sample = MetricsSample.parseSample(text);
      if (sample.getValue(RECORDS_READ) > 0
          || node.hashCode() % RAW_NODE_STRIDE == 0
          || coordinators.contains(node)) {
        rawSamples.add(formatRawSample(node, text));
      }
      MetricsSample previous = lastSamples.put(node, sample);
      if (previous != null) {
        intervals.put(node, new Interval(node, previous, sample));
      }
    } catch (ApiException unreachable) {
      lastSamples.remove(node);
    } finally {
      requestedNodes.remove(node);
    }
  }

  private String formatRawSample(URI node, String text) {
    String header =
        "# %s %d\n".formatted(node.getAuthority(), System.currentTimeMillis() - startMillis);
    return text.lines()
        .filter(line -> !line.startsWith("#") && !line.endsWith(" 0.0"))
        .filter(line -> !line.startsWith("jvm_") || line.startsWith("jvm_gc_"))
        .collect(Collectors.joining("\n", header, "\n"));
  }

  private void printInterval(long intervalMillis) {
    List<Interval> workerIntervals = takeIntervals(workers);
    DoubleSummaryStatistics cores = summarize(workerIntervals, node -> node.getRate(CPU));
    double maxBufferBytes = summarizeGauge(workerIntervals, "braid_task_buffer_bytes").getMax();
    long endMillis = System.currentTimeMillis() - intervalMillis / 2;
    usages.add(
        new Usage(
            endMillis - intervalMillis,
            endMillis,
            maxBufferBytes,
            summarize(workerIntervals, node -> node.getIncrease("braid_task_restored_bytes_total"))
                .getSum()));
    output.printf(
        Locale.ROOT,
        "%6d %7d %9.0f %9.0f %9.3f/%.3f %7.0f %10.0f %14.1f %17.0f %18.3f  %s%n",
        Math.round((endMillis - startMillis) / 1e3),
        workerIntervals.size(),
        summarizeRate(workerIntervals, RECORDS_READ).getSum(),
        summarizeGauge(workerIntervals, LAG).getSum(),
        cores.getAverage(),
        cores.getMax(),
        summarizeGauge(workerIntervals, "process_resident_memory_bytes").getAverage() / MEGABYTE,
        summarizeRate(workerIntervals, "braid_transport_sent_packets_total").getAverage(),
        maxBufferBytes / MEGABYTE,
        summarizeRate(workerIntervals, "braid_object_store_requests_total").getSum(),
        summarizeRate(takeIntervals(coordinators), CPU).getMax(),
        workerIntervals.stream()
            .max(Comparator.comparingDouble(node -> node.last().getValue(LAG)))
            .map(node -> (long) node.last().getValue(LAG) + " on " + node.node().getAuthority())
            .orElse(""));
  }

  private List<Interval> takeIntervals(List<URI> nodes) {
    return nodes.stream().filter(intervals::containsKey).map(intervals::remove).toList();
  }

  private static DoubleSummaryStatistics summarizeRate(List<Interval> nodes, String counter) {
    return summarize(nodes, node -> node.getRate(counter));
  }

  private static DoubleSummaryStatistics summarizeGauge(List<Interval> nodes, String gauge) {
    return summarize(nodes, node -> node.last().getValue(gauge));
  }

  private static DoubleSummaryStatistics summarize(
      List<Interval> nodes, ToDoubleFunction<Interval> value) {
    DoubleStream values = nodes.isEmpty() ? DoubleStream.of(0) : nodes.stream().mapToDouble(value);
    return values.summaryStatistics();
  }
}

package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.View;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The probes' delays: over time, outside all incidents, and on and off each incident's path. */
final class ProbeReport {
  private static final int INTERVAL_SECONDS = 10;

  private final UniqueProbes probes;
  private final HotKeyProbes hotKeyProbes;
  private final List<Incident> incidents;
  private final ClusterSampler sampler;
  private final Map<String, String> workersByTask = new HashMap<>();
  private final int aggregateCount;
  private final int sinkCount;

  /** The job created its result topics, so each sink task has one partition. */
  ProbeReport(
      UniqueProbes probes,
      HotKeyProbes hotKeyProbes,
      List<Incident> incidents,
      List<TaskInfo> tasks,
      ClusterSampler sampler) {
    this.probes = probes;
    this.hotKeyProbes = hotKeyProbes;
    this.sampler = sampler;
    tasks.forEach(task -> workersByTask.put(task.id(), String.valueOf(task.worker())));
    this.incidents = incidents;
    aggregateCount = countTasksPerView(tasks, "aggregate");
    sinkCount = countTasksPerView(tasks, "sink");
  }

  /** Prints p99/maximum in ms. The steady figures leave out the first {@code warmUp}. */
  void printReport(PrintWriter output, long startMillis, Duration warmUp) {
    for (int second = 0;
        second * UniqueProbes.PROBES_PER_SECOND < probes.size();
        second += INTERVAL_SECONDS) {
      printInterval(output, second);
    }
    incidents.forEach(incident -> printIncident(output, incident, startMillis));
    LongPredicate isSteady =
        millis ->
            millis >= startMillis + warmUp.toMillis()
                && incidents.stream().noneMatch(incident -> incident.includesTime(millis));
    int[] steadyProbes = selectProbes(isSteady);
    output.printf(
        "steady: %s hot key=%s age of complete_through=%s%n",
        describeDelays(steadyProbes, (probe, channel) -> true),
        hotKeyProbes.summarizeDelays(isSteady).formatTail(),
        formatTail(Arrays.stream(steadyProbes).mapToLong(probes::getCompletenessAgeMillis)));
  }

  private void printInterval(PrintWriter output, int second) {
    int[] selected =
        IntStream.range(
                second * UniqueProbes.PROBES_PER_SECOND,
                Math.min(
                    probes.size(), (second + INTERVAL_SECONDS) * UniqueProbes.PROBES_PER_SECOND))
            .toArray();
    String slowestPath =
        Arrays.stream(selected)
            .filter(probe -> !isOnAnyPath(probe, Channel.HTTP))
            .boxed()
            .max(Comparator.comparingLong(probe -> getDelayMillis(probe, Channel.HTTP)))
            .map(
                probe ->
                    formatSource(probe)
                        + " on "
                        + workersByTask.get(formatSource(probe))
                        + " to "
                        + workersByTask.get(formatOwner(probe, Channel.HTTP.view)))
            .orElse("-");
    output.printf(
        "from %d s, off all paths: %s, slowest from %s%n",
        second,
        describeDelays(selected, (probe, channel) -> !isOnAnyPath(probe, channel)),
        slowestPath);
  }

  private int[] selectProbes(LongPredicate matchesAcknowledgementMillis) {
    return IntStream.range(0, probes.size())
        .filter(probe -> matchesAcknowledgementMillis.test(probes.getAcknowledgementMillis(probe)))
        .toArray();
  }

  private void printIncident(PrintWriter output, Incident incident, long startMillis) {
    int[] selected = selectProbes(incident::includesTime);
    double sharePercent =
        Arrays.stream(selected)
            .map(probe -> isOnPath(incident.tasks, probe, Channel.SELLER_TOPIC) ? 100 : 0)
            .average()
            .orElse(0);
    output.printf(
        Locale.ROOT,
        "at %.1f s %s of %s: %d tasks, placed after %d ms, running after %d ms, %.2f%% on the path%n"
            + "  on the path: %s%n  off the path: %s%n  hot key=%s, %s%n",
        (incident.startMillis - startMillis) / 1e3,
        incident.causes,
        incident.workers,
        incident.tasks.size(),
        incident.placedAfterMillis,
        incident.runningAfterMillis,
        sharePercent,
        describeDelays(selected, (probe, channel) -> isOnPath(incident.tasks, probe, channel)),
        describeDelays(selected, (probe, channel) -> !isOnAnyPath(probe, channel)),
        hotKeyProbes.summarizeDelays(incident::includesTime).formatTail(),
        sampler.describeResources(incident));
  }

  private String describeDelays(int[] selected, BiPredicate<Integer, Channel> condition) {
    // A probe has no arrival in a result partition that was not timed.
    Function<Channel, LongStream> listDelayMillis =
        channel ->
            Arrays.stream(selected)
                .filter(probe -> probes.getArrivalMillis(probe, channel) != UniqueProbes.NEVER)
                .filter(probe -> condition.test(probe, channel))
                .mapToLong(probe -> getDelayMillis(probe, channel));
    return "http=%s topic=%s"
        .formatted(
            formatTail(listDelayMillis.apply(Channel.HTTP)),
            formatTail(
                Stream.of(Channel.SELLER_TOPIC, Channel.ITEM_TOPIC)
                    .flatMapToLong(listDelayMillis)));
  }

  private long getDelayMillis(int probe, Channel channel) {
    return Math.max(
        0, probes.getArrivalMillis(probe, channel) - probes.getAcknowledgementMillis(probe));
  }

  private static String formatTail(LongStream millis) {
    return Percentiles.ofNanos(millis.map(TimeUnit.MILLISECONDS::toNanos)).formatTail();
  }

  private boolean isDuring(Incident incident, int probe) {
    return incident.includesTime(probes.getAcknowledgementMillis(probe));
  }

  private boolean isOnAnyPath(int probe, Channel channel) {
    return incidents.stream()
        .anyMatch(
            incident -> isDuring(incident, probe) && isOnPath(incident.tasks, probe, channel));
  }

  private boolean isOnPath(Set<String> tasks, int probe, Channel channel) {

    String sink = channel.view == View.SELLERS ? "sink-seller_results-" : "sink-item_results-";
    return tasks.contains(formatSource(probe))
        || tasks.contains(formatOwner(probe, channel.view))
        || (channel != Channel.HTTP
            && tasks.contains(sink + probes.hashKey(probe, channel.view) % sinkCount));
  }

  private String formatSource(int probe) {
    return "source-" + probes.getPartition(probe);
  }

  private String formatOwner(int probe, View view) {
    return "aggregate-" + view.getViewName() + "-" + probes.hashKey(probe, view) % aggregateCount;
  }

  private static int countTasksPerView(List<TaskInfo> tasks, String kind) {
    return (int) tasks.stream().filter(task -> task.kind().equals(kind)).count()
        / View.values().length;
  }
}

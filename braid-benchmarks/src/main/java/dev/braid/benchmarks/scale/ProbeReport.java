package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.View;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.utils.Utils;

/** The probes' delays: over time, outside all incidents, and on and off each incident's path. */
final class ProbeReport {
  private static final int INTERVAL_SECONDS = 10;

  private final UniqueProbes probes;
  private final List<Incident> incidents;
  private final int aggregateCount;
  private final int sinkCount;

  /** The job created its result topics, so each sink task has one partition. */
  ProbeReport(UniqueProbes probes, List<Incident> incidents, List<TaskInfo> tasks) {
    this.probes = probes;
    this.incidents = incidents;
    aggregateCount = countTasksPerView(tasks, "aggregate");
    sinkCount = countTasksPerView(tasks, "sink");
  }

  /** Prints p99/maximum in ms. The steady figures leave out the first {@code warmUpSeconds}. */
  void printReport(PrintWriter output, long startMillis, int warmUpSeconds) {
    int intervalProbeCount = INTERVAL_SECONDS * UniqueProbes.PROBES_PER_SECOND;
    for (int interval = 0; interval * intervalProbeCount < probes.size(); interval++) {
      int index = interval;
      output.printf(
          "from %d s, off all paths: %s%n",
          interval * INTERVAL_SECONDS,
          describeDelays(
              (probe, channel) ->
                  probe / intervalProbeCount == index && !isOnAnyPath(probe, channel)));
    }
    for (Incident incident : incidents) {
      printIncident(output, incident, startMillis);
    }
    output.println(
        "steady: "
            + describeDelays(
                (probe, channel) ->
                    probe >= warmUpSeconds * UniqueProbes.PROBES_PER_SECOND
                        && incidents.stream().noneMatch(incident -> isDuring(incident, probe))));
  }

  private void printIncident(PrintWriter output, Incident incident, long startMillis) {
    double sharePercent =
        IntStream.range(0, probes.size())
            .map(probe -> isOnPath(incident.tasks, probe, Channel.SELLER_TOPIC) ? 100 : 0)
            .average()
            .orElse(0);
    output.printf(
        Locale.ROOT,
        "at %.1f s %s of %s: %d tasks, placed after %d ms, running after %d ms, %.1f%% on the path%n"
            + "  on the path: %s%n  off the path: %s%n",
        (incident.startMillis - startMillis) / 1e3,
        incident.causes,
        incident.workers,
        incident.tasks.size(),
        incident.placedAfterMillis,
        incident.runningAfterMillis,
        sharePercent,
        describeDelays(
            (probe, channel) ->
                isDuring(incident, probe) && isOnPath(incident.tasks, probe, channel)),
        describeDelays(
            (probe, channel) -> isDuring(incident, probe) && !isOnAnyPath(probe, channel)));
  }

  private String describeDelays(BiPredicate<Integer, Channel> condition) {
    LongStream topicDelays =
        LongStream.concat(
            listDelayNanos(Channel.SELLER_TOPIC, condition),
            listDelayNanos(Channel.ITEM_TOPIC, condition));
    return "http=%s topic=%s"
        .formatted(
            Percentiles.ofNanos(listDelayNanos(Channel.HTTP, condition)).formatTail(),
            Percentiles.ofNanos(topicDelays).formatTail());
  }

  /** A probe without a row fails the run, so it is left out here. */
  private LongStream listDelayNanos(Channel channel, BiPredicate<Integer, Channel> condition) {
    return IntStream.range(0, probes.size())
        .filter(probe -> probes.getArrivalMillis(probe, channel) != UniqueProbes.NEVER)
        .filter(probe -> condition.test(probe, channel))
        .mapToLong(
            probe ->
                probes.getArrivalMillis(probe, channel) - probes.getAcknowledgementMillis(probe))
        .map(millis -> TimeUnit.MILLISECONDS.toNanos(Math.max(0, millis)));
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
    byte[] key = probes.formatKey(probe, channel.view).getBytes(StandardCharsets.UTF_8);
    int hash = Utils.toPositive(Utils.murmur2(key));
    String sink = channel.view == View.SELLERS ? "sink-seller_results-" : "sink-item_results-";
    return tasks.contains("source-" + probes.getPartition(probe))
        || tasks.contains("aggregate-" + channel.view.getViewName() + "-" + hash % aggregateCount)
        || (channel != Channel.HTTP && tasks.contains(sink + hash % sinkCount));
  }

  private static int countTasksPerView(List<TaskInfo> tasks, String kind) {
    return (int) tasks.stream().filter(task -> task.kind().equals(kind)).count()
        / View.values().length;
  }
}

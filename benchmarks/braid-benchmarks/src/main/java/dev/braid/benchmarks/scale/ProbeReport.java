package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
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
  private static final int MAX_LISTED_WORKERS = 6;

  private final UniqueProbes probes;
  private final HotKeyProbes hotKeyProbes;
  private final List<Incident> incidents;
  private final ClusterSampler sampler;
  private final TaskLayout layout;

  ProbeReport(
      UniqueProbes probes,
      HotKeyProbes hotKeyProbes,
      List<Incident> incidents,
      TaskLayout layout,
      ClusterSampler sampler) {
    this.probes = probes;
    this.hotKeyProbes = hotKeyProbes;
    this.sampler = sampler;
    this.layout = layout;
    this.incidents = incidents;
  }

  /** Prints p99/maximum in ms. The steady figures leave out the first {@code warmUp}. */
  void printReport(PrintWriter output, long startMillis, Duration warmUp) {
    for (int second = 0;
        second * UniqueProbes.PROBES_PER_SECOND < probes.size();
        second += INTERVAL_SECONDS) {
      printInterval(output, startMillis, second);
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
        hotKeyProbes.describeDelays(isSteady),
        formatTail(Arrays.stream(steadyProbes).mapToLong(probes::getCompletenessAgeMillis)));
  }

  private void printInterval(PrintWriter output, long startMillis, int second) {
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
            .max(Comparator.comparingLong(probe -> probes.getDelayMillis(probe, Channel.HTTP)))
            .map(probe -> layout.listPath(probes, probe, Channel.HTTP))
            .map(
                path ->
                    "%s on %s to %s"
                        .formatted(
                            path.get(0),
                            layout.getTask(path.get(0)).worker(),
                            layout.getTask(path.get(1)).worker()))
            .orElse("-");
    output.printf(
        "from %d s, off all paths: %s, slowest from %s; hot key=%s%n",
        second,
        describeDelays(selected, (probe, channel) -> !isOnAnyPath(probe, channel)),
        slowestPath,
        hotKeyProbes.describeDelays(
            millis ->
                millis >= startMillis + second * 1000L
                    && millis < startMillis + (second + INTERVAL_SECONDS) * 1000L));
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
        incident.workers.size() <= MAX_LISTED_WORKERS
            ? incident.workers
            : incident.workers.size() + " workers",
        incident.tasks.size(),
        incident.placedAfterMillis,
        incident.runningAfterMillis,
        sharePercent,
        describeDelays(selected, (probe, channel) -> isOnPath(incident.tasks, probe, channel)),
        describeDelays(selected, (probe, channel) -> !isOnAnyPath(probe, channel)),
        hotKeyProbes.describeDelays(incident::includesTime),
        sampler.describeResources(incident));
  }

  private String describeDelays(int[] selected, BiPredicate<Integer, Channel> condition) {
    // A probe has no arrival in a result partition that was not timed.
    Function<Channel, LongStream> listDelayMillis =
        channel ->
            Arrays.stream(selected)
                .filter(probe -> probes.getArrivalMillis(probe, channel) != UniqueProbes.NEVER)
                .filter(probe -> condition.test(probe, channel))
                .mapToLong(probe -> probes.getDelayMillis(probe, channel));
    return "http=%s topic=%s"
        .formatted(
            formatTail(listDelayMillis.apply(Channel.HTTP)),
            formatTail(
                Stream.of(Channel.SELLER_TOPIC, Channel.ITEM_TOPIC)
                    .flatMapToLong(listDelayMillis)));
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

    return layout.listPath(probes, probe, channel).stream().anyMatch(tasks::contains);
  }
}

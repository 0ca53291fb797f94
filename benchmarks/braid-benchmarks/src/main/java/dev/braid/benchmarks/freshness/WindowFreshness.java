package dev.braid.benchmarks.freshness;

import dev.braid.benchmarks.probe.Inclusion;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * The freshness over one channel in one window. Each probe is in exactly one of the three groups.
 *
 * @param shareOnPath of the workload, from 0 to 1
 */
record WindowFreshness(
    Window window,
    Channel channel,
    double shareOnPath,
    Percentiles onPath,
    Percentiles offPath,
    Percentiles hotKey) {

  static WindowFreshness computeFreshness(
      Window window,
      Channel channel,
      double shareOnPath,
      List<Inclusion> inclusions,
      Predicate<Inclusion> isHot,
      Predicate<Inclusion> isOnPath) {
    List<Inclusion> inWindow =
        inclusions.stream()
            .filter(inclusion -> inclusion.overlapsWindow(window.startNanos(), window.endNanos()))
            .toList();
    return new WindowFreshness(
        window,
        channel,
        shareOnPath,
        computePercentiles(inWindow, isHot.negate().and(isOnPath)),
        computePercentiles(inWindow, isHot.negate().and(isOnPath.negate())),
        computePercentiles(inWindow, isHot));
  }

  String formatLabel() {
    return window.name() + " " + channel.name().toLowerCase(Locale.ROOT);
  }

  String formatSteadyLine() {
    return "%s p50=%s p99=%s max=%s hot=%s"
        .formatted(
            formatLabel(),
            offPath.p50Millis(),
            offPath.p99Millis(),
            offPath.maxMillis(),
            hotKey.formatTail());
  }

  String formatFaultLine() {
    return "%s on=%s off=%s hot=%s share=%s%%"
        .formatted(
            formatLabel(),
            onPath.formatTail(),
            offPath.formatTail(),
            hotKey.formatTail(),
            Math.round(100 * shareOnPath));
  }

  private static Percentiles computePercentiles(
      List<Inclusion> inclusions, Predicate<Inclusion> condition) {
    return Percentiles.ofNanos(
        inclusions.stream().filter(condition).mapToLong(Inclusion::getFreshnessNanos));
  }
}

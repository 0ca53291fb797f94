package dev.braid.benchmarks.probe;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProbeTrackerTest {
  private static final ProbeKeys KEYS = new ProbeKeys(List.of(7), 0, 100);

  private final ProbeTracker tracker = new ProbeTracker(KEYS);

  @Test
  void aColdProbeIsIncludedByTheFirstRowWithItsVersionInThatView() {
    Probe first = addColdProbe();
    Probe second = addColdProbe();
    Probe third = addColdProbe();

    tracker.acceptRow(View.SELLERS, 100, createRow(1), 10);
    tracker.acceptRow(View.SELLERS, 100, createRow(1), 20);
    tracker.acceptRow(View.SELLERS, 100, createRow(3), 30);
    tracker.acceptRow(View.ITEMS, 2_000, createRow(1), 40);

    assertThat(tracker.listInclusions())
        .containsExactly(
            new Inclusion(first, View.SELLERS, 10),
            new Inclusion(second, View.SELLERS, 30),
            new Inclusion(third, View.SELLERS, 30),
            new Inclusion(first, View.ITEMS, 40));
    assertThat(tracker.countPendingProbes()).isEqualTo(2);
  }

  @Test
  void failedReadsAndRowsOfOtherKeysLeaveAProbeStale() {
    addColdProbe();

    tracker.acceptRow(View.SELLERS, 100, Row.UNAVAILABLE, 10);
    tracker.acceptRow(View.SELLERS, 100, Row.ABSENT, 20);
    tracker.acceptRow(View.SELLERS, 99, createRow(5), 30);

    assertThat(tracker.listInclusions()).isEmpty();
  }

  @Test
  void theHottestKeysVersionAloneIncludesNoProbe() {
    Probe probe = new Probe(KEYS.createHotEvent(0, 1), 0, 0);
    tracker.addProbe(probe);

    tracker.acceptRow(View.SELLERS, 7, createRow(1_000), 10);
    tracker.acceptRow(View.SELLERS, 7, new Row(1_000, 0, 1, 1, 1_001), 20);

    assertThat(tracker.listInclusions()).containsExactly(new Inclusion(probe, View.SELLERS, 20));
  }

  @Test
  void aProbeIsPendingUntilBothViewsIncludeIt() {
    addColdProbe();
    tracker.acceptRow(View.SELLERS, 100, createRow(1), 10);

    assertThat(tracker.hasIncludedProbesBefore(0)).isTrue();
    assertThat(tracker.hasIncludedProbesBefore(1)).isFalse();

    tracker.acceptRow(View.ITEMS, 2_000, createRow(1), 20);

    assertThat(tracker.hasIncludedProbesBefore(1)).isTrue();
  }

  private Probe addColdProbe() {
    Probe probe = new Probe(KEYS.createColdEvent(0, 0), 0, 0);
    tracker.addProbe(probe);
    return probe;
  }

  private static Row createRow(long version) {
    return new Row(version, 0, 0, 0, version);
  }
}

package dev.braid.benchmarks.freshness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.probe.Inclusion;
import dev.braid.benchmarks.probe.Probe;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.pollenfeed.View;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WindowFreshnessTest {
  private static final int HOT_SELLER = 0;
  private static final int COLD_SELLER = 1;
  private static final int FAILED_PARTITION = 0;
  private static final int HEALTHY_PARTITION = 1;
  private static final Window WINDOW =
      new Window(
          "kill-worker", MILLISECONDS.toNanos(1_000), MILLISECONDS.toNanos(2_000), Set.of(), 0, "");

  @Test
  void eachProbeCountsInOneGroup() {
    WindowFreshness freshness =
        computeFreshness(
            createInclusion(COLD_SELLER, FAILED_PARTITION, 1_100, 1_900),
            createInclusion(COLD_SELLER, HEALTHY_PARTITION, 1_100, 1_130),
            createInclusion(HOT_SELLER, FAILED_PARTITION, 1_000, 1_950));

    assertThat(freshness.formatFaultLine())
        .isEqualTo("kill-worker http on=800/800 off=30/30 hot=950/950 share=41%");
  }

  @Test
  void aWindowHoldsEveryProbeThatWasWaitingDuringIt() {
    WindowFreshness freshness =
        computeFreshness(
            createInclusion(COLD_SELLER, FAILED_PARTITION, 0, 999),
            createInclusion(COLD_SELLER, FAILED_PARTITION, 990, 1_500),
            createInclusion(COLD_SELLER, FAILED_PARTITION, 1_999, 9_999),
            createInclusion(COLD_SELLER, FAILED_PARTITION, 2_000, 99_999));

    assertThat(freshness.onPath()).isEqualTo(new Percentiles(2, 510, 8_000, 8_000));
  }

  @Test
  void aRowThatArrivesBeforeTheAcknowledgementCountsAsZeroAndAnEmptyGroupAsADash() {
    WindowFreshness freshness =
        computeFreshness(createInclusion(COLD_SELLER, HEALTHY_PARTITION, 1_105, 1_100));

    assertThat(freshness.formatFaultLine()).contains("on=- off=0/0 hot=-");
  }

  @Test
  void percentilesUseTheNearestRankAndRoundUp() {
    LongStream durations = LongStream.rangeClosed(1, 150).map(rank -> (151 - rank) * 1_000_000 - 1);

    assertThat(Percentiles.ofNanos(durations)).isEqualTo(new Percentiles(150, 75, 149, 150));
  }

  private static WindowFreshness computeFreshness(Inclusion... inclusions) {
    return WindowFreshness.computeFreshness(
        WINDOW,
        Channel.HTTP,
        0.41,
        List.of(inclusions),
        inclusion -> inclusion.probe().getEvent().seller() == HOT_SELLER,
        inclusion -> inclusion.probe().getPartition() == FAILED_PARTITION);
  }

  private static Inclusion createInclusion(
      int seller, int partition, long acknowledgedMillis, long arrivalMillis) {
    Probe probe = new Probe(new Event(0, 0, EventType.CLICK, seller, 0, 0, 0), partition, 0);
    probe.recordAcknowledgement(MILLISECONDS.toNanos(acknowledgedMillis));
    return new Inclusion(probe, View.SELLERS, MILLISECONDS.toNanos(arrivalMillis));
  }
}

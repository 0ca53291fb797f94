package dev.braid.benchmarks.scale;

import static dev.braid.benchmarks.scale.HotKeyProbes.AMOUNT_CENTS;
import static dev.braid.benchmarks.scale.HotKeyProbes.ROUND_EVENT_COUNT;
import static dev.braid.benchmarks.scale.UniqueProbes.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.freshness.Percentiles;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotKeyProbesTest {
  private static final long ROUND_CENTS = ROUND_EVENT_COUNT * AMOUNT_CENTS;

  private final HotKeyProbes probes = createProbes();

  @Test
  void laterProbesDoNotHideOneThatIsMissing() {
    acknowledgeRound(1000);
    probes.recordRow(ROUND_CENTS - AMOUNT_CENTS + 12_345, NEVER, 1100);
    acknowledgeRound(2000);
    probes.recordRow(ROUND_CENTS + 12_345, 1000, 2050);
    assertThat(probes.summarizeDelays(millis -> true).count()).isZero();

    probes.recordRow(2 * ROUND_CENTS - 12_345, NEVER, 2100);

    assertThat(probes.haveAllArrived()).isTrue();
    assertThat(probes.summarizeDelays(millis -> true))
        .isEqualTo(new Percentiles(2 * ROUND_EVENT_COUNT, 100, 1100, 1100));
    assertThat(probes.summarizeOrderedDelays(millis -> true))
        .isEqualTo(new Percentiles(2 * ROUND_EVENT_COUNT, 100, 1050, 1050));
  }

  @Test
  void probesBeforeCompleteThroughDoNotWaitForALaterRound() {
    acknowledgeRound(1000);
    probes.startRound();

    probes.recordRow(ROUND_CENTS, 1001, 2050);

    assertThat(probes.haveAllArrived()).isFalse();
    assertThat(probes.summarizeDelays(millis -> true))
        .isEqualTo(new Percentiles(ROUND_EVENT_COUNT, 1050, 1050, 1050));
  }

  @Test
  void completeThroughCoversNoMoreProbesThanTheRowHas() {
    acknowledgeRound(1000);

    probes.recordRow(AMOUNT_CENTS, 1500, 1600);

    assertThat(probes.summarizeDelays(millis -> true).count()).isOne();
  }

  private void acknowledgeRound(long nowMillis) {
    int firstProbe = probes.startRound() * ROUND_EVENT_COUNT;
    for (int probe = firstProbe; probe < firstProbe + ROUND_EVENT_COUNT; probe++) {
      probes.recordAcknowledgement(probe, nowMillis);
    }
  }

  private static HotKeyProbes createProbes() {
    LoadOptions load = new LoadOptions();
    load.periods = List.of(new LoadPeriod(0, 2, 100));
    return new HotKeyProbes(load);
  }
}

package dev.braid.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.freshness.Percentiles;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotKeyProbesTest {
  private static final long ROUND_CENTS =
      HotKeyProbes.ROUND_EVENT_COUNT * HotKeyProbes.AMOUNT_CENTS;

  @Test
  void laterProbesDoNotHideOneThatIsMissing() {
    LoadOptions load = new LoadOptions();
    load.periods = List.of(new LoadPeriod(0, 2, 100));
    HotKeyProbes probes = new HotKeyProbes(load);
    probes.recordAcknowledgement(probes.startRound(), 1000);
    probes.recordRevenue(ROUND_CENTS - HotKeyProbes.AMOUNT_CENTS + 12_345, 1100);
    probes.recordAcknowledgement(probes.startRound(), 2000);
    probes.recordRevenue(ROUND_CENTS + 12_345, 2050);
    assertThat(probes.summarizeDelays(millis -> true).count()).isZero();

    probes.recordRevenue(2 * ROUND_CENTS - 12_345, 2100);

    assertThat(probes.haveAllArrived()).isTrue();
    assertThat(probes.summarizeDelays(millis -> true))
        .isEqualTo(new Percentiles(2, 100, 1100, 1100));
  }
}

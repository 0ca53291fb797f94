package dev.braid.core.coordinator;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cuts whose outages are each shorter than the timeout. Times are simulated. */
class FlappingLinkTest extends PartialFailureFixture {
  private final List<TestWorker> group = workers.subList(4, 7);

  @ParameterizedTest
  @CsvSource({"900, 900", "1400, 400", "1000, 2000"})
  void groupIsRevokedInItsThirdOutage(long outageMillis, long gapMillis) {
    flapLinks(3, outageMillis, gapMillis);

    assertThat(listRevokedWorkers()).isEqualTo(group);
    assertThat(group).allMatch(worker -> worker.epochs.isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"2, 900, 900", "6, 900, 6000", "20, 300, 900"})
  void rareOrShortOutagesMoveNothing(int outageCount, long outageMillis, long gapMillis) {
    flapLinks(outageCount, outageMillis, gapMillis);

    assertNothingHasMoved();
  }

  /** Each outage also delays its connections' messages until their next retransmission. */
  @Test
  void groupIsRevokedDuringFrequentShortOutages() {
    flapLinks(20, 400, 600);

    expectFailure(
        "Workers keep their tasks while their links flap quickly",
        "revoked workers",
        () -> assertThat(listRevokedWorkers()).as("revoked workers").isEqualTo(group));
  }

  @Test
  void repeatedPausesOfAWorkerAreNoOutagesOfItsLinks() {
    for (int round = 0; round < 10; round++) {
      workers.get(4).pauseProcess(850);
      cluster.runFor(2000);
    }

    assertThat(listRevokedWorkers()).isEmpty();
  }

  private void flapLinks(int outageCount, long outageMillis, long gapMillis) {
    for (int round = 0; round < outageCount; round++) {
      Runnable heal = cutOffGroup(group);
      cluster.runFor(outageMillis);
      heal.run();
      cluster.runFor(gapMillis);
    }
  }
}

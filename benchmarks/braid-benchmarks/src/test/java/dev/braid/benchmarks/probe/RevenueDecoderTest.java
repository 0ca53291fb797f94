package dev.braid.benchmarks.probe;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.pollenfeed.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class RevenueDecoderTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RevenueDecoder decoder = new RevenueDecoder();
  private final List<Probe> pendingProbes = new ArrayList<>();
  private int probeCount;
  private long revenue;

  @Test
  void probesThatAreIncludedOutOfOrderAreIdentified() {
    for (int round = 0; round < 2_000; round++) {
      addProbes(3);

      List<Probe> expected =
          includeProbes(sequence -> sequence < probeCount - 12 || random.nextBoolean());

      assertThat(decodeRevenue()).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void laterProbesOfOtherPartitionsDoNotStandInForThoseOfAFailedSource() {
    for (int round = 0; round < 1_000; round++) {
      addProbes(5);

      List<Probe> expected = includeProbes(sequence -> sequence % 8 != 3);

      assertThat(decodeRevenue()).containsExactlyInAnyOrderElementsOf(expected);
    }
    assertThat(decoder.getPendingCount()).isEqualTo(5_000 / 8);

    List<Probe> replayed = includeProbes(sequence -> true);

    assertThat(decodeRevenue()).containsExactlyInAnyOrderElementsOf(replayed);
    assertThat(decoder.getPendingCount()).isZero();
  }

  @Test
  void partitionsThatLagByDifferentTimesAreDecoded() {
    for (int round = 0; round < 200; round++) {
      addProbes(10);

      List<Probe> expected = includeProbes(sequence -> sequence < probeCount - sequence % 8 * 30);

      assertThat(decodeRevenue()).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void theFirstRowAfterALongOutageIsDecodedWhileThreeSourcesStillLag() {
    addProbes(500);

    List<Probe> expected =
        includeProbes(
            sequence ->
                switch (sequence % 8) {
                  case 0 -> sequence < 60;
                  case 2 -> sequence < 300;
                  case 4 -> sequence < 150;
                  default -> sequence < 495;
                });

    assertThat(decodeRevenue()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void rowsAreDecodedWhileAllSourcesLagBySecondsAndTwoAreStalled() {
    addProbes(800);
    for (int round = 0; round < 20; round++) {
      addProbes(50);
      int[] limits = random.ints(8, 300 + 50 * round, 350 + 50 * round).toArray();

      List<Probe> expected =
          includeProbes(sequence -> sequence % 4 != 1 && sequence < limits[sequence % 8]);

      assertThat(decodeRevenue()).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void aRowThatFitsNoCandidateIncludesNothingUntilALaterOneDoes() {
    addProbes(200);
    includeProbes(sequence -> sequence % 5 == 0);

    assertThat(decodeRevenue()).isEmpty();
    assertThat(decoder.isLastRowDecoded()).isFalse();

    includeProbes(sequence -> sequence < 190);

    assertThat(decodeRevenue()).hasSize(192);
  }

  @Test
  void aRevenueThatIsNoSumOfProbesIncludesNothing() {
    addProbes(100);
    for (int attempt = 0; attempt < 1_000; attempt++) {
      revenue = random.nextLong() >> 12;

      assertThat(decodeRevenue()).isEmpty();
    }
  }

  private void addProbes(int count) {
    for (int index = 0; index < count; index++, probeCount++) {
      long amount = AmountCode.createAmount(probeCount, random);
      Probe probe =
          new Probe(new ProbeKeys(List.of(0), 0, 1).createHotEvent(probeCount, amount), 0, 0);
      pendingProbes.add(probe);
      decoder.addProbe(probe);
    }
  }

  private List<Probe> includeProbes(IntPredicate isIncluded) {
    List<Probe> included =
        pendingProbes.stream()
            .filter(probe -> isIncluded.test((int) probe.getEvent().id()))
            .toList();
    pendingProbes.removeAll(included);
    revenue += included.stream().mapToLong(probe -> probe.getEvent().amountCents()).sum();
    return included;
  }

  private List<Probe> decodeRevenue() {
    return decoder.decodeRow(new Row(0, 0, 0, revenue, 0));
  }
}

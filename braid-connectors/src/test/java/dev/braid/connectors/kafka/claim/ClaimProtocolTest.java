package dev.braid.connectors.kafka.claim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.placement.TopicClaim.State;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClaimProtocolTest {
  private static final ClaimIds IDS = new ClaimIds("claim");
  private static final TopicClaim UNVERIFIED = TopicClaim.INITIAL.withState(State.UNVERIFIED);

  private final MemoryIds kafka = new MemoryIds();

  @Test
  void copyGivesWayToAHolderThatAnswers() throws TopicException {
    Cluster original = new Cluster(TopicClaim.INITIAL);
    Cluster copy = new Cluster(UNVERIFIED);

    runRounds(20, copy, original);

    assertThat(original.claim).isEqualTo(TopicClaim.INITIAL);
    assertThat(copy.claim.state()).isEqualTo(State.IN_USE);
  }

  @Test
  void lateAnswersOfReplacedCoordinatorsOnlyDelayTheAcquisition() throws TopicException {
    Cluster replaced = new Cluster(TopicClaim.INITIAL);
    Cluster successor = new Cluster(UNVERIFIED);

    runRounds(3, successor, replaced);
    runRounds(10, successor);
    runRounds(1, replaced);

    assertThat(successor.claim).isEqualTo(new TopicClaim(1, State.HELD));
    assertThat(replaced.claim.state()).isEqualTo(State.SUPERSEDED);
  }

  /** Kafka gets the same requests from a coordinator and from the clone of its running machine. */
  @Test
  void coordinatorsWithTheSameHeldClaimDoNotContestIt() throws TopicException {
    Cluster[] clusters = {new Cluster(TopicClaim.INITIAL), new Cluster(TopicClaim.INITIAL)};

    runRounds(30, clusters);

    assertThat(clusters).allMatch(Cluster::mayWrite);
  }

  @Test
  void lockWithoutAHolderIsSkipped() throws TopicException {
    Cluster cluster = new Cluster(TopicClaim.INITIAL);
    kafka.registerIds(List.of(IDS.formatLockId(1)));

    runRounds(10, cluster);

    assertThat(cluster.claim).isEqualTo(new TopicClaim(2, State.HELD));
  }

  @Test
  void holderRegistersExpiredGenerationsAgain() throws TopicException {
    Cluster outdatedCopy = new Cluster(TopicClaim.INITIAL);

    runRounds(1, new Cluster(new TopicClaim(3, State.HELD)), outdatedCopy);

    assertThat(outdatedCopy.claim.state()).isEqualTo(State.SUPERSEDED);
  }

  @Test
  void storeOfAnEarlierReleaseWaitsForTheAdoption() throws TopicException {
    Cluster cluster = new Cluster(UNVERIFIED);
    cluster.isFromEarlierRelease = true;

    runRounds(20, cluster);
    assertThat(kafka.epochs).isEmpty();
    kafka.registerIds(List.of(IDS.formatAdoptionId()));
    runRounds(1, cluster);

    assertThat(cluster.claim).isEqualTo(new TopicClaim(1, State.HELD));
  }

  @Test
  void exactlyOneOfSeveralCopiesKeepsTheClaimInAnyInterleaving() throws TopicException {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      kafka.epochs.clear();
      Cluster[] clusters = {
        new Cluster(TopicClaim.INITIAL), new Cluster(UNVERIFIED), new Cluster(UNVERIFIED)
      };
      for (int step = 0; step < 30; step++) {
        Cluster cluster = clusters[random.nextInt(clusters.length)];
        runRounds(random.nextInt(8), cluster);
        cluster.decideClaim();
        assertThat(Arrays.stream(clusters).filter(Cluster::mayWrite))
            .as("seed %d", seed)
            .hasSizeLessThan(2);
      }
      runRounds(30, clusters);
      assertThat(Arrays.stream(clusters).filter(Cluster::mayWrite)).as("seed %d", seed).hasSize(1);
    }
  }

  private static void runRounds(int roundCount, Cluster... clusters) throws TopicException {
    for (int round = 0; round < roundCount; round++) {
      for (Cluster cluster : clusters) {
        cluster.decideClaim();
        cluster.claim = cluster.decidedClaim;
      }
    }
  }

  private final class Cluster {
    final ClaimProtocol protocol = new ClaimProtocol(kafka);
    TopicClaim claim;
    TopicClaim decidedClaim;
    boolean isFromEarlierRelease;

    Cluster(TopicClaim claim) {
      this.claim = claim;
      decidedClaim = claim;
    }

    void decideClaim() throws TopicException {
      if (!claim.isLost() && claim.equals(decidedClaim)) {
        var stored = new ClaimProtocol.StoredClaim(1, 0, IDS, claim, isFromEarlierRelease);
        decidedClaim = protocol.runRound(List.of(stored)).getOrDefault(stored, claim);
      }
    }

    boolean mayWrite() {
      return claim.isHeld() && !kafka.epochs.containsKey(IDS.formatLockId(claim.generation() + 1));
    }
  }
}

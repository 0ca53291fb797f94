package dev.braid.connectors.kafka.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderConfirmationTest {
  private static final int EPOCH = 5;
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);

  @Test
  void aSoleReplicaConfirmsItselfWhateverTheMinimum() {
    LeaderConfirmation confirmation = new LeaderConfirmation(0, EPOCH, 2, () -> false);
    confirmation.addReport(0, new PartitionState(0, EPOCH, List.of(0), List.of(0)));

    assertThat(confirmation.isConfirmed()).isTrue();
  }

  @Test
  void oneFollowerIsEnoughWhenACommitNeedsTwoOfThreeReplicas() {
    assertThat(collectReports(2, REPLICAS, 0).isConfirmed()).isFalse();
    assertThat(collectReports(2, REPLICAS, 0, 2).isConfirmed()).isTrue();
  }

  @Test
  void theLeaderMustReportItself() {
    assertThat(collectReports(2, REPLICAS, 1, 2).isConfirmed()).isFalse();
  }

  @Test
  void everyInSyncReplicaMustReportWhenOneReplicaCanCommit() {
    assertThat(collectReports(1, REPLICAS, 0, 1).isConfirmed()).isFalse();
    assertThat(collectReports(1, List.of(0, 1), 0, 1).isConfirmed()).isTrue();
    assertThat(collectReports(1, List.of(0), 0).isConfirmed()).isTrue();
  }

  @Test
  void anInSyncSetBelowTheMinimumIsNoEvidenceBecauseFormerMembersCanBeElected() {
    assertThat(collectReports(2, List.of(0), 0).isConfirmed()).isFalse();
  }

  @Test
  void replicasOutsideTheInSyncSetGetTimeToObject() {
    LeaderConfirmation confirmation = new LeaderConfirmation(0, EPOCH, 1, () -> true);
    confirmation.addReport(0, new PartitionState(0, EPOCH, REPLICAS, List.of(0)));

    assertThat(confirmation.isConfirmed()).isFalse();
  }

  @Test
  void aMemberOfAnyReportedInSyncSetMustReport() {
    LeaderConfirmation confirmation = collectReports(1, List.of(0, 1), 0);
    confirmation.addReport(1, new PartitionState(0, EPOCH, REPLICAS, REPLICAS));

    assertThat(confirmation.isConfirmed()).isFalse();
  }

  @Test
  void aFollowerWithAnEarlierEpochConfirms() {
    LeaderConfirmation confirmation = collectReports(2, REPLICAS, 0);
    confirmation.addReport(1, new PartitionState(2, EPOCH - 1, REPLICAS, REPLICAS));

    assertThat(confirmation.isConfirmed()).isTrue();
  }

  @Test
  void oneLaterEpochOutweighsAQuorum() {
    LeaderConfirmation confirmation = collectReports(2, REPLICAS, 0, 1);
    confirmation.addReport(2, new PartitionState(2, EPOCH + 1, REPLICAS, List.of(2)));

    assertThat(confirmation.isDeposed()).isTrue();
    assertThat(confirmation.isConfirmed()).isFalse();
  }

  /**
   * Replica 1 has joined the in-sync set and been elected, which the isolated leader cannot know.
   */
  @Test
  void aLeaderWithAnOutdatedInSyncSetIsNotConfirmed() {
    LeaderConfirmation confirmation = new LeaderConfirmation(0, EPOCH, 1, () -> false);
    confirmation.addReport(0, new PartitionState(0, EPOCH, REPLICAS, List.of(0)));
    confirmation.stopWaiting();

    assertThat(confirmation.isConfirmed()).isFalse();
  }

  /** Replica 2 has been elected, and commits alone since min.insync.replicas was lowered to 1. */
  @Test
  void aLeaderWithAnOutdatedMinimumOfInSyncReplicasIsNotConfirmed() {
    LeaderConfirmation confirmation = new LeaderConfirmation(0, EPOCH, 2, () -> false);
    confirmation.addReport(0, new PartitionState(0, EPOCH, REPLICAS, REPLICAS));
    confirmation.addReport(1, new PartitionState(0, EPOCH, REPLICAS, REPLICAS));
    confirmation.stopWaiting();

    assertThat(confirmation.isConfirmed()).isFalse();
  }

  private static LeaderConfirmation collectReports(
      int minInSyncReplicas, List<Integer> inSyncIds, int... reportingIds) {
    LeaderConfirmation confirmation =
        new LeaderConfirmation(0, EPOCH, minInSyncReplicas, () -> true);
    for (int brokerId : reportingIds) {
      confirmation.addReport(brokerId, new PartitionState(0, EPOCH, REPLICAS, inSyncIds));
    }
    confirmation.stopWaiting();
    return confirmation;
  }
}

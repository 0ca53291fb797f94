package dev.braid.connectors.kafka.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderConfirmationTest {
  private static final int EPOCH = 5;
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);

  @Test
  void aSoleReplicaConfirmsItself() {
    LeaderConfirmation confirmation = new LeaderConfirmation(0, EPOCH);
    confirmation.addReport(0, new PartitionState(0, EPOCH, List.of(0)), false);
    assertThat(confirmation.isConfirmed()).isTrue();
  }

  /** A silent replica may have been elected, whatever in-sync set and minimum the others know. */
  @Test
  void everyReplicaMustReportWithoutTheController() {
    assertThat(collectReports(0).isConfirmed()).isFalse();
    assertThat(collectReports(0, 1).isConfirmed()).isFalse();
    assertThat(collectReports(1, 2).isConfirmed()).isFalse();
    assertThat(collectReports(0, 1, 2).isConfirmed()).isTrue();
  }

  @Test
  void aLeaderWithCurrentMetadataNeedsNoOtherReplica() {
    LeaderConfirmation confirmation = collectReports();
    confirmation.addReport(0, new PartitionState(0, EPOCH, REPLICAS), true);
    assertThat(confirmation.isConfirmed()).isTrue();
  }

  @Test
  void aFollowerWithAnEarlierEpochConfirms() {
    LeaderConfirmation confirmation = collectReports(0, 2);
    confirmation.addReport(1, new PartitionState(2, EPOCH - 1, REPLICAS), false);
    assertThat(confirmation.isConfirmed()).isTrue();
  }

  @Test
  void oneLaterEpochOverridesAllOtherReports() {
    LeaderConfirmation confirmation = collectReports(0, 1);
    confirmation.addReport(0, new PartitionState(0, EPOCH, REPLICAS), true);
    confirmation.addReport(2, new PartitionState(2, EPOCH + 1, REPLICAS), false);
    assertThat(confirmation.isDeposed()).isTrue();
    assertThat(confirmation.isConfirmed()).isFalse();
  }

  private static LeaderConfirmation collectReports(int... reportingIds) {
    LeaderConfirmation confirmation = new LeaderConfirmation(0, EPOCH);
    for (int brokerId : reportingIds) {
      confirmation.addReport(brokerId, new PartitionState(0, EPOCH, REPLICAS), false);
    }
    return confirmation;
  }
}

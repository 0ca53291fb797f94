package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.RestoreShare;
import dev.braid.core.placement.ClusterState;
import org.junit.jupiter.api.Test;

class RestoreBudgetTest {
  private static final CoordinatorSettings SETTINGS =
      CoordinatorSettings.DEFAULT.withStoreBytesPerSecond(1000);

  @Test
  void sharesAreProportionalToThePendingBytesAndLeaveATenth() {
    RestoreBudget budget = new RestoreBudget(SETTINGS);
    budget.updateShare(1, 100);

    assertThat(budget.updateShare(2, 300)).isEqualTo(new RestoreShare(675, 13_500));
    assertThat(budget.updateShare(1, 100)).isEqualTo(new RestoreShare(225, 4500));
  }

  @Test
  void theShareOfAFinishedOrRevokedWorkerGoesToTheOthers() {
    RestoreBudget budget = new RestoreBudget(SETTINGS);
    budget.updateShare(3, 500);
    budget.handleState(ClusterState.EMPTY);
    budget.updateShare(2, 300);
    budget.updateShare(2, 0);

    assertThat(budget.updateShare(1, 100).bytesPerSecond()).isEqualTo(900);
  }

  @Test
  void withoutABudgetWorkersKeepTheirOwnLimits() {
    RestoreBudget budget = new RestoreBudget(SETTINGS.withRestoreBudget(false));

    assertThat(budget.updateShare(1, 100)).isEqualTo(RestoreShare.UNLIMITED);
  }
}

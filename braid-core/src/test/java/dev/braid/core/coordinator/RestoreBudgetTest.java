package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.control.RestoreShare;
import dev.braid.core.coordinator.grant.RestoreBudget;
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

  /** A preload reports a sixteenth of its bytes. Alone, the restore would take 1,000 s. */
  @Test
  void preloadOfTheSameSizeDelaysTheEndOfARestoreByLessThanATenth() {
    RestoreBudget budget = new RestoreBudget(SETTINGS);
    long preloadBytes = 900_000;
    int elapsedSeconds = 0;
    for (long restoreBytes = 900_000; restoreBytes > 0; elapsedSeconds++) {
      restoreBytes -= budget.updateShare(1, restoreBytes).bytesPerSecond();
      preloadBytes -= budget.updateShare(2, Math.max(0, preloadBytes / 16)).bytesPerSecond();
    }
    assertThat(elapsedSeconds).isBetween(1000, 1100);
  }

  @Test
  void withoutABudgetWorkersKeepTheirOwnLimits() {
    RestoreBudget budget = new RestoreBudget(SETTINGS.withRestoreBudget(false));

    assertThat(budget.updateShare(1, 100)).isEqualTo(RestoreShare.UNLIMITED);
  }
}

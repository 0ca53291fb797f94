package dev.braid.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.cli.pollenfeed.View;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SeededUpdateCheckerTest {
  private static final View VIEW = View.ITEMS;

  private final SeededUpdates updates = new SeededUpdates(3, 7);
  private final PromiseViolations violations = new PromiseViolations();
  private final SeededUpdateChecker checker = new SeededUpdateChecker(VIEW, updates, violations);

  @Test
  void eachUpdateOnceIsNoViolation() {
    for (int index = 0; index < 7; index++) {
      assertThat(publishUpdate(index)).isTrue();
    }

    assertThat(checker.waitForUpdates(key -> true, Duration.ZERO)).isEqualTo(7);
    assertThat(violations.listViolatedPromises()).isEmpty();
  }

  @Test
  void keysWithoutAnUpdateAreNotAccepted() {
    assertThat(publishUpdate(7)).isFalse();
    assertThat(updates.findUpdate(VIEW, updates.formatKey(View.SELLERS, 0))).isNegative();
    assertThat(updates.findUpdate(VIEW, "SKU-x")).isNegative();
  }

  @Test
  void missingAndRepeatedUpdatesAreViolations() {
    publishUpdate(0);
    publishUpdate(0);
    checker.waitForUpdates(key -> true, Duration.ZERO);

    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P1, Promise.P2);
  }

  @Test
  void rowWithoutItsUpdateIsAViolation() {
    checker.checkRow(updates.formatKey(VIEW, 4), new SeededRows(VIEW, 1, 3).createRow(1));

    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P1);
  }

  private boolean publishUpdate(int index) {
    return checker.checkRow(
        updates.formatKey(VIEW, index), updates.createFinalRow(VIEW, index % 3, index / 3));
  }
}

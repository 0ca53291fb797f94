package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.cli.Deadline;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.Predicate;

/** Checks that one view's topic gets each updated seeded row exactly once. Thread-safe. */
final class SeededUpdateChecker {
  private final View view;
  private final SeededUpdates updates;
  private final PromiseViolations violations;
  private final BitSet receivedUpdates = new BitSet();

  SeededUpdateChecker(View view, SeededUpdates updates, PromiseViolations violations) {
    this.view = view;
    this.updates = updates;
    this.violations = violations;
  }

  /** Returns false if no update has {@code key}. */
  boolean checkRow(String key, Row row) {
    int index = updates.findUpdate(view, key);
    if (index < 0) {
      return false;
    }
    Row expected =
        updates.createFinalRow(view, index % updates.ownerCount(), index / updates.ownerCount());
    if (!row.equals(expected)) {
      violations.addViolation(
          Promise.P1,
          "seeded update %d of %s is %s in the topic, expected %s"
              .formatted(index, view, row, expected));
    } else if (!recordUpdate(index)) {
      violations.addViolation(
          Promise.P2, "seeded update %d of %s is in the topic twice".formatted(index, view));
    }
    return true;
  }

  /** Waits for the updates whose keys match {@code isOwnKey}, and returns their number. */
  int waitForUpdates(Predicate<String> isOwnKey, Duration timeout) {
    BitSet pending = new BitSet();
    for (int index = 0; index < updates.updateCount(); index++) {
      pending.set(index, isOwnKey.test(updates.formatKey(view, index)));
    }
    int expectedCount = pending.cardinality();
    if (!new Deadline(timeout).waitUntil(() -> removeReceived(pending))) {
      violations.addViolation(
          Promise.P1,
          "%d seeded updates of %s are not in the topic after %s, such as %d"
              .formatted(pending.cardinality(), view, timeout, pending.nextSetBit(0)));
    }
    return expectedCount;
  }

  /** Returns whether the update is new. */
  private synchronized boolean recordUpdate(int index) {
    boolean isNew = !receivedUpdates.get(index);
    receivedUpdates.set(index);
    return isNew;
  }

  /** Returns whether {@code pending} is empty afterwards. */
  private synchronized boolean removeReceived(BitSet pending) {
    pending.andNot(receivedUpdates);
    return pending.isEmpty();
  }
}

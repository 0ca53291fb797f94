package dev.braid.simulation.checker;

import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.KeyHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The truncations of the input that their source's newest checkpoint does not reveal. If that
 * source restarts too, and no running task has evidence, P2 cannot hold for the keys that have lost
 * events. See journal/bugs/input-truncation-lowers-versions.md.
 */
public final class UnrecordedLosses {
  private record Loss(Set<KeyHistory> keys, BooleanSupplier isUndetectable) {}

  private final List<Loss> losses = new ArrayList<>();

  /** Returns whether {@code violation} is one that {@link #relabelViolation} has relabelled. */
  public static boolean isCauseOf(Violation violation) {
    return violation.getChecker().equals(UnrecordedLosses.class.getSimpleName());
  }

  /**
   * Declares that {@code keys} have lost such events.
   *
   * @param isUndetectable whether the source's epoch from before the truncation has ended, its
   *     current one has not failed, and no running task has evidence of the loss
   */
  public void addLoss(Set<KeyHistory> keys, BooleanSupplier isUndetectable) {
    losses.add(new Loss(keys, isUndetectable));
  }

  /** Returns whether a lower row of {@code key} is currently excused. */
  public boolean affectsKey(KeyHistory key) {
    return losses.stream()
        .anyMatch(loss -> loss.keys().contains(key) && loss.isUndetectable().getAsBoolean());
  }

  /** Runs {@code check} of an affected key. Its violation still ends the run. */
  static void relabelViolation(Runnable check) {
    try {
      check.run();
    } catch (Violation violation) {
      throw new Violation(UnrecordedLosses.class, String.valueOf(violation.getMessage()));
    }
  }
}

package dev.braid.simulation.runtime;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The violations after which a run can continue: delays, timeouts, memory use and needless
 * restarts. A seed reports them at its end, so that they cannot hide a lost event or a wrong row.
 */
public final class DeferredViolations {
  private final Map<String, Violation> firstByChecker = new LinkedHashMap<>();
  private boolean isDeferring;

  /** Until this call, every violation is thrown at once, as scripted tests expect. */
  public void startDeferring() {
    isDeferring = true;
  }

  public void reportViolation(Violation violation) {
    if (!isDeferring) {
      throw violation;
    }
    firstByChecker.putIfAbsent(violation.getChecker(), violation);
  }

  /** Runs {@code check}, which must not advance the time, and reports its violation. */
  public void runCheck(Runnable check) {
    try {
      check.run();
    } catch (Violation violation) {
      reportViolation(violation);
    }
  }

  /** Returns the first violation of each checker, in the order of their occurrence. */
  public List<Violation> listViolations() {
    return List.copyOf(firstByChecker.values());
  }
}

package dev.braid.simulation.runtime;

/**
 * A broken promise or invariant, which ends the run. It is an {@link Error}, so that production
 * code between the checker and the scheduler does not catch it.
 */
public final class Violation extends AssertionError {
  private final String checker;

  public Violation(Class<?> checker, String description) {
    super(checker.getSimpleName() + ": " + description);
    this.checker = checker.getSimpleName();
  }

  /** Returns the simple name of the class that found the violation. */
  public String getChecker() {
    return checker;
  }
}

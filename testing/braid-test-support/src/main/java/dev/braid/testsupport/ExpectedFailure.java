package dev.braid.testsupport;

import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.function.Executable;

/** Marks the assertion of a deterministic test that a bug of docs/known-issues.md makes fail. */
public final class ExpectedFailure {
  private ExpectedFailure() {}

  /**
   * Runs {@code assertion}, which states the promised behaviour. If it fails with {@code
   * expectedMessagePart}, the test ends as aborted, so that it does not count as a pass. Any other
   * outcome fails the test, so a fix must also remove this call.
   */
  public static void expectFailure(
      String knownIssue, String expectedMessagePart, Executable assertion) {
    try {
      assertion.execute();
    } catch (Throwable failure) {
      if (!failure.toString().contains(expectedMessagePart)) {
        throw new AssertionError(
            "the known issue '%s' must fail with '%s'".formatted(knownIssue, expectedMessagePart),
            failure);
      }
      Assumptions.abort("EXPECTED FAILURE: " + knownIssue);
    }
    throw new AssertionError(
        "the known issue '%s' no longer shows: remove it here and from docs/known-issues.md"
            .formatted(knownIssue));
  }
}

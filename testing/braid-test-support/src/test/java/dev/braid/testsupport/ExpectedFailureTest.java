package dev.braid.testsupport;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void expectedFailureAbortsTheTest() {
    assertThatThrownBy(() -> expectFailure("rows", "is missing", () -> fail("row 3 is missing")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessage("EXPECTED FAILURE: rows");
  }

  @Test
  void failureForAnotherReasonFailsTheTest() {
    assertThatThrownBy(() -> expectFailure("rows", "is missing", () -> fail("timeout")))
        .isInstanceOf(AssertionError.class)
        .hasRootCauseMessage("timeout");
  }

  @Test
  void passingAssertionFailsTheTest() {
    assertThatThrownBy(() -> expectFailure("rows", "is missing", () -> {}))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("no longer shows");
  }
}

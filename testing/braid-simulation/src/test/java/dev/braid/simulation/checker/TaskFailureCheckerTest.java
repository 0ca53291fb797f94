package dev.braid.simulation.checker;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.Violation;
import org.junit.jupiter.api.Test;

class TaskFailureCheckerTest {
  private final TaskFailureChecker checker = new TaskFailureChecker();

  @Test
  void missingObjectPermitsARestartOnlyIfAFaultHasDestroyedIt() {
    checker.expectRepairs();
    checker.recordDestroyedObject("jobs/destroyed");

    assertThatCode(() -> reportMissingObject("jobs/destroyed")).doesNotThrowAnyException();
    assertThatThrownBy(() -> reportMissingObject("jobs/other")).isInstanceOf(Violation.class);
  }

  private void reportMissingObject(String name) {
    String cause = new IllegalStateException("object " + name + " does not exist").toString();
    TaskReport report = new TaskReport(1, TaskId.ofSource(0), 1, TaskState.STOPPED, 0, cause);
    checker.checkReport("source-0", report, /* isSuperseded= */ false);
  }
}

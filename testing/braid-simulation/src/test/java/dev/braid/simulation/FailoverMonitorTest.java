package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checkers of failovers report the faults that they have not been told of. */
class FailoverMonitorTest {
  private final ScriptedJob job = new ScriptedJob();

  @BeforeEach
  void startChecking() {
    FailoverMonitor.startChecking(job.simulation);
    job.runWithLoad(SECOND);
  }

  @ParameterizedTest
  @CsvSource({"SOURCE, read of", "AGGREGATE, UNAVAILABLE", "SINK, result of"})
  void undeclaredOutageViolatesFreshness(TaskKind kind, String expectedObservation) {
    job.faults.restartTask(new TaskId(kind, 0, 0), 8 * SECOND);

    assertThatThrownBy(() -> job.runWithLoad(10 * SECOND))
        .hasMessageContainingAll("FreshnessChecker", expectedObservation, "permit 2000 ms");
  }

  @Test
  void undeclaredCrashIsTheRevocationOfAHealthyWorker() {
    job.faults.crashNode("worker-0", false);

    assertThatThrownBy(() -> job.runWithLoad(3 * SECOND))
        .hasMessageContaining("worker-0 is revoked, but no fault has hit it");
  }

  @Test
  void faultThatHasEndedPermitsNoRevocation() {
    job.simulation.getCheckers().getRevocation().recordFault("worker-0", SECOND);
    job.runWithLoad(3 * SECOND);
    job.faults.crashNode("worker-0", false);

    assertThatThrownBy(() -> job.runWithLoad(3 * SECOND))
        .hasMessageContaining("after its fault has ended");
  }
}

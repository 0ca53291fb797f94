package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.simulation.runtime.DeferredViolations;
import dev.braid.simulation.runtime.Violation;
import org.junit.jupiter.api.Test;

/** A run that continues after a delay still reports it, and still finds a later loss. */
class DeferredViolationsTest {
  private final ScriptedJob job = new ScriptedJob();
  private final DeferredViolations violations = job.simulation.getContext().violations();

  @Test
  void delayIsThrownAtOnceByDefault() {
    assertThatThrownBy(this::delayEvent).hasMessageStartingWith("IsolationChecker");
  }

  @Test
  void runConvergesAfterADeferredDelay() {
    violations.startDeferring();

    delayEvent();
    job.assertConverges();

    assertThat(violations.listViolations())
        .extracting(Violation::getChecker)
        .containsExactly("IsolationChecker");
  }

  @Test
  void deferredDelayHidesNoMissingEvent() {
    violations.startDeferring();
    delayEvent();

    job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);

    assertThatThrownBy(job::assertConverges).hasMessageStartingWith("ExactlyOnceChecker");
  }

  /** Holds a commit of a sink that is outside the scope of the faults. */
  private void delayEvent() {
    job.startCheckingIsolation();
    var commits = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.simulation.runFor(3 * SECOND);
    commits.releaseItems();
    job.simulation.runFor(SECOND);
  }
}

package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FaultScopeTest {
  private static final TaskId TASK = TaskId.ofSource(0);

  private long nowNanos;
  private final FaultScope scope = new FaultScope(() -> nowNanos);

  @BeforeEach
  void declareOverlappingFaults() {
    scope.declareOverlappingFaults();
  }

  @Test
  void faultHitsATaskThatMovesToItsMachineMeanwhile() {
    scope.addMachine("target", 5 * SECOND);
    nowNanos = 4 * SECOND;
    scope.recordMoveTarget(TASK, "target");

    assertThat(scope.includesTask(TASK)).isTrue();
  }

  @Test
  void faultHitsATaskWhoseHandoverHasBegun() {
    scope.recordMoveTarget(TASK, "target");
    scope.addMachine("target", 0);

    assertThat(scope.includesTask(TASK)).isTrue();
  }

  @Test
  void faultThatHasEndedHitsNoMovedOrAddedTask() {
    scope.addMachine("target", 5 * SECOND);
    nowNanos = 7 * SECOND;
    scope.declareAddedTask(TASK);
    scope.recordFirstAssignment(TASK, "target");
    scope.recordMoveTarget(TASK, "target");

    assertThat(scope.includesTask(TASK)).isFalse();
  }

  @Test
  void faultHitsNoTaskThatHasLeftItsMachine() {
    scope.recordMoveTarget(TASK, "first");
    scope.recordMoveTarget(TASK, "second");
    scope.addMachine("first", 5 * SECOND);

    assertThat(scope.includesTask(TASK)).isFalse();
  }
}

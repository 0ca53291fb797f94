package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restarted task publishes once it has passed its barrier, and is running once it is current. */
class RunningStateTest {
  private static final TaskId SOURCE = ScriptedJob.SOURCE;

  @Test
  void restartedTasksPublishButDoNotRunWhileTheirSourceLags() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(SECOND);
    List<TaskId> path = List.of(SOURCE, job.partials.get(0), job.owner, job.sink);
    // The source gets its head, and the events that follow it stay unread.
    Interceptor<RemoteService.Request>.Hold offsets = job.holdKafkaRequests(SOURCE, "listOffsets");
    job.restartTasks(path.toArray(TaskId[]::new));
    job.runUntilHeld(offsets);
    job.simulation.runFor(SECOND);
    Interceptor<RemoteService.Request>.Hold fetches = job.holdKafkaRequests(SOURCE, "fetch");
    offsets.stopMatching();
    Interceptor<RemoteService.Request>.Hold laterOffsets =
        job.holdKafkaRequests(SOURCE, "listOffsets");
    offsets.releaseItems();
    job.runUntilHeld(laterOffsets);
    job.produceKeyEvents(1);
    laterOffsets.releaseItems();
    job.runWithLoad(5 * SECOND);

    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isPositive();
    assertThat(path).allMatch(task -> job.getState(task) == TaskState.LAGGING);

    fetches.releaseItems();
    job.runWithLoad(3 * SECOND);

    assertThat(path).allMatch(task -> job.getState(task) == TaskState.RUNNING);
    job.assertConverges();
  }

  @Test
  void restartedSinkDoesNotRunUntilItHasCommittedItsSnapshots() {
    ScriptedJob job = new ScriptedJob();
    job.faults.restartTask(job.sink, SECOND);
    job.runWithLoad(500 * MILLISECOND);
    Interceptor<RemoteService.Request>.Hold commits = job.holdKafkaRequests(job.sink, "commit");
    job.runWithLoad(2 * SECOND);

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.LAGGING);

    commits.releaseItems();
    job.simulation.runFor(SECOND);

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.RUNNING);
    job.assertConverges();
  }

  @Test
  void eventsAreTimelyOnceAllTasksPublishAfterALossOfAllNodes() {
    // The source reads about 500 records a second, and the load is 400.
    ScriptedJob job = new ScriptedJob(options -> options.maxFetchOffsetCount = 2);
    job.faults.crashCluster();
    job.produceColdEvents(0, 4000);
    job.faults.healCluster();
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    for (int round = 0;
        !tasks.stream()
            .allMatch(task -> job.getEpoch(task) > 1 && job.getState(task).isPublishing());
        round++) {
      assertThat(round).as("rounds until all tasks publish").isLessThan(600);
      job.produceColdEvents(0, 40);
      job.simulation.runFor(100 * MILLISECOND);
    }

    job.produceKeyEvents(1);
    job.simulation.runFor(2 * SECOND);

    long version = job.readKey(job.getLoop(job.owner)).row().version();
    job.assertConverges();
    String description = "version after 2 s";
    expectFailure(
        "Events are late just after a loss of all nodes",
        description,
        () -> assertThat(version).as(description).isOne());
  }

  @Test
  void idleJobRunsWithinASecondOfItsRestart() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(SECOND);
    List<TaskId> tasks = job.simulation.getTopology().listTasks();

    job.restartTasks(tasks.toArray(TaskId[]::new));
    job.simulation.runFor(SECOND);

    assertThat(tasks).allMatch(task -> job.getState(task) == TaskState.RUNNING);
    job.assertConverges();
  }
}

package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that append a derived column or change a commit interval. */
class OutputChangeTest {
  private ScriptedJob job = new ScriptedJob();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void sinkRecognizesTheRowsThatItWroteWithoutTheColumn(int columnCount) {
    job.runWithLoad(2 * SECOND);
    job.assertConverges();
    var confirmations = job.holdPackets(MessageType.ROW_STATUS, List.of(job.sink));
    for (int index = 0; index < columnCount; index++) {
      job.produceKeyEvents(1);
      job.simulation.runUntil(
          "the row is in the topic", () -> getResultVersion() == job.key.getEvents().size());
      int sinkEpoch = job.getEpoch(job.sink);
      updateJob(OutputChangeTest::appendColumn, sink -> sink);
      job.runUntilEpoch(job.sink, sinkEpoch + 1);
      confirmations.dropItems();
      job.simulation.runFor(3 * SECOND);
      job.assertConverges();
      confirmations = job.holdPackets(MessageType.ROW_STATUS, List.of(job.sink));
    }
    confirmations.dropItems();
    assertThat(job.getEpoch(job.owner)).isOne();
    job.runWithLoad(SECOND);
    job.faults.crashCluster();
    job.assertConverges();
  }

  @Test
  void ownerThatRestoresAnOlderCheckpointCausesNoRepeatedVersion() {
    job = new ScriptedJob(options -> options.checkpointIntervalNanos = 20 * SECOND);
    job.runWithLoad(2 * SECOND);
    updateJob(OutputChangeTest::appendColumn, sink -> sink);
    job.produceColdEvents(1, 5);
    job.simulation.runFor(SECOND);
    job.restartTasks(job.owner);
    job.assertConverges();
  }

  @Test
  void commitIntervalChangesInBothDirections() {
    updateJob(view -> view, sink -> sink.withCommitInterval(30_000));
    job.runWithLoad(3 * SECOND);
    long version = getResultVersion();
    job.runWithLoad(5 * SECOND);
    assertThat(getResultVersion()).isEqualTo(version);

    updateJob(view -> view, sink -> sink.withCommitInterval(100));
    job.simulation.runFor(2 * SECOND);
    assertThat(getResultVersion()).isEqualTo(job.key.getEvents().size());
    assertThat(job.getEpoch(job.owner)).isOne();
    job.assertConverges();
  }

  @Test
  void removedColumnIsRefused() {
    assertThatThrownBy(
            () ->
                updateJob(
                    view -> view.withOutputColumns(view.outputColumns().subList(0, 2)),
                    sink -> sink))
        .hasMessageContaining("view 'view0' has changed");
  }

  private static ViewPlan appendColumn(ViewPlan view) {
    List<OutputColumn> columns = new ArrayList<>(view.outputColumns());
    columns.add(new OutputColumn.Count("count" + columns.size(), RowLayout.VERSION));
    return view.withOutputColumns(columns);
  }

  private long getResultVersion() {
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, job.key);
  }

  private void updateJob(UnaryOperator<ViewPlan> viewEditor, UnaryOperator<SinkPlan> sinkEditor) {
    JobTopology stored = JobSuccession.getState(job).findJob("job").getTopology();
    JobPlan plan =
        new JobPlan(
            stored.plan().source(),
            stored.plan().views().stream().map(viewEditor).toList(),
            stored.plan().sinks().stream().map(sinkEditor).toList());
    stored.listTasks().stream()
        .filter(task -> task.kind() == TaskKind.SINK)
        .forEach(job.simulation.getCheckers().getScope()::addTask);
    JobSuccession.<JobTopology>runOperation(
        job,
        (coordinator, callback) ->
            coordinator
                .getCommands()
                .updateJob(new JobUpdate(stored, plan, List.of(), Map.of()), callback));
  }
}

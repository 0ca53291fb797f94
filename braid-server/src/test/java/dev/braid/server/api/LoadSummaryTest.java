package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.ClusterStatus.WorkerState;
import dev.braid.core.coordinator.ClusterStatus.WorkerStatus;
import dev.braid.core.load.Utilization;
import dev.braid.core.placement.NodeInfo;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSummaryTest {
  @ParameterizedTest
  @CsvSource({
    "80, 5, 78, false, No worker is overloaded",
    "100, 90, 90, false, One task there takes 90% alone",
    "100, 20, 90, true, Most workers lack CPU time",
    "100, 20, 10, false, Other workers have room"
  })
  void moreWorkersHelpOnlyIfMostAreBusyWithTasksThatCanBeSpread(
      int busiestPercent, int taskPercent, int otherPercent, boolean isNeeded, String advice) {
    LoadSummary summary =
        LoadSummary.summarizeWorkers(
            List.of(
                createWorker("a", otherPercent, 5),
                createWorker("b", busiestPercent, taskPercent)));

    assertThat(summary.busiestWorker()).isEqualTo("b");
    assertThat(summary.meanUtilizationPercent()).isEqualTo((busiestPercent + otherPercent) / 2);
    assertThat(summary.needsMoreWorkers()).isEqualTo(isNeeded);
    assertThat(summary.message()).contains(advice);
  }

  @Test
  void workersThatAreSuspectedOrUnmeasuredDoNotCount() {
    NodeInfo node = new NodeInfo("a", "", "", "");

    assertThat(
            LoadSummary.summarizeWorkers(
                List.of(
                    new WorkerStatus(node, 1, 1, WorkerState.SUSPECTED, 1, new Utilization(99, 1)),
                    new WorkerStatus(node, 2, 1, WorkerState.ACTIVE, 1, null))))
        .isNull();
  }

  static WorkerStatus createWorker(String id, int percent, int heaviestTaskPercent) {
    return new WorkerStatus(
        new NodeInfo(id, "", "", ""),
        1,
        1,
        WorkerState.ACTIVE,
        1,
        new Utilization(percent, heaviestTaskPercent));
  }
}

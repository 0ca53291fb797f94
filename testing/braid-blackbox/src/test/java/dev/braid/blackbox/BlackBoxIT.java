package dev.braid.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.blackbox.check.Report;
import dev.braid.blackbox.cluster.ClusterSettings;
import dev.braid.blackbox.fault.FaultKind;
import dev.braid.blackbox.fault.RandomFaults;
import dev.braid.blackbox.history.HistoryFiles;
import dev.braid.blackbox.record.Feature;
import dev.braid.blackbox.scenario.LocalRun;
import dev.braid.blackbox.scenario.RunSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = OS.LINUX, disabledReason = "The proxies identify their clients in /proc")
class BlackBoxIT {
  private static final long SEED = 1;
  private static final List<FaultKind> FAULTS =
      List.of(
          FaultKind.HOLD_TASK,
          FaultKind.ERASE_WORKER,
          FaultKind.PAUSE_WORKER,
          FaultKind.SPLIT_CLUSTER);

  /** P3 is only printed, because other tests share the machine. A stage of .ci/run asserts it. */
  @Test
  void resultsStayExactAndRecoveryStaysLocalUnderFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Report report =
        LocalRun.executeRun(
            "short run",
            new RunSettings(
                new ClusterSettings(3, 1, false, List.of()),
                2,
                4,
                1500,
                SEED,
                Set.of(Feature.EXPORT, Feature.WINDOWS)),
            directory,
            run -> RandomFaults.injectEachFault(run.getInjector(), FAULTS, SEED));
    System.out.print(report.formatText());
    assertThat(report.isSafe()).as("%s%s", report.formatText(), directory).isTrue();
    assertThat(report.recoveryFindings().getViolatedRules())
        .as("%s%s", report.formatText(), directory)
        .isEmpty();
    assertThat(HistoryFiles.readHistory(directory.resolve("history"), List.of()).paths())
        .as("the workload must have split keys")
        .anyMatch(path -> !path.partials().isEmpty());
  }
}

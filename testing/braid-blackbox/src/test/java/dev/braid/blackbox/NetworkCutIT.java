package dev.braid.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.blackbox.check.Report;
import dev.braid.blackbox.scenario.LocalRun;
import dev.braid.blackbox.scenario.RunSettings;
import dev.braid.blackbox.scenario.Scenario;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = OS.LINUX, disabledReason = "The proxies identify their clients in /proc")
class NetworkCutIT {
  /** The delays are only printed, because a slow machine exceeds any limit. */
  @Test
  void tasksLeaveWorkersWithoutPeersWithoutKafkaOrWithASlowNetwork(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Scenario scenario = Scenario.WORKERS_CUT_OFF;
    RunSettings settings = new RunSettings(scenario.getClusterSettings(), 5, 4, 500, 1, Set.of());

    Report report =
        LocalRun.executeRun(scenario.toString(), settings, directory, scenario::runScript);

    System.out.print(report.formatText());
    assertThat(report.isSafe()).as("%s%s", report.formatText(), directory).isTrue();
    assertThat(report.recoveryFindings().getViolatedRules())
        .as("%s%s", report.formatText(), directory)
        .isEmpty();
  }
}

package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @TempDir Path directory;

  @Test
  void demoIgnoresNodeVariablesEndsWithExactCountsAndLeavesNoProcess() {
    BraidScript braid =
        new BraidScript(directory)
            .withVariable("BRAID_CLUSTER_SECRET", "s".repeat(32))
            .withVariable("BRAID_CONFIG", "missing.toml")
            .withVariable("BRAID_JAVA_OPTIONS", "-Djava.io.tmpdir=" + directory);

    String output = braid.runCommand("demo", "--duration", "10s").expectSuccess();

    assertThat(output).contains("http://127.0.0.1:", "EXACT");
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(
            process -> process.info().commandLine().orElse("").contains(directory.toString()));
  }
}

package dev.braid.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeJvmOptionsTest {
  @ParameterizedTest
  @CsvSource({"2, 24576, 1, 3072", "32, 128000, 8, 8192", "1, 1024, 1, 256"})
  void fourWorkersShareTheMachine(
      int coreCount, long memoryMebibytes, int threadCount, long heapMebibytes) {
    NodeJvmOptions options =
        new NodeJvmOptions(ClusterSettings.DEFAULT, coreCount, memoryMebibytes);

    assertThat(options.getWorkerThreadCount()).isEqualTo(threadCount);
    assertThat(options.getWorkerHeapMebibytes()).isEqualTo(heapMebibytes);
  }

  @Test
  void optionsOfTheUserComeLastAndSoOverrideTheOthers() throws IOException {
    ClusterSettings settings =
        ClusterSettings.DEFAULT
            .withWorkerMemoryMebibytes(300)
            .withJvmOptions(List.of("-XX:MaxGCPauseMillis=5"));

    assertThat(new NodeJvmOptions(settings, 8, 16_384).listOptions(NodeRole.WORKER))
        .contains("-Xmx300m", "-XX:OnOutOfMemoryError=kill %p")
        .endsWith("-XX:MaxGCPauseMillis=5");
  }
}

package dev.braid.cli.cluster;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmOptionSecretTest {
  @Test
  void commandLineOfANodeHasNoSecretKey() throws IOException {
    ClusterSettings settings =
        ClusterSettings.DEFAULT.withJvmOptions(List.of("-Daws.secretAccessKey=private"));
    List<String> options = new NodeJvmOptions(settings, 4, 4096).listOptions(NodeRole.WORKER);

    expectFailure(
        "Secrets in `--jvm-option` and in a function's exception are exposed",
        "secretAccessKey",
        () -> assertThat(options).noneMatch(option -> option.contains("private")));
  }
}

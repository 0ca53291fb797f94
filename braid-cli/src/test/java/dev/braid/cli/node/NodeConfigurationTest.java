package dev.braid.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.cli.DurationConverter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

class NodeConfigurationTest {
  private static final String REQUIRED_KEYS =
      """
      id = "from-file"
      coordinators = ["c0:1", "c1:1"]
      storage = "file:///state"
      data-directory = "/data/${user.name}"
      """;

  @TempDir Path directory;

  @Test
  void commandLineOverridesTheEnvironmentWhichOverridesTheFile() throws IOException {
    Path file = writeFile(REQUIRED_KEYS + "rack = 'from-file'\nthreads = 3\n");
    Map<String, String> environment =
        Map.of("BRAID_CONFIG", file.toString(), "BRAID_ID", "variable", "BRAID_RACK", "variable");

    ParseResult result = parseArguments(new WorkerCommand(), environment, "--id", "argument");

    assertThat(result.matchedOptionValue("--id", "")).isEqualTo("argument");
    assertThat(result.matchedOptionValue("--rack", "")).isEqualTo("variable");
    assertThat(result.matchedOptionValue("--threads", 0)).isEqualTo(3);
    assertThat(result.matchedOptionValue("--coordinators", List.of()))
        .containsExactly("c0:1", "c1:1");
    assertThat(result.matchedOptionValue("--data-directory", directory))
        .hasToString("/data/${user.name}");
  }

  @Test
  void coordinatorTakesItsSwitchesFromAFileThatItSharesWithWorkers() throws IOException {
    Path file =
        writeFile(
            REQUIRED_KEYS
                + "rack = 'r'\nrebalance = false\nstandbys = true\nrestore-budget = true");

    ParseResult result =
        parseArguments(
            new CoordinatorCommand(), Map.of(), "--config=" + file, "--no-restore-budget");

    assertThat(result.matchedOptionValue("--rebalance", true)).isFalse();
    assertThat(result.matchedOptionValue("--standbys", false)).isTrue();
    assertThat(result.matchedOptionValue("--restore-budget", true)).isFalse();
  }

  @Test
  void secretInTheEnvironmentOverridesThePathInTheFile() throws IOException {
    Path file = writeFile(REQUIRED_KEYS + "admin-token-file = 'a'\nread-token-file = 'r'");

    ParseResult result =
        parseArguments(new WorkerCommand(), Map.of("BRAID_ADMIN_TOKEN", "x"), "--config=" + file);

    assertThat(result.hasMatchedOption("--admin-token-file")).isFalse();
    assertThat(result.hasMatchedOption("--read-token-file")).isTrue();
  }

  @Test
  void fileMayHaveAByteOrderMarkAndWindowsLineEnds() throws IOException {
    Path file = writeFile("\uFEFF" + REQUIRED_KEYS.replace("\n", "\r\n"));
    ParseResult result = parseArguments(new WorkerCommand(), Map.of(), "--config", file.toString());
    assertThat(result.matchedOptionValue("--id", "")).isEqualTo("from-file");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          data_directory = "/d"     | unknown key 'data_directory'
          cluster-secret = "hidden" | unknown key 'cluster-secret'
          [worker]                  | unknown key 'worker'
          rack = {name = "hidden"}  | 'rack' must be a value
          rack = hidden             | node.toml:5: invalid TOML
          id = "hidden"             | invalid TOML: Duplicate key
          threads = "many"          | 'many' is not an int
          """)
  void mistakeIsRefusedWithItsCause(String line, String expectedMessage) throws IOException {
    Path file = writeFile(REQUIRED_KEYS + line);
    assertThatThrownBy(() -> parseArguments(new WorkerCommand(), Map.of(), "--config=" + file))
        .isInstanceOf(ParameterException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("hidden");
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("node.toml"), text);
  }

  private static ParseResult parseArguments(
      NodeCommand command, Map<String, String> environment, String... arguments) {
    CommandLine line =
        new CommandLine(command).registerConverter(Duration.class, new DurationConverter());
    line.getCommandSpec().preprocessor(new NodeConfiguration(environment));
    return line.parseArgs(arguments);
  }
}

package dev.braid.systemtests.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Runs bin/braid in {@code directory}. The default cluster is recorded there too, so a test never
 * addresses a cluster of the user.
 */
record BraidScript(Path script, Path directory, Map<String, String> environment) {
  static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();

  /** The first command also builds the checkout. */
  private static final long TIMEOUT_MINUTES = 15;

  record Result(int exitCode, String output, String errors) {
    /** Asserts success, and returns the standard output. */
    String expectSuccess() {
      assertThat(exitCode).as("exit code of %s", this).isZero();
      return output;
    }

    JsonNode expectJson() throws IOException {
      return Json.MAPPER.readTree(expectSuccess());
    }

    /** Asserts a failure without output or stack trace, and returns the standard error. */
    String expectFailure() {
      assertThat(exitCode).as("exit code of %s", this).isNotZero();
      assertThat(output).isEmpty();
      assertThat(errors).contains("braid: ").doesNotContain("\tat ");
      return errors;
    }
  }

  /** A command that has started. */
  record Execution(Process process, Path outputFile, Path errorFile) {
    String readOutput() {
      return contentOf(outputFile.toFile(), UTF_8);
    }

    Result waitForResult() {
      try {
        int exitCode =
            process.onExit().orTimeout(TIMEOUT_MINUTES, TimeUnit.MINUTES).join().exitValue();
        return new Result(exitCode, readOutput(), contentOf(errorFile.toFile(), UTF_8));
      } finally {
        process.destroy();
      }
    }
  }

  BraidScript(Path directory) {
    this(
        CHECKOUT.resolve("bin/braid"),
        directory,
        Map.of("XDG_STATE_HOME", directory.toString(), "BRAID_URL", ""));
  }

  BraidScript withVariable(String name, String value) {
    Map<String, String> extended = new HashMap<>(environment);
    extended.put(name, value);
    return new BraidScript(script, directory, extended);
  }

  Result runCommand(String... arguments) {
    return startCommand(arguments).waitForResult();
  }

  Execution startCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(script.toString()));
    command.addAll(List.of(arguments));
    try {
      Path outputFile = Files.createTempFile(directory, "command", ".out");
      Path errorFile = Files.createTempFile(directory, "command", ".err");
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .directory(directory.toFile())
              .redirectOutput(outputFile.toFile())
              .redirectError(errorFile.toFile());
      builder.environment().putAll(environment);
      return new Execution(builder.start(), outputFile, errorFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

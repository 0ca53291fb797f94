package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.systemtests.OmittedTests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The distribution archive, unpacked outside the checkout. */
class InstallationIT {
  private static final Pattern CODE_BLOCK =
      Pattern.compile("```(sh|text)\n(.*?)```", Pattern.DOTALL);

  @RegisterExtension
  static final ExecutionCondition PROGRAMS =
      context -> OmittedTests.requirePrograms(context, "curl", "jq");

  @TempDir static Path directory;
  private static Path home;

  @BeforeAll
  static void unpackArchive() throws IOException {
    Path parent = Files.createDirectory(directory.resolve("with space"));
    openProgram(BraidScript.CHECKOUT.resolve("scripts/package-distribution"), directory)
        .runCommand("braid-test.tar.gz")
        .expectSuccess();
    openProgram(Path.of("tar"), parent).runCommand("-xzf", "../braid-test.tar.gz").expectSuccess();
    home = parent.resolve("braid-test");
  }

  @Test
  void mainJobRunsOnAFile() {
    String script = "bin/braid load --count 1000 | bin/braid run examples/pollenfeed.sql --input -";

    BraidScript.Result result = runScript(script);

    assertThat(result.expectSuccess()).contains("{\"view\":\"sellers\",", "{\"view\":\"items\",");
    assertThat(result.errors()).contains("rejected 0 of 1000 records");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
  void argumentIsDecodedUnderALocaleThatIsNotInstalled(String variables) throws IOException {
    Files.writeString(
        directory.resolve("city.sql"),
        """
        CREATE SOURCE s (n BIGINT) WITH (bootstrap_servers = 'h:1', topic = 't');
        CREATE MATERIALIZED VIEW v AS SELECT '${city}' AS city FROM s GROUP BY 1
        """);
    String script =
        """
        unset LANG "${!LC_@}"
        echo '{"n":1}' | %s bin/braid run "$TMPDIR/city.sql" --input - --set city=$'S\\xc3\\xa3o'
        """
            .formatted(variables);

    assertThat(runScript(script).expectSuccess()).contains("\"city\":\"São\"");
  }

  @Test
  void tutorialPrintsWhatItShows() throws IOException {
    StringBuilder script = new StringBuilder("trap 'braid cluster down --dir cluster' EXIT\n");
    List<String> expectedLines = new ArrayList<>();
    for (MatchResult block :
        CODE_BLOCK.matcher(Files.readString(home.resolve("docs/tutorial.md"))).results().toList()) {
      if (block.group(1).equals("sh")) {
        script.append(block.group(2));
      } else {
        expectedLines.addAll(block.group(2).lines().toList());
      }
    }

    String output = runScript(script.toString()).expectSuccess();

    assertThat(expectedLines).isNotEmpty();
    assertThat(output.lines()).containsSubsequence(expectedLines);
  }

  /** An archive that JDK 25 has packaged includes the cache. */
  @Test
  void nodeUsesTheClassCacheAndStartsWithoutItOnceAJarHasChanged() {
    // JDK 17 caches no class of a jar whose path has a space.
    openProgram(Path.of("tar"), directory).runCommand("-xzf", "braid-test.tar.gz").expectSuccess();
    Path copy = directory.resolve("braid-test");
    if (Runtime.version().feature() < 25) {
      runScript(copy, "bin/braid-train-cache").expectSuccess();
    }
    String startWorker = "BRAID_JAVA_OPTIONS='-verbose:class -Xmx1g' bin/braid worker --help";
    String cachedClass = "dev.braid.cli.node.WorkerCommand source: shared objects file";

    assertThat(runScript(copy, startWorker).expectSuccess()).contains(cachedClass);
    assertThat(runScript(copy, "touch lib/braid-core.jar; " + startWorker).expectSuccess())
        .contains("Runs one worker")
        .doesNotContain(cachedClass);
  }

  private static BraidScript.Result runScript(String script) {
    return runScript(home, script);
  }

  private static BraidScript.Result runScript(Path workingDirectory, String script) {
    return openProgram(Path.of("bash"), workingDirectory)
        .withVariable("TMPDIR", directory.toString())
        .runCommand("-euo", "pipefail", "-c", script);
  }

  private static BraidScript openProgram(Path program, Path workingDirectory) {
    return new BraidScript(program, workingDirectory, new BraidScript(directory).environment());
  }
}

package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** bin/braid without a cluster. */
class LauncherIT {
  @TempDir Path directory;

  @Test
  void scriptRunsThroughRelativeSymbolicLinks() throws IOException {
    BraidScript braid = new BraidScript(directory);
    Files.createSymbolicLink(directory.resolve("first"), braid.script());
    Path link = Files.createDirectory(directory.resolve("with space")).resolve("second");
    Files.createSymbolicLink(link, Path.of("../first"));

    String output =
        new BraidScript(link, directory, braid.environment())
            .runCommand("--version")
            .expectSuccess();

    assertThat(output).matches("braid [0-9]+\\.[0-9]+\\.[0-9]+.*\n");
  }

  @Test
  void versionIsThatOfTheNewestChangelogSectionOnly() throws IOException {
    String output = new BraidScript(directory).runCommand("--version").expectSuccess();
    String version = output.strip().substring("braid ".length());
    var headings =
        Files.readAllLines(BraidScript.CHECKOUT.resolve("CHANGELOG.md")).stream()
            .filter(line -> line.startsWith("## "))
            .toList();

    assertThat(headings)
        .filteredOn(heading -> heading.contains(version))
        .containsExactly(headings.get(0));
  }

  @Test
  void jvmWarningIsNotPartOfTheStandardOutput() {
    BraidScript braid =
        new BraidScript(directory).withVariable("BRAID_JAVA_OPTIONS", "-Xmx64m -Xmn128m");

    assertThat(braid.runCommand("--version").expectSuccess()).startsWith("braid ").hasLineCount(1);
  }

  @Test
  void wrongJavaHomeIsNamed() {
    BraidScript braid = new BraidScript(directory).withVariable("JAVA_HOME", directory.toString());

    assertThat(braid.runCommand("--version").expectFailure())
        .contains(directory + "/bin/java", "JAVA_HOME");
  }

  @Test
  void mistakeInAJobFileIsShownWithItsPosition() throws IOException {
    String example = Files.readString(BraidScript.CHECKOUT.resolve("examples/pollenfeed.sql"));
    String jobText = example.replace("SELECT item_id,", "SELECT item_code,");
    int line = jobText.lines().toList().indexOf("SELECT item_code,") + 1;
    Files.writeString(directory.resolve("job.sql"), jobText);

    String errors =
        new BraidScript(directory)
            .runCommand("submit", "job.sql", "--set", "kafka=127.0.0.1:1")
            .expectFailure();

    assertThat(errors).contains("job.sql:" + line + ":8: ", "item_code");
  }

  @Test
  void commandWithoutAClusterSaysHowToSelectOne() {
    BraidScript braid = new BraidScript(directory);

    assertThat(braid.runCommand("status").expectFailure())
        .contains("--url", "BRAID_URL", "cluster up");
    assertThat(braid.withVariable("BRAID_URL", "no-scheme").runCommand("status").expectFailure())
        .contains("'no-scheme'");
    assertThat(braid.runCommand("cluster", "down", "--dir", ".").expectFailure())
        .contains("holds no cluster");
  }
}

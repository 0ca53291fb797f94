package dev.braid.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Leaves out a test class whose programs this machine lacks, and tells the user. */
public final class OmittedTests {
  private OmittedTests() {}

  public static Optional<File> findProgram(String name) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }

  /** With {@code BRAID_REQUIRE_} and the first name in capitals set, the class runs and fails. */
  public static ConditionEvaluationResult requirePrograms(
      ExtensionContext context, String... names) {
    if (System.getenv("BRAID_REQUIRE_" + names[0].toUpperCase(Locale.ROOT)) != null
        || Arrays.stream(names).allMatch(name -> findProgram(name).isPresent())) {
      return ConditionEvaluationResult.enabled("the programs are installed or required");
    }
    return reportOmission(context, String.join(" and ", names) + " on PATH");
  }

  public static ConditionEvaluationResult requireVariable(ExtensionContext context, String name) {
    return System.getenv(name) != null
        ? ConditionEvaluationResult.enabled(name + " is set")
        : reportOmission(context, name);
  }

  private static ConditionEvaluationResult reportOmission(
      ExtensionContext context, String requirement) {
    String reason =
        "NOT TESTED: %s needs %s. See docs/testing.md."
            .formatted(context.getRequiredTestClass().getSimpleName(), requirement);
    // Maven redirects System.err to a file.
    new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8).println(reason);
    return ConditionEvaluationResult.disabled(reason);
  }
}

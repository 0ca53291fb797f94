package dev.braid.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Tells the user of a test class that cannot run on this machine. */
public final class OmittedTests {
  private OmittedTests() {}

  /** Prints the omission on the console, and returns the result that disables the class. */
  public static ConditionEvaluationResult reportOmission(
      ExtensionContext context, String requirement) {
    String reason =
        "NOT TESTED: %s needs %s."
            .formatted(context.getRequiredTestClass().getSimpleName(), requirement);
    // Maven redirects System.err to a file.
    new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8).println(reason);
    return ConditionEvaluationResult.disabled(reason);
  }
}

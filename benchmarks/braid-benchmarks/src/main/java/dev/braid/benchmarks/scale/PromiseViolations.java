package dev.braid.benchmarks.scale;

import dev.braid.cli.pollenfeed.Violations;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the violations of each promise, and keeps the first ones. Thread-safe. */
final class PromiseViolations {
  /** The exit code if only P3 or P4 is violated, as in {@code braid-blackbox}. */
  static final int TIMING_EXIT_CODE = 3;

  /** The promises of docs/promises.md. */
  enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5
  }

  private final Map<Promise, Violations> violationsByPromise = new ConcurrentHashMap<>();

  void addViolation(Promise promise, String description) {
    getViolations(promise).addViolation(description);
  }

  List<Promise> listViolatedPromises() {
    return Arrays.stream(Promise.values())
        .filter(promise -> getViolations(promise).getCount() > 0)
        .toList();
  }

  /** Prints the outcome of each of {@code checkedPromises}, with examples. */
  void printOutcomes(PrintWriter output, Promise... checkedPromises) {
    for (Promise promise : checkedPromises) {
      Violations violations = getViolations(promise);
      output.println(
          promise
              + (violations.getCount() == 0
                  ? " passed"
                  : " FAILED " + violations.getCount() + " times"));
      violations.listExamples().forEach(example -> output.println("  " + example));
    }
  }

  int getExitCode() {
    List<Promise> violated = listViolatedPromises();
    if (violated.isEmpty()) {
      return 0;
    }
    return List.of(Promise.P3, Promise.P4).containsAll(violated) ? TIMING_EXIT_CODE : 1;
  }

  private Violations getViolations(Promise promise) {
    return violationsByPromise.computeIfAbsent(promise, absent -> new Violations());
  }
}

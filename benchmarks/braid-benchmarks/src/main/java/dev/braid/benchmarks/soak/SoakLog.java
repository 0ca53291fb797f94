package dev.braid.benchmarks.soak;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Prints what happens in a soak run, and counts violations. It is thread-safe. */
final class SoakLog {
  private static final int MAX_PRINTED_VIOLATIONS = 100;

  private final PrintWriter output;
  private final AtomicLong violationCount = new AtomicLong();

  SoakLog(PrintWriter output) {
    this.output = output;
  }

  void printLine(String text) {
    output.println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + text);
    output.flush();
  }

  void reportViolation(String description) {
    if (violationCount.incrementAndGet() <= MAX_PRINTED_VIOLATIONS) {
      printLine("VIOLATION: " + description);
    }
  }

  long getViolationCount() {
    return violationCount.get();
  }
}

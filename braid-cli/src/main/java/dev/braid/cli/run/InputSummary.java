package dev.braid.cli.run;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** The counts and the first rejections of a range of input lines. */
final class InputSummary {
  private static final int MAX_REJECTION_COUNT = 10;

  private record Rejection(long lineNumber, String reason) {}

  private final List<Rejection> firstRejections = new ArrayList<>();
  private long lineCount;
  private long acceptedCount;
  private long rejectedCount;

  void addBlankLine() {
    lineCount++;
  }

  void addAcceptedLine() {
    lineCount++;
    acceptedCount++;
  }

  void addRejectedLine(String reason) {
    rejectedCount++;
    keepRejection(++lineCount, reason);
  }

  /** Adds the summary of the lines that directly follow these. */
  void appendSummary(InputSummary next) {
    for (Rejection rejection : next.firstRejections) {
      keepRejection(lineCount + rejection.lineNumber, rejection.reason);
    }
    lineCount += next.lineCount;
    acceptedCount += next.acceptedCount;
    rejectedCount += next.rejectedCount;
  }

  void printReport(PrintWriter errors) {
    for (Rejection rejection : firstRejections) {
      errors.println("line " + rejection.lineNumber + ": " + rejection.reason);
    }
    errors.println(
        "rejected " + rejectedCount + " of " + (acceptedCount + rejectedCount) + " records");
  }

  private void keepRejection(long lineNumber, String reason) {
    if (firstRejections.size() < MAX_REJECTION_COUNT) {
      firstRejections.add(new Rejection(lineNumber, reason));
    }
  }
}

package dev.braid.cli.run;

import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.RejectionCounts;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** The counts and the first rejections of a range of input lines. */
final class InputSummary {
  private static final int MAX_REJECTION_COUNT = 10;

  private record Rejection(long lineNumber, String reason) {}

  private final List<Rejection> firstRejections = new ArrayList<>();
  private final RejectionCounts counts;
  private long lineCount;
  private long recordCount;
  private long firstUnmatchedLine;

  InputSummary(int viewCount) {
    counts = new RejectionCounts(viewCount, 0);
  }

  void addBlankLine() {
    lineCount++;
  }

  void addAcceptedLine() {
    lineCount++;
    recordCount++;
  }

  void addRejectedLine(String reason, long rejectingViews) {
    recordCount++;
    counts.addRejection(rejectingViews);
    keepRejection(++lineCount, reason);
  }

  /** Declares that the line that was added last has none of the declared fields. */
  void markLastLineUnmatched() {
    if (counts.getUnmatchedCount() == 0) {
      firstUnmatchedLine = lineCount;
    }
    counts.addUnmatchedRecord();
  }

  /** Adds the summary of the lines that directly follow these. */
  void appendSummary(InputSummary next) {
    for (Rejection rejection : next.firstRejections) {
      keepRejection(lineCount + rejection.lineNumber, rejection.reason);
    }
    if (counts.getUnmatchedCount() == 0) {
      firstUnmatchedLine = lineCount + next.firstUnmatchedLine;
    }
    lineCount += next.lineCount;
    recordCount += next.recordCount;
    counts.addCounts(next.counts);
  }

  boolean hasRejectedEverything() {
    return recordCount > 0 && counts.getRejectedCount() == recordCount && counts.isUniform();
  }

  /** The total is the last line, for scripts that read only that one. */
  void printReport(JobPlan plan, PrintWriter errors) {
    String unit = plan.source().readsAvro() ? "record " : "line ";
    for (Rejection rejection : firstRejections) {
      errors.println(unit + rejection.lineNumber + ": " + rejection.reason);
    }
    if (counts.getUnmatchedCount() > 0) {
      errors.println(
          "warning: %s of %s records have none of the declared fields of source %s, first in %s"
              .formatted(
                  counts.getUnmatchedCount(),
                  recordCount,
                  plan.source().name(),
                  unit + firstUnmatchedLine));
    }
    if (!counts.isUniform()) {
      for (int view = 0; view < plan.views().size(); view++) {
        errors.println(
            "view %s: %s rejected"
                .formatted(plan.views().get(view).name(), counts.getRejectedCount(view)));
      }
    }
    errors.println("rejected " + counts.getRejectedCount() + " of " + recordCount + " records");
  }

  private void keepRejection(long lineNumber, String reason) {
    if (firstRejections.size() < MAX_REJECTION_COUNT) {
      firstRejections.add(new Rejection(lineNumber, reason));
    }
  }
}

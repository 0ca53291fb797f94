package dev.braid.benchmarks.state;

import dev.braid.cli.pollenfeed.Violations;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Checks every HTTP answer, and records when a read's row covers enough events. Thread-safe. */
final class ReadChecker {
  private final AccountJob job;
  private final Violations violations;
  private final Set<Read> waitingReads = ConcurrentHashMap.newKeySet();
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

  /**
   * A wait for an account's row.
   *
   * @param eventCount the events that the row must cover; 0 for a read of the old totals
   */
  record Read(int rank, int eventCount, long startNanos) {}

  record Sample(Read read, long endNanos) {}

  ReadChecker(AccountJob job, Violations violations) {
    this.job = job;
    this.violations = violations;
  }

  void addRead(Read read) {
    waitingReads.add(read);
  }

  List<Read> listWaitingReads() {
    return List.copyOf(waitingReads);
  }

  void acceptRow(Read read, Totals row, long arrivalNanos) {
    long coveredCount = job.countCoveredEvents(read.rank(), row);
    if (coveredCount < 0) {
      violations.addViolation("HTTP has the wrong " + row + " for " + job.formatKey(read.rank()));
      waitingReads.remove(read);
    } else if (coveredCount >= read.eventCount() && waitingReads.remove(read)) {
      samples.add(new Sample(read, arrivalNanos));
    }
  }

  /** Returns the reads that have ended. Any other is a violation. */
  List<Sample> finishReads() {
    if (!waitingReads.isEmpty()) {
      violations.addViolation(waitingReads.size() + " reads got no current row");
    }
    return List.copyOf(samples);
  }
}

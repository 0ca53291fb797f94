package dev.braid.benchmarks.state;

import dev.braid.cli.pollenfeed.Violations;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Checks that each row of the result topic is its account's old totals plus a longer prefix of its
 * events than the last, and records when each event first appears. Threads may share it if each
 * account's rows come from one of them.
 */
final class TopicChecker {
  private final AccountJob job;
  private final EventSchedule schedule;
  private final Violations violations;
  private final long[] publishedNanos;
  private final LongAdder publishedCount = new LongAdder();

  TopicChecker(AccountJob job, EventSchedule schedule, Violations violations) {
    this.job = job;
    this.schedule = schedule;
    this.violations = violations;
    publishedNanos = new long[schedule.getEventCount()];
  }

  /** {@code unpublishedEvents} has, by rank, the account's first event that no row covers. */
  void acceptRow(byte[] key, Totals row, long arrivalNanos, Int2IntOpenHashMap unpublishedEvents) {
    int rank = job.accounts().decodeRank(key);
    long coveredCount = job.countCoveredEvents(rank, row);
    int index = unpublishedEvents.getOrDefault(rank, schedule.findFirstEvent(rank));
    int lastOrdinal = 0;
    while (index != EventSchedule.NO_EVENT && schedule.getOrdinal(index) <= coveredCount) {
      publishedNanos[index] = arrivalNanos;
      publishedCount.increment();
      lastOrdinal = schedule.getOrdinal(index);
      index = schedule.findNextEvent(index);
    }
    unpublishedEvents.put(rank, index);
    if (lastOrdinal == 0 || lastOrdinal != coveredCount) {
      violations.addViolation(
          "the topic has %s for %s, which is wrong or not newer than its last row"
              .formatted(row, job.formatKey(rank)));
    }
  }

  long getPublishedCount() {
    return publishedCount.sum();
  }

  long getPublishedNanos(int index) {
    return publishedNanos[index];
  }

  /** Reports a violation unless the rows cover exactly {@code eventCount} events. */
  void checkEventCount(int eventCount) {
    if (getPublishedCount() != eventCount) {
      violations.addViolation(
          "the topic covers %d events, expected %d".formatted(getPublishedCount(), eventCount));
    }
  }
}

package dev.braid.core.coordinator;

import dev.braid.core.health.WorkerHealth;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A measurement by which a worker can be slow. */
enum Symptom {
  ROUND_TRIP(100, 2250, "its round trips to other workers take %d ms"),
  THREAD_LAG(500, 3000, "work waits %d ms for its threads"),
  STOLEN_TIME(WorkerHealth.STARVED_STOLEN_PERCENT, 6000, "%d%% of its CPU time is stolen");

  private static final int MIN_MEDIAN_MULTIPLE = 4;

  /** On a shared processor all threads wait, and those with the most work wait longest. */
  private static final int MAX_MEDIAN_LAG_MILLIS = 100;

  private final int threshold;
  private final int confirmationMillis;
  private final String description;

  Symptom(int threshold, int confirmationMillis, String description) {
    this.threshold = threshold;
    this.confirmationMillis = confirmationMillis;
    this.description = description;
  }

  static boolean isAnyPresent(WorkerHealth health) {
    for (Symptom symptom : values()) {
      if (symptom.getValue(health) >= symptom.threshold) {
        return true;
      }
    }
    return false;
  }

  /** Returns the sessions whose value reaches the threshold, and is far above the median. */
  List<SessionHealth> listOutliers(Collection<SessionHealth> sessions) {
    int median = computeMedian(sessions);
    if (this == THREAD_LAG && median > MAX_MEDIAN_LAG_MILLIS) {
      return List.of();
    }
    long minValue = Math.max(threshold, (long) MIN_MEDIAN_MULTIPLE * median);
    return sessions.stream().filter(session -> getValue(session.getHealth()) >= minValue).toList();
  }

  int computeMedian(Collection<SessionHealth> sessions) {
    int[] values =
        sessions.stream().map(SessionHealth::getHealth).mapToInt(this::getValue).sorted().toArray();
    return values[(values.length - 1) / 2];
  }

  /** Returns for how long a worker must be an outlier. One short stall raises a value for less. */
  long getConfirmationNanos() {
    return TimeUnit.MILLISECONDS.toNanos(confirmationMillis);
  }

  String describeValue(WorkerHealth health) {
    return description.formatted(getValue(health));
  }

  private int getValue(WorkerHealth health) {
    return switch (this) {
      case ROUND_TRIP -> health.roundTripMillis();
      case THREAD_LAG -> health.getMaxLagMillis();
      case STOLEN_TIME -> health.stolenPercent();
    };
  }
}

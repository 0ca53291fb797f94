package dev.braid.core.coordinator;

import dev.braid.core.health.WorkerHealth;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A measured delay by which a worker can be slow. Stolen time that delays nothing is none. */
enum Symptom {
  ROUND_TRIP(100, 500, 2250, 300, 1000, "its round trips to other workers take %d ms"),
  THREAD_LAG(500, 500, 3000, 400, 4500, "work waits %d ms for its threads");

  private static final int MIN_MEDIAN_MULTIPLE = 4;

  /** On a shared processor all threads wait, and those with the most work wait longest. */
  private static final int MAX_MEDIAN_LAG_MILLIS = 100;

  /** While most workers are saturated, a saturated one must reach this many times its threshold. */
  private static final int SATURATED_CLUSTER_FACTOR = 3;

  /** The peaks of one worker in this many are left out of the reference, and at least three. */
  private static final int WORKERS_PER_IGNORED_PEAK = 20;

  private static final int MIN_IGNORED_PEAK_COUNT = 3;

  /** Among this many, a source worker's handshakes alone delay its round trips, as at a start. */
  private static final int LARGE_CLUSTER_WORKER_COUNT = 128;

  /**
   * A relief stops every key of the worker for a second or more. A worker with stolen time must
   * therefore delay its keys by this much. In a large cluster, so must any worker that lacks CPU
   * time, throughout {@link #CONTENDED_CONFIRMATION_MILLIS}. See journal/stolen-time.md.
   */
  private static final int CONTENDED_THRESHOLD_MILLIS = 1000;

  private static final int CONTENDED_CONFIRMATION_MILLIS = 10_000;

  private final int threshold;
  private final int saturatedThreshold;
  private final int confirmationMillis;

  /** The threshold and the confirmation time for {@link SlowSourcePlanner}. */
  private final int sourceThreshold;

  private final int sourceConfirmationMillis;
  private final String description;

  Symptom(
      int threshold,
      int saturatedThreshold,
      int confirmationMillis,
      int sourceThreshold,
      int sourceConfirmationMillis,
      String description) {
    this.sourceThreshold = sourceThreshold;
    this.sourceConfirmationMillis = sourceConfirmationMillis;
    this.saturatedThreshold = saturatedThreshold;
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

  static boolean delaysSources(WorkerHealth health) {
    return Arrays.stream(values())
        .anyMatch(symptom -> symptom.getValue(health) >= symptom.sourceThreshold);
  }

  /** Returns whether {@link #listOutliers} raises the thresholds to spare the worker's owners. */
  static boolean keepsOwnersLonger(SessionHealth session, int workerCount) {
    return workerCount >= LARGE_CLUSTER_WORKER_COUNT || session.hasRecentStolenTime();
  }

  /** Returns the value from which one of {@code peers}, which have sources, is an outlier. */
  long computeSourceLimit(Collection<SessionHealth> peers) {
    return Math.max(sourceThreshold, (long) MIN_MEDIAN_MULTIPLE * computeMedian(peers));
  }

  long getSourceConfirmationNanos() {
    return TimeUnit.MILLISECONDS.toNanos(sourceConfirmationMillis);
  }

  /**
   * Returns the sessions whose value reaches the threshold, and is far above the median. Saturation
   * slows one worker after another, so the median is no reference for it. There a value must also
   * be far above the recent peaks of nearly all workers.
   */
  List<SessionHealth> listOutliers(Collection<SessionHealth> sessions) {
    int median = computeMedian(sessions);
    if (this == THREAD_LAG && median > MAX_MEDIAN_LAG_MILLIS) {
      return List.of();
    }
    long minValue = Math.max(threshold, (long) MIN_MEDIAN_MULTIPLE * median);
    List<SessionHealth> outliers =
        sessions.stream().filter(session -> getValue(session.getHealth()) >= minValue).toList();
    if (outliers.isEmpty()) {
      return outliers;
    }
    boolean isClusterSaturated =
        2 * sessions.stream().filter(session -> session.getHealth().isSaturated()).count()
            > sessions.size();
    long peakLimit = (long) MIN_MEDIAN_MULTIPLE * computeCommonPeak(sessions);
    long saturatedLimit =
        Math.max(
            peakLimit, saturatedThreshold * (isClusterSaturated ? SATURATED_CLUSTER_FACTOR : 1L));
    long unsaturatedLimit =
        sessions.size() >= LARGE_CLUSTER_WORKER_COUNT
            ? Math.max(peakLimit, saturatedThreshold)
            : isClusterSaturated ? peakLimit : 0;
    return outliers.stream()
        .filter(
            session ->
                getValue(session.getHealth())
                    >= (session.getHealth().isSaturated() ? saturatedLimit : unsaturatedLimit))
        .filter(
            session ->
                !(session.hasRecentStolenTime()
                        || isContendedInLargeCluster(session, sessions.size()))
                    || getValue(session.getHealth()) >= CONTENDED_THRESHOLD_MILLIS)
        .toList();
  }

  /** Returns the highest recent value that more than a few of {@code sessions} have reached. */
  private int computeCommonPeak(Collection<SessionHealth> sessions) {
    int[] peaks = sessions.stream().mapToInt(session -> session.getPeak(this)).sorted().toArray();
    int ignoredCount = Math.max(MIN_IGNORED_PEAK_COUNT, peaks.length / WORKERS_PER_IGNORED_PEAK);
    return peaks[Math.max((peaks.length - 1) / 2, peaks.length - 1 - ignoredCount)];
  }

  int computeMedian(Collection<SessionHealth> sessions) {
    int[] values =
        sessions.stream().map(SessionHealth::getHealth).mapToInt(this::getValue).sorted().toArray();
    return values[(values.length - 1) / 2];
  }

  /** Returns for how long a worker must be an outlier. One short stall raises a value for less. */
  long selectConfirmationNanos(SessionHealth session, int workerCount) {
    return TimeUnit.MILLISECONDS.toNanos(
        isContendedInLargeCluster(session, workerCount)
            ? CONTENDED_CONFIRMATION_MILLIS
            : confirmationMillis);
  }

  private static boolean isContendedInLargeCluster(SessionHealth session, int workerCount) {
    return workerCount >= LARGE_CLUSTER_WORKER_COUNT
        && (session.getHealth().isSaturated()
            || session.hasRecentStolenTime()
            || session.getPeak(THREAD_LAG) >= THREAD_LAG.threshold);
  }

  String describeValue(WorkerHealth health) {
    return description.formatted(getValue(health));
  }

  int getValue(WorkerHealth health) {
    return switch (this) {
      case ROUND_TRIP -> health.roundTripMillis();
      case THREAD_LAG -> health.getMaxLagMillis();
    };
  }
}

package dev.braid.core.coordinator;

import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.health.WorkerHealth;
import dev.braid.core.health.WorkerHealth.Admission;
import dev.braid.core.health.WorkerHealth.SilentPeer;
import dev.braid.core.health.WorkerThread;
import dev.braid.core.placement.ClusterState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The newest {@link WorkerHealth} of one session, and for how long it has been evidence. */
final class SessionHealth {
  /** After this time without a heartbeat, the worker may be paused or dead. */
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** The connections of one cut resume up to this far apart. */
  private static final long HEALING_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long UNSTABLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The heartbeat interval plus one retransmission timeout exceeds this. */
  private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

  private static final int MAX_HEALTHY_LAG_MILLIS = 200;

  /** A peak counts for one to two such periods. */
  private static final long PEAK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final List<Symptom> SYMPTOMS = List.of(Symptom.values());

  final int id;
  private int[] peaks = new int[SYMPTOMS.size()];
  private int[] previousPeaks = peaks;
  private long peakPeriodEndNanos = Long.MIN_VALUE;

  /** What the cluster's size adds to the heartbeat interval, and so to a gap and to the age. */
  private long intervalExtensionNanos;

  private WorkerHealth health = WorkerHealth.NORMAL;
  private long sendNanos = Long.MIN_VALUE;
  private long arrivalNanos;
  private long steadySinceNanos;
  private long lastStarvedNanos = -UNSTABLE_NANOS;
  private long stolenTimeEndNanos = Long.MIN_VALUE;
  private long lastGapNanos = -UNSTABLE_NANOS;
  private long lastHealingNanos = -UNSTABLE_NANOS;

  SessionHealth(int id, long nowNanos) {
    this.id = id;
    steadySinceNanos = nowNanos;
  }

  void recordHeartbeat(ControlMessage.Heartbeat heartbeat, ClusterState state, long nowNanos) {
    if (heartbeat.sendTime().nanos() <= sendNanos) {
      return;
    }
    intervalExtensionNanos =
        ControlSettings.DEFAULT.computeHeartbeatIntervalNanos(state)
            - ControlSettings.DEFAULT.heartbeatIntervalNanos();
    if (sendNanos != Long.MIN_VALUE
        && nowNanos - arrivalNanos >= MIN_GAP_NANOS + intervalExtensionNanos) {
      lastGapNanos = nowNanos;
    }
    int healedMillis = findHealedSilenceMillis(heartbeat.health(), state);
    if (healedMillis > 0) {
      lastHealingNanos = nowNanos;
    }
    // After a long fault, the connections that are still silent get their whole timeout again.
    if (!isRecent(nowNanos) || healedMillis >= 2 * SilentLinkGraph.CUT_TIMEOUT_MILLIS) {
      steadySinceNanos = nowNanos;
    }
    health = heartbeat.health();
    recordPeaks(nowNanos);
    if (health.stolenPercent() >= WorkerHealth.CONTENDED_STOLEN_PERCENT) {
      stolenTimeEndNanos = nowNanos + PEAK_PERIOD_NANOS;
    }
    if (health.isStarved(WorkerThread.KAFKA)) {
      lastStarvedNanos = nowNanos;
    }
    sendNanos = heartbeat.sendTime().nanos();
    arrivalNanos = nowNanos;
  }

  WorkerHealth getHealth() {
    return health;
  }

  int getPeak(Symptom symptom) {
    int index = SYMPTOMS.indexOf(symptom);
    return Math.max(peaks[index], previousPeaks[index]);
  }

  /** Returns whether the worker was contended through stolen time in the last peak period. */
  boolean hasRecentStolenTime() {
    return arrivalNanos < stolenTimeEndNanos;
  }

  boolean isRecent(long nowNanos) {
    return nowNanos - arrivalNanos < MAX_AGE_NANOS + intervalExtensionNanos;
  }

  /** Returns whether the threads that probe services may still be working through a backlog. */
  boolean wasRecentlyStarved(long nowNanos) {
    return nowNanos - lastStarvedNanos < UNSTABLE_NANOS;
  }

  boolean isAdmitted() {
    return health.admission() == Admission.ADMITTED;
  }

  /** Returns the time since the last gap in the heartbeats, or since a long cut has healed. */
  long measureSteadyMillis(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - steadySinceNanos);
  }

  /**
   * Returns whether a link's silence of {@code silenceMillis} can only be a fault of the network. A
   * stall of this worker would explain it, and so would a retransmission after other links healed.
   */
  boolean rulesOutOwnDelay(int silenceMillis, long nowNanos) {
    return !health.isContended()
        && nowNanos - lastGapNanos >= UNSTABLE_NANOS
        && getPeak(Symptom.THREAD_LAG) < MAX_HEALTHY_LAG_MILLIS
        && nowNanos - lastHealingNanos >= TimeUnit.MILLISECONDS.toNanos(silenceMillis);
  }

  /** Returns whether a link has just healed, so that others may only await a retransmission. */
  boolean isHealing(long nowNanos) {
    return nowNanos - lastHealingNanos < HEALING_NANOS;
  }

  /**
   * Returns how many signs there are that a silent link is this worker's fault, and not its peer's.
   */
  int countFaultSigns(long nowNanos) {
    return (Symptom.isAnyPresent(health)
                || health.stolenPercent() >= WorkerHealth.STARVED_STOLEN_PERCENT
            ? 1
            : 0)
        + (nowNanos - lastHealingNanos < UNSTABLE_NANOS ? 1 : 0)
        + (nowNanos - lastGapNanos < UNSTABLE_NANOS ? 1 : 0);
  }

  private void recordPeaks(long nowNanos) {
    if (nowNanos >= peakPeriodEndNanos) {
      peakPeriodEndNanos = nowNanos + PEAK_PERIOD_NANOS;
      previousPeaks = peaks;
      peaks = new int[SYMPTOMS.size()];
    }
    for (int index = 0; index < peaks.length; index++) {
      peaks[index] = Math.max(peaks[index], SYMPTOMS.get(index).getValue(health));
    }
  }

  /** Returns the longest silence of a used link that {@code newHealth} no longer lists, or 0. */
  private int findHealedSilenceMillis(WorkerHealth newHealth, ClusterState state) {
    if (health.silentPeers().isEmpty()) {
      return 0;
    }
    Set<Integer> silentSessions =
        newHealth.silentPeers().stream().map(SilentPeer::session).collect(Collectors.toSet());
    return health.silentPeers().stream()
        .filter(peer -> peer.isUsed() && state.isSessionActive(peer.session()))
        .filter(peer -> !silentSessions.contains(peer.session()))
        .mapToInt(SilentPeer::silenceMillis)
        .max()
        .orElse(0);
  }
}

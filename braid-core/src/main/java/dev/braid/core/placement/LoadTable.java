package dev.braid.core.placement;

import dev.braid.base.runtime.Clock;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.load.TaskLoad;
import dev.braid.core.load.Utilization;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's last measurement of each worker and task. Nothing of it is stored, and
 * placement counts tasks wherever it has none. A task keeps its measurement when its worker is
 * lost.
 */
public final class LoadTable {
  /** A worker above this utilization is overloaded. */
  public static final double OVERLOAD_UTILIZATION = 0.8;

  /** Speeds within this factor of the median count as equal, since the measurement is noisy. */
  private static final double SPEED_TOLERANCE = 1.5;

  /** A new session counts with this part of its capacity, which then grows linearly. */
  private static final double INITIAL_RAMP_FACTOR = 0.25;

  private static final long RAMP_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Stolen time comes in bursts, so a worker counts as contended for this long after one. */
  private static final long CONTENTION_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A task's load, with the session that has measured it and that worker's speed. */
  record MeasuredTask(TaskLoad load, int session, int speed) {}

  /** {@code overloadStartNanos} is {@link Clock#NEVER} while the worker is not overloaded. */
  private record MeasuredWorker(
      LoadMeasurement measurement,
      Utilization utilization,
      long overloadStartNanos,
      boolean isMachineBusy) {}

  private final Clock clock;
  private final IntToLongFunction measureMembershipNanos;
  private final Map<Integer, MeasuredWorker> workers = new HashMap<>();
  private final Long2ObjectOpenHashMap<MeasuredTask> tasks = new Long2ObjectOpenHashMap<>();
  private final Int2LongOpenHashMap contentionEndNanosBySession = new Int2LongOpenHashMap();

  /** The median of the workers' speeds, or 0 if none is known. */
  private int medianSpeed;

  /** {@code measureMembershipNanos} returns the age of a session by its id. */
  public LoadTable(Clock clock, IntToLongFunction measureMembershipNanos) {
    this.clock = clock;
    this.measureMembershipNanos = measureMembershipNanos;
  }

  /** Records the measurement of an active session, without the tasks that have left it. */
  public void recordMeasurement(int sessionId, LoadMeasurement measurement, ClusterState state) {
    if (!state.isSessionActive(sessionId)) {
      return;
    }
    double utilization = measurement.computeUtilization();
    boolean isOverloaded = utilization > OVERLOAD_UTILIZATION;
    workers.put(
        sessionId,
        new MeasuredWorker(
            measurement,
            Utilization.ofMeasurement(measurement),
            isOverloaded ? clock.getNanos() - measureOverloadNanos(sessionId) : Clock.NEVER,
            utilization + measurement.foreignUtilization() > OVERLOAD_UTILIZATION));
    for (TaskLoad task : measurement.tasks()) {
      TaskPlacement placement = state.findPlacement(task.key());
      if (placement != null && placement.session() == sessionId) {
        tasks.put(task.key(), new MeasuredTask(task, sessionId, measurement.speed()));
      }
    }
  }

  /** Records that the session reports saturated cores, stolen time or a starved thread. */
  public void recordContention(int sessionId) {
    contentionEndNanosBySession.put(sessionId, clock.getNanos() + CONTENTION_NANOS);
  }

  /** Forgets the sessions and jobs that have ended. */
  public void handleStateChange(ClusterState current, StateChange change) {
    workers.keySet().removeIf(sessionId -> !current.isSessionActive(sessionId));
    contentionEndNanosBySession
        .keySet()
        .removeIf((int sessionId) -> !current.isSessionActive(sessionId));
    if (!change.removedJobs().isEmpty() || change.isSnapshot()) {
      tasks.keySet().removeIf((long key) -> current.findPlacement(key) == null);
    }
  }

  /** Returns for how long every measurement of the session has shown an overload, or 0. */
  public long measureOverloadNanos(int sessionId) {
    MeasuredWorker worker = workers.get(sessionId);
    return worker == null || worker.overloadStartNanos() == Clock.NEVER
        ? 0
        : clock.getNanos() - worker.overloadStartNanos();
  }

  /** Returns false if most measured workers are overloaded, counting other processes' load. */
  public boolean hasHeadroom() {
    return 2 * workers.values().stream().filter(MeasuredWorker::isMachineBusy).count()
        <= workers.size();
  }

  /** Returns whether the session has lacked CPU time within {@link #CONTENTION_NANOS}. */
  public boolean isContended(int sessionId) {
    return clock.getNanos() < contentionEndNanosBySession.getOrDefault(sessionId, Long.MIN_VALUE);
  }

  public @Nullable Utilization findUtilization(int sessionId) {
    MeasuredWorker worker = workers.get(sessionId);
    return worker == null ? null : worker.utilization();
  }

  @Nullable LoadMeasurement findWorker(int sessionId) {
    MeasuredWorker worker = workers.get(sessionId);
    return worker == null ? null : worker.measurement();
  }

  @Nullable MeasuredTask findTask(long key) {
    return tasks.get(key);
  }

  /**
   * Fixes the speed that {@link #computeRelativeSpeed} compares with, for one round of placement.
   */
  void updateMedianSpeed() {
    int[] speeds =
        workers.values().stream()
            .mapToInt(worker -> worker.measurement().speed())
            .filter(speed -> speed > 0)
            .sorted()
            .toArray();
    medianSpeed = speeds.length == 0 ? 0 : speeds[speeds.length / 2];
  }

  /** Returns {@code speed} as a multiple of the median worker's, or 1 if either is unknown. */
  double computeRelativeSpeed(int speed) {
    double ratio = speed == 0 || medianSpeed == 0 ? 1 : (double) speed / medianSpeed;
    return ratio > SPEED_TOLERANCE || ratio < 1 / SPEED_TOLERANCE ? ratio : 1;
  }

  /** Returns the part of its capacity that a session counts with while its JVM may be new. */
  double computeRampFactor(int sessionId) {
    double progress =
        Math.min(1, (double) measureMembershipNanos.applyAsLong(sessionId) / RAMP_NANOS);
    return INITIAL_RAMP_FACTOR + (1 - INITIAL_RAMP_FACTOR) * progress;
  }
}

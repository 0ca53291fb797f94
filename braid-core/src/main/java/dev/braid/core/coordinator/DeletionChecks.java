package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.host.StopProgress;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the {@link DeletionChecker} for each stopping job, and keeps its result for that stop. */
final class DeletionChecks {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  enum Result {
    PENDING,
    /** Rows were deleted, or the check has not succeeded within {@link #TIMEOUT_NANOS}. */
    MAY_LACK_ROWS,
    HAS_ALL_ROWS
  }

  /** A result counts only for one stop request, and only until the next rewrite. */
  private record Stop(long requestId, int resumeCount, int repairCount) {}

  private static final class Check {
    final Stop stop;
    final long startNanos;
    Result result = Result.PENDING;
    long nextAttemptNanos;

    Check(Stop stop, long startNanos) {
      this.stop = stop;
      this.startNanos = startNanos;
      nextAttemptNanos = startNanos;
    }
  }

  private final Clock clock;
  private final Map<Integer, Check> checksByJobId = new HashMap<>();
  private @Nullable DeletionChecker checker;

  DeletionChecks(Clock clock) {
    this.clock = clock;
  }

  void setChecker(DeletionChecker checker) {
    this.checker = checker;
  }

  void handleState(ClusterState state) {
    checksByJobId.keySet().removeIf(jobId -> state.findJob(jobId) == null);
  }

  /** Discards the check of a job whose tasks are not, or no longer, ready to stop. */
  void discardCheck(JobState job) {
    checksByJobId.remove(job.getId());
  }

  /** Returns the result so far, and starts an attempt if one is due. */
  Result pollResult(JobState job, long requestId) {
    if (checker == null || job.getTopology().listActiveResults().isEmpty()) {
      return Result.HAS_ALL_ROWS;
    }
    Stop stop =
        new Stop(
            job.needsFinalCheckpoint() ? StopProgress.CANCELLATION : requestId,
            job.getDefinition().resumeCount(),
            job.getTopology().repairs().countChanges());
    Check previous = checksByJobId.get(job.getId());
    Check check =
        previous != null && previous.stop.equals(stop)
            ? previous
            : new Check(stop, clock.getNanos());
    checksByJobId.put(job.getId(), check);
    if (check.result == Result.PENDING && clock.getNanos() - check.startNanos >= TIMEOUT_NANOS) {
      check.result = Result.MAY_LACK_ROWS;
    }
    if (clock.getNanos() >= check.nextAttemptNanos) {
      check.nextAttemptNanos = Clock.NEVER;
      checker.checkTopics(
          job.getTopology(),
          Callback.of(
              hasAllRows -> check.result = hasAllRows ? Result.HAS_ALL_ROWS : Result.MAY_LACK_ROWS,
              failure -> recordFailure(check)));
    }
    return check.result;
  }

  private void recordFailure(Check check) {
    if (clock.getNanos() - check.startNanos >= TIMEOUT_NANOS) {
      check.result = Result.MAY_LACK_ROWS;
    } else {
      check.nextAttemptNanos = clock.getNanos() + RETRY_INTERVAL_NANOS;
    }
  }
}

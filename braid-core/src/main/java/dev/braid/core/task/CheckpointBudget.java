package dev.braid.core.task;

import dev.braid.core.job.JobTopology;

/**
 * How often the tasks of one job may checkpoint, so that their requests fit one S3 prefix. The
 * figures in the comments are for the default settings. See journal/checkpoint-schedule.md.
 */
public final class CheckpointBudget {
  /** 600 checkpoints a second, with about 2.7 writes each. A prefix takes 3,500 writes. */
  private static final int MAX_CHECKPOINTS_PER_INTERVAL = 18_000;

  /** The rounds that only shorten replays may take 200 checkpoints a second. */
  private static final int MAX_EARLY_CHECKPOINTS_PER_INTERVAL = 6_000;

  /** A job with at most this many tasks cannot overload a store. */
  private static final int MAX_SMALL_JOB_TASK_COUNT = 256;

  /** 33 backups a second, with about 15 requests each. */
  private static final long NANOS_PER_BACKUP = 30_000_000;

  /** Ten checkpoints a second are no burst, so a small job waits less than an interval. */
  private static final int MAX_UNSPREAD_CHECKPOINTS_PER_INTERVAL = 300;

  /** Offsets cause at most one checkpoint for every 10,000 events that an owner gets on average. */
  private static final int EVENT_SHARES_PER_REPLAY_BUDGET = 10;

  /** A job with fewer receivers can afford more checkpoints for each of them. */
  private static final int FULL_REPLAY_BUDGET_RECEIVER_COUNT = 128;

  private static final int MAX_REPLAY_BUDGET_DIVISOR = 4;

  /** A backfill reads a million records in about half a second. */
  private static final int REPLAY_BUDGETS_PER_BACKFILL = 10;

  /** The checkpoints that shorten backfills are at most half as many as those by age. */
  private static final int AGE_CHECKPOINTS_PER_RACK_CHECKPOINT = 2;

  private final TaskSettings settings;
  private final int aggregateCount;
  private final int receiverCount;

  CheckpointBudget(TaskSettings settings, JobTopology topology) {
    this.settings = settings;
    aggregateCount = topology.parallelism().aggregateCount();
    receiverCount =
        topology.plan().countActiveViews()
            * (aggregateCount + topology.parallelism().partialCount());
  }

  /**
   * Returns the number of offsets of one partition, or of deltas, that triggers a checkpoint. A
   * lost worker of a small job has several sources, which all read again what its receivers had not
   * saved. See journal/recovery-time.md.
   */
  public long getReplayBudget() {
    int ratio = Math.max(1, FULL_REPLAY_BUDGET_RECEIVER_COUNT / receiverCount);
    return settings.replayBudget()
        / Math.min(MAX_REPLAY_BUDGET_DIVISOR, Integer.highestOneBit(ratio));
  }

  /**
   * Returns whether the job can afford that all its receivers checkpoint, after its partitions
   * together have advanced by {@code offsetCount} in {@code elapsedNanos}.
   */
  public boolean permitsRound(long offsetCount, long elapsedNanos) {
    return offsetCount / aggregateCount >= settings.replayBudget() / EVENT_SHARES_PER_REPLAY_BUDGET
        && elapsedNanos >= computeRoundNanos(MAX_EARLY_CHECKPOINTS_PER_INTERVAL);
  }

  /** Returns the offsets that a source should read again if it is lost together with a receiver. */
  public long getBackfillBudget() {
    return REPLAY_BUDGETS_PER_BACKFILL * settings.replayBudget();
  }

  /**
   * Returns whether the job can afford that the receivers in a source's rack checkpoint after
   * {@code elapsedNanos}. The rack has {@code workerShare} of the workers, and the source's
   * partition {@code offsetShare} of the input and so of the budget.
   */
  public boolean permitsRackRound(double workerShare, double offsetShare, long elapsedNanos) {
    return offsetShare * (double) elapsedNanos
        >= AGE_CHECKPOINTS_PER_RACK_CHECKPOINT * workerShare * (double) getIntervalNanos();
  }

  /** Returns the least time over which the job spreads one backup or listing of each task. */
  public static long computeMaintenanceSpreadNanos(JobTopology topology) {
    return NANOS_PER_BACKUP * Math.max(0, topology.countTasks() - MAX_SMALL_JOB_TASK_COUNT);
  }

  /** Returns whether the job's own checkpoints may be what makes the store slow. */
  boolean canOverloadStore() {
    return receiverCount > MAX_SMALL_JOB_TASK_COUNT;
  }

  /** Returns the period of the checkpoints by age. */
  long getIntervalNanos() {
    return Math.max(
        settings.checkpointIntervalNanos(), computeRoundNanos(MAX_CHECKPOINTS_PER_INTERVAL));
  }

  /** Returns the time over which checkpoints that all tasks need at once are spread. */
  long getSpreadNanos() {
    return Math.min(getIntervalNanos(), computeRoundNanos(MAX_UNSPREAD_CHECKPOINTS_PER_INTERVAL));
  }

  private long computeRoundNanos(int checkpointsPerInterval) {
    return settings.checkpointIntervalNanos() / checkpointsPerInterval * receiverCount;
  }
}

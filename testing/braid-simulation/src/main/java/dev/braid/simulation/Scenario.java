package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.Parallelism;
import dev.braid.core.task.TaskSettings;
import dev.braid.simulation.cluster.ClusterShape;
import dev.braid.simulation.cluster.NodeLimits;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.state.store.StoreSettings;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Everything about a run that is fixed before it starts.
 *
 * @param storeLatencyNanos the longest one-way delay of a healthy object store
 * @param maxFetchOffsetCount the most offsets in one fetch from the input topic
 */
public record Scenario(
    ClusterShape cluster,
    JobShape job,
    NodeLimits limits,
    long storeLatencyNanos,
    int maxFetchOffsetCount) {
  private static final List<Integer> BACKUP_INTERVAL_SECONDS = List.of(1, 3, 10, 600);
  private static final int MIN_SEGMENT_BYTES = 256;
  private static final int MIN_STORE_MEMORY_BYTES = 4 << 10;
  private static final int SMALL_STORE_MEMORY_BYTES = 64 << 10;

  /**
   * Draws a scenario whose limits are small enough for a few hundred events to reach them.
   *
   * @param isTimed whether the cluster must be able to keep P3's 2 s, which excludes the limits
   *     that throttle even a healthy job, and gives it three coordinators or more
   */
  static Scenario drawScenario(
      long seed,
      SeededRandom random,
      int workerCount,
      boolean isTimed,
      boolean hasAllAggregates,
      boolean hasWindows) {
    ClusterShape cluster =
        new ClusterShape(
            workerCount,
            random.chooseInt(1, 1, 2),
            1 + random.nextInt(workerCount),
            isTimed ? random.chooseInt(3, 3, 3, 5) : random.chooseInt(1, 3, 3, 3, 3, 5),
            random.chooseDouble(0, 0, 0.001, 0.02));
    NodeLimits limits =
        new NodeLimits(
            drawControlSettings(random, isTimed),
            drawCoordinatorSettings(random, isTimed),
            drawTaskSettings(seed, random, isTimed),
            drawStoreSettings(random, isTimed)
                .withBackupInterval(
                    BACKUP_INTERVAL_SECONDS.get(
                            new SplittableRandom(seed).nextInt(BACKUP_INTERVAL_SECONDS.size()))
                        * 1000
                        * MILLISECOND),
            random.chooseInt(1, 2 << 10, 16 << 10, 64 << 20, 64 << 20));
    return new Scenario(
        cluster,
        drawJobShape(random, hasAllAggregates, hasWindows ? drawWindowShape(random) : null),
        limits,
        random.chooseInt(1, 5, 30) * MILLISECOND,
        isTimed ? random.chooseInt(30, 500) : random.chooseInt(2, 10, 30, 500));
  }

  private static WindowShape drawWindowShape(SeededRandom random) {
    return new WindowShape(
        random.chooseInt(300, 1000, 3000),
        random.chooseInt(1, 1, 1, 2, 3),
        random.chooseInt(0, 1, 1, 500, 500, 2000, 5000));
  }

  private static JobShape drawJobShape(
      SeededRandom random, boolean hasAllAggregates, @Nullable WindowShape window) {
    int viewCount = random.chooseInt(1, 1, 2);
    int partialCount = random.chooseInt(1, 2, 2, 3, 4);
    int resultPartitionCount = random.chooseInt(1, 2, 3, 4);
    int blockSize = random.chooseInt(4, 8, 16, 32);
    return new JobShape(
        viewCount,
        viewCount + random.chooseInt(-1, 0, 0, 0, 0, 0, 0, 1),
        random.chooseInt(2, 4, 8),
        hasAllAggregates,
        window,
        random.chooseInt(1, 2, 2, 3, 4),
        random.chooseInt(0, 0, 5, 1000),
        new Parallelism(
            random.chooseInt(1, 2, 2, 3, 4), partialCount, 1 + random.nextInt(partialCount)),
        new HotKeyPolicy(
            blockSize, random.chooseInt(1, 1, 2), random.chooseInt(15, 30, 45), blockSize / 16 + 2),
        resultPartitionCount,
        1 + random.nextInt(Math.min(3, resultPartitionCount)));
  }

  /** A longer lease widens the time in which a revoked worker runs beside its successors. */
  private static ControlSettings drawControlSettings(SeededRandom random, boolean isTimed) {
    ControlSettings defaults = ControlSettings.DEFAULT;
    long leaseNanos = defaults.leaseNanos() * random.chooseInt(1, 1, isTimed ? 1 : 3);
    return new ControlSettings(
        defaults.heartbeatIntervalNanos(),
        leaseNanos,
        leaseNanos * random.chooseInt(isTimed ? 2 : 1, 2),
        defaults.joinSettleNanos() / 10,
        defaults.takeoverDelayNanos());
  }

  /** A short delay lets a restarted worker get its share while other faults still occur. */
  private static CoordinatorSettings drawCoordinatorSettings(SeededRandom random, boolean isTimed) {
    boolean hasSmallBudget = !isTimed && random.drawChance(0.3);
    return new CoordinatorSettings(
        random.drawChance(0.9),
        hasSmallBudget ? 20 << 10 : CoordinatorSettings.DEFAULT.storeBytesPerSecond(),
        hasSmallBudget ? 100 : CoordinatorSettings.DEFAULT.storeRequestsPerSecond(),
        random.drawChance(0.8),
        random.chooseInt(0, 300, 2000),
        random.drawChance(0.4));
  }

  private static TaskSettings drawTaskSettings(long seed, SeededRandom random, boolean isTimed) {
    TaskSettings defaults = TaskSettings.DEFAULT;
    return new TaskSettings(
        random.chooseInt(10, 10, 50) * MILLISECOND,
        random.chooseInt(2, 8, defaults.maxBatchDeltas()),
        random.chooseInt(isTimed ? 1000 : 1, 1000, defaults.maxFrameBytes()),
        random.chooseInt(isTimed ? 2000 : 1, 2000, defaults.creditBytes()),
        defaults.progressIntervalNanos(),
        random.chooseInt(500, 2000) * MILLISECOND,
        defaults.retryIntervalNanos() * random.chooseInt(1, 3),
        defaults.activityTimeoutNanos(),
        random.chooseInt(200, 700, 2000, 30_000) * MILLISECOND,
        random.chooseInt(50, 1000) * MILLISECOND,
        random.chooseInt(10, 50, 100_000),
        random.chooseInt(isTimed ? 1_000_000 : 4, isTimed ? 1_000_000 : 30, 1_000_000),
        random.chooseInt(isTimed ? 50 : 3, 50, defaults.backfillRecords()),
        random.chooseInt(100, 1000, 5000) * MILLISECOND,
        defaults.crashHoldNanos(),
        random.chooseInt(1, 2, 5, defaults.spillRowCount()),
        random.chooseInt(3, defaults.maxHotSetCount()),
        seed % 2 == 0 ? defaults.maxDirectReadWorkerCount() : 0);
  }

  private static StoreSettings drawStoreSettings(SeededRandom random, boolean isTimed) {
    return new StoreSettings(
        isTimed
            ? 64 << 20
            : random.chooseInt(MIN_STORE_MEMORY_BYTES, SMALL_STORE_MEMORY_BYTES, 64 << 20),
        random.chooseInt(MIN_SEGMENT_BYTES, 2048, 1 << 20),
        random.chooseInt(32, 128, 4096),
        random.chooseInt(0, 100, 3000) * MILLISECOND);
  }
}

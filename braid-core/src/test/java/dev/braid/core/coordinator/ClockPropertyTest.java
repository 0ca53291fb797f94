package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.lease.Lease;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks the rule in journal/wall-clocks.md. A cluster starts with correct clocks. One process at a
 * time then has its clock stepped, restarts with another clock error, or is killed.
 */
class ClockPropertyTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int FAULT_COUNT = 30;

  private final List<String> history = new ArrayList<>();
  private TestCluster cluster;
  private long startWallMillis;

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void timeIsTheLowerOfTheWorkersAndALiveMajoritys(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster = TestCluster.startWithJob(1 + 2 * random.nextInt(3), 1 + random.nextInt(2));
    startWallMillis = cluster.workers.get(0).wallOffsetMillis;
    int workerErrorLimitHours = random.nextInt(-1, 1);

    for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
      if (random.nextInt(4) == 0) {
        injectWorkerFault(random, random.nextInt(workerErrorLimitHours, 3));
      } else {
        injectCoordinatorFault(random, random.nextInt(-1, 3));
      }
      cluster.runFor(7000);
      cluster.awaitRunningJob(30_000);
      cluster.workers.stream()
          .filter(worker -> !worker.epochs.isEmpty())
          .forEach(this::assertBounds);
    }
  }

  private void injectWorkerFault(SplittableRandom random, int errorHours) {
    int index = random.nextInt(cluster.workers.size());
    if (random.nextBoolean()) {
      history.add("restart");
      cluster.killProcess(cluster.workers.get(index));
      cluster.startWorker(index);
    }
    setClockError(cluster.workers.get(index), errorHours);
  }

  private void injectCoordinatorFault(SplittableRandom random, int errorHours) {
    int index = random.nextInt(cluster.coordinators.size());
    boolean areAllAlive = cluster.coordinators.stream().allMatch(each -> each.isAlive);
    if (areAllAlive && cluster.coordinators.size() > 1 && random.nextInt(4) == 0) {
      history.add("kill coordinator " + index);
      cluster.killProcess(cluster.coordinators.get(index));
      return;
    }
    if (!cluster.coordinators.get(index).isAlive || random.nextBoolean()) {
      history.add("restart");
      cluster.restartCoordinator(index);
    }
    setClockError(cluster.coordinators.get(index), errorHours);
  }

  private void assertBounds(TestWorker worker) {
    Lease lease = worker.epochs.get(0).lease;
    long workerHours = computeErrorHours(worker.getWallMillis());
    long liveMajorityHours =
        computeMajorityErrorHours(cluster.coordinators.stream().filter(each -> each.isAlive));

    assertThat(computeErrorHours(lease.getConfirmedWallMillis()))
        .as("error of the confirmed time after %s", history)
        .isEqualTo(Math.min(workerHours, liveMajorityHours));
  }

  private long computeMajorityErrorHours(Stream<TestCoordinator> coordinators) {
    long[] errors =
        coordinators.mapToLong(each -> computeErrorHours(each.getWallMillis())).sorted().toArray();
    return errors[errors.length - cluster.coordinators.size() / 2 - 1];
  }

  private void setClockError(TestProcess process, int errorHours) {
    history.add(process.node.address() + "=" + errorHours);
    process.wallOffsetMillis +=
        getTrueMillis() + errorHours * HOUR_MILLIS - process.getWallMillis();
  }

  /** Rounding removes the drift of 2%, which amounts to seconds in one run. */
  private long computeErrorHours(long wallMillis) {
    return Math.round((double) (wallMillis - getTrueMillis()) / HOUR_MILLIS);
  }

  private long getTrueMillis() {
    return startWallMillis + cluster.scheduler.getNanos() / TestScheduler.toNanos(1);
  }
}

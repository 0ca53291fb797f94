package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.store.StoredState;
import dev.braid.core.host.TaskState;
import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.ProcessIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults, under which no two epochs of a task may be able to publish at once. */
class RandomFaultTest {
  private static final int FAULT_COUNT = 40;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("braid.control.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void epochsNeverOverlapAndTheJobRunsOnceFaultsEnd(long seed) {
    TestCluster cluster = runFaults(seed);

    cluster.network.healLinks();
    cluster.store.isUnreachable = process -> false;
    cluster.store.faultProbability = 0;
    cluster.runFor(10_000);
    for (int index = 0; index < cluster.coordinators.size(); index++) {
      if (!cluster.coordinators.get(index).isAlive) {
        cluster.restartCoordinator(index);
      }
    }
    cluster.runFor(15_000);
    if (cluster.getCoordinator().getClusterState().findRunningJob(TestCluster.JOB_NAME) == null) {
      cluster.submitJob(createSubmission());
    }

    cluster.awaitRunningJob(1000);
    assertThat(cluster.workers).allMatch(worker -> worker.agent.isReady());
    assertThat(cluster.coordinators).allMatch(process -> process.coordinator.isReady());
  }

  /** Any number of replaced processes keep running, some of them beyond a lasting partition. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void epochsNeverOverlapWhileMajoritiesAreReplaced(long seed) {
    TestCluster cluster = new TestCluster(seed, 1 + 2 * (int) (seed % 3), 3, 2);
    cluster.awaitWorkers();
    cluster.submitJob(createSubmission());
    cluster.awaitRunningJob(2000);
    List<TestProcess> replaced = new ArrayList<>();
    List<TestProcess> oldSide = new ArrayList<>(cluster.coordinators);
    oldSide.removeIf(process -> cluster.random.nextInt(4) == 0);
    oldSide.add(cluster.workers.get(0));
    cluster.network.isolateProcesses(oldSide.toArray(TestProcess[]::new));
    cluster.store.isUnreachable = oldSide::contains;

    for (int fault = 0; fault < FAULT_COUNT / 2; fault++) {
      int index = cluster.random.nextInt(cluster.coordinators.size());
      TestCoordinator process = cluster.coordinators.get(index);
      if (cluster.random.nextInt(3) == 0) {
        cluster.killProcess(process);
        cluster.replaceCoordinatorWithDirectory(index);
      } else {
        replaced.add(process);
        cluster.replaceCoordinator(index);
      }
      cluster.runFor(cluster.random.nextInt(8000));
    }

    replaced.forEach(cluster::killProcess);
    cluster.network.healLinks();
    cluster.store.isUnreachable = process -> false;
    IntStream.range(0, cluster.coordinators.size()).forEach(cluster::restartCoordinator);
    cluster.awaitRunningJob(30_000);
  }

  @Test
  void oneSeedGivesOneHistory() {
    assertThat(runFaults(7).store.objects.get(StoredState.OBJECT_NAME).content())
        .isEqualTo(runFaults(7).store.objects.get(StoredState.OBJECT_NAME).content());
  }

  private static TestCluster runFaults(long seed) {
    TestCluster cluster = new TestCluster(seed, seed % 4 == 0 ? 5 : 3, 2 + (int) (seed % 3), 2);
    cluster.awaitWorkers();
    cluster.submitJob(createSubmission());
    cluster.network.faultProbability = cluster.random.nextInt(3) * 0.05;
    cluster.store.faultProbability = cluster.random.nextInt(3) * 0.05;
    for (int fault = 0; fault < FAULT_COUNT; fault++) {
      injectFault(cluster);
      cluster.runFor(cluster.random.nextInt(cluster.random.nextBoolean() ? 100 : 2000));
    }
    return cluster;
  }

  private static JobSubmission createSubmission() {
    return TestCluster.createSubmission(TestCluster.JOB_NAME, 1, 1);
  }

  private static void injectFault(TestCluster cluster) {
    SplittableRandom random = cluster.random;
    int workerIndex = random.nextInt(cluster.workers.size());
    int coordinatorIndex = random.nextInt(cluster.coordinators.size());
    TestWorker worker = cluster.workers.get(workerIndex);
    TestCoordinator process = cluster.coordinators.get(coordinatorIndex);
    TestProcess either = random.nextBoolean() ? worker : process;
    long durationMillis = random.nextInt(6000);
    Consumer<Runnable> undoLater =
        undo -> cluster.scheduler.scheduleEvent(TestScheduler.toNanos(durationMillis), undo);
    if (random.nextInt(3) == 0) {
      process.stallMainThread(random.nextInt(1500));
    }
    switch (random.nextInt(11)) {
      case 0 -> {
        cluster.killProcess(worker);
        cluster.startWorker(workerIndex);
      }
      case 1 -> cluster.restartCoordinator(coordinatorIndex);
      case 2 -> replaceCoordinatorOfAMinority(cluster, coordinatorIndex);
      case 3 -> either.pauseProcess(durationMillis);
      case 4 -> either.wallOffsetMillis += random.nextInt(-5000, 5000);
      case 5 -> undoLater.accept(cluster.network.cutLinks((from, to) -> to == either));
      case 6 -> undoLater.accept(partitionCluster(cluster));
      case 7, 8 -> {
        if (random.nextBoolean()) {
          undoLater.accept(cluster.network.cutLinks((from, to) -> to == worker));
        }
        for (TestCoordinator peer : cluster.coordinators) {
          peer.submitAction(
              0, () -> peer.coordinator.handleConnectionClosed(worker.node.address()));
        }
      }
      case 9 -> {
        if (!worker.epochs.isEmpty()) {
          worker.endEpoch(worker.epochs.get(0), TaskState.STOPPED, "crash");
        }
      }
      default -> process.submitAction(0, () -> cancelAndResumeJob(process.coordinator));
    }
  }

  /** Splits the processes in two, and cuts one side off from the store as well. */
  private static Runnable partitionCluster(TestCluster cluster) {
    List<TestProcess> side = new ArrayList<>(cluster.coordinators);
    side.addAll(cluster.workers);
    side.removeIf(process -> cluster.random.nextBoolean());
    cluster.store.isUnreachable = side::contains;
    Runnable heal = cluster.network.isolateProcesses(side.toArray(TestProcess[]::new));
    return () -> {
      heal.run();
      side.clear();
    };
  }

  /** Leaves the predecessor running, which is within the assumptions only for a minority. */
  private static void replaceCoordinatorOfAMinority(TestCluster cluster, int index) {
    byte[] content = cluster.store.objects.get(StoredState.OBJECT_NAME).content();
    List<ProcessIdentity> admittedIdentities =
        StoredState.decodeObject(content).snapshot().coordinators().stream()
            .filter(CoordinatorRecord::isAdmitted)
            .map(CoordinatorRecord::identity)
            .toList();
    if (cluster.coordinators.stream()
        .allMatch(each -> admittedIdentities.contains(each.identity))) {
      cluster.replaceCoordinator(index);
    }
  }

  /** Outcomes are ignored, since any is legal under faults. */
  private static void cancelAndResumeJob(Coordinator coordinator) {
    Runnable resume =
        () ->
            coordinator
                .getCommands()
                .submitJob(createSubmission(), Callback.of(job -> {}, failure -> {}));
    coordinator
        .getCommands()
        .cancelJob(
            TestCluster.JOB_NAME,
            CancelMode.CHECKPOINT,
            Callback.of(job -> resume.run(), failure -> resume.run()));
  }
}

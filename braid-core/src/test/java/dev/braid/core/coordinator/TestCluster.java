package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.plan.SamplePlans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Coordinators and worker agents on a simulated network and store, with R6 checked throughout. */
final class TestCluster {
  static final String JOB_NAME = "job";

  final SplittableRandom random;
  final CoordinatorSettings settings;
  final TestScheduler scheduler = new TestScheduler();
  final TestNetwork network = new TestNetwork(this);
  final TestStore store = new TestStore(this);

  /** The newest process of each coordinator and of each worker. */
  final List<TestCoordinator> coordinators = new ArrayList<>();

  final List<TestWorker> workers = new ArrayList<>();

  /** Whether R6 is checked after every event, which takes time in proportion to the tasks. */
  boolean checksEpochs = true;

  private final int coordinatorCount;
  private final int rackCount;
  private final Set<List<Object>> startedEpochs = new HashSet<>();
  private final Map<Long, Integer> highestFencedEpochs = new HashMap<>();

  TestCluster(long seed, int coordinatorCount, int workerCount, int rackCount) {
    this(seed, coordinatorCount, workerCount, rackCount, CoordinatorSettings.DEFAULT);
  }

  TestCluster(
      long seed,
      int coordinatorCount,
      int workerCount,
      int rackCount,
      CoordinatorSettings settings) {
    this.settings = settings;
    random = new SplittableRandom(seed);
    this.coordinatorCount = coordinatorCount;
    this.rackCount = rackCount;
    IntStream.range(0, coordinatorCount).forEach(this::replaceCoordinator);
    IntStream.range(0, workerCount).forEach(this::startWorker);
  }

  /** Returns a cluster that runs a job with 32 tasks. */
  static TestCluster startWithJob(int coordinatorCount, int workerCount) {
    TestCluster cluster = new TestCluster(1, coordinatorCount, workerCount, workerCount);
    cluster.awaitWorkers();
    cluster.submitJob(createSubmission(JOB_NAME, 4, 8));
    cluster.awaitRunningJob(2000);
    cluster.runFor(2000);
    return cluster;
  }

  static JobSubmission createSubmission(String name, int sourceCount, int aggregateCount) {
    return new JobSubmission(
        name,
        SamplePlans.createMainJob(),
        Parallelism.ofAggregateCount(aggregateCount),
        HotKeyPolicy.DEFAULT,
        new InputTopic("input", Collections.nCopies(sourceCount, 5L)),
        List.of(
            new ResultTopic(name + "-sellers", List.of(0L, 0L), 2),
            new ResultTopic(name + "-items", List.of(0L, 0L), 2)));
  }

  static NodeInfo createNode(String id, String rack) {
    return new NodeInfo(id, id + ":7000", rack, "http://" + id + ":7400");
  }

  /** Starts a process on a new machine with an empty disk, and leaves its predecessor as it is. */
  TestCoordinator replaceCoordinator(int index) {
    long id = random.nextLong();
    return startCoordinator(index, new ProcessIdentity("token-" + id, "directory-" + id));
  }

  /** The process gets its predecessor's data directory, or a copy if the predecessor still runs. */
  TestCoordinator replaceCoordinatorWithDirectory(int index) {
    return startCoordinator(
        index,
        new ProcessIdentity(
            "token-" + random.nextLong(), coordinators.get(index).identity.directoryId()));
  }

  List<String> fenceReplacedCoordinators() {
    return runOperation(
        (coordinator, callback) -> coordinator.getCommands().fenceReplacedCoordinators(callback));
  }

  TestCoordinator restartCoordinator(int index) {
    killProcess(coordinators.get(index));
    return startCoordinator(index, coordinators.get(index).identity);
  }

  /** Starts a worker, whose previous process must be dead. */
  TestWorker startWorker(int index) {
    List<String> addresses = coordinators.stream().map(each -> each.node.address()).toList();
    NodeInfo node = createNode("worker-" + index, "rack-" + index % rackCount);
    return addProcess(workers, index, new TestWorker(this, node, addresses));
  }

  /** Ends a process and closes its connections, as SIGKILL does. */
  void killProcess(TestProcess process) {
    if (!process.isAlive) {
      return;
    }
    process.isAlive = false;
    for (TestCoordinator peer : coordinators) {
      peer.submitAction(
          600_000, () -> peer.coordinator.handleConnectionClosed(process.node.address()));
    }
  }

  /** Returns the live coordinator with the highest index, which normally is not the writer. */
  TestCoordinator getObserver() {
    return coordinators.stream().filter(each -> each.isAlive).reduce((a, b) -> b).orElseThrow();
  }

  Coordinator getCoordinator() {
    return getObserver().coordinator;
  }

  List<TaskStatus> listTasks() {
    return getCoordinator().getQueries().listTasks(JOB_NAME);
  }

  List<Integer> listEpochs() {
    return listTasks().stream().map(TaskStatus::epoch).toList();
  }

  List<Integer> countTasksPerWorker() {
    return workers.stream().map(worker -> worker.epochs.size()).toList();
  }

  JobTopology submitJob(JobSubmission submission) {
    return runOperation(
        (coordinator, callback) -> coordinator.getCommands().submitJob(submission, callback));
  }

  boolean cancelJob(boolean deletesState) {
    CancelMode mode = deletesState ? CancelMode.DELETE_STATE : CancelMode.CHECKPOINT;
    return runOperation(
        (coordinator, callback) -> coordinator.getCommands().cancelJob(JOB_NAME, mode, callback));
  }

  int drainWorker(String workerId) {
    return runOperation(
        (coordinator, callback) -> coordinator.getCommands().drainWorker(workerId, callback));
  }

  /** Runs an operation at the observer until it completes, and throws its failure. */
  <T> T runOperation(BiConsumer<Coordinator, Callback<T>> operation) {
    List<T> results = new ArrayList<>();
    List<Exception> failures = new ArrayList<>();
    TestCoordinator observer = getObserver();
    observer.submitAction(
        0, () -> operation.accept(observer.coordinator, Callback.of(results::add, failures::add)));
    runUntil(() -> !results.isEmpty() || !failures.isEmpty(), 32_000);
    if (!failures.isEmpty()) {
      throw (OperationException) failures.get(0);
    }
    return results.get(0);
  }

  void awaitWorkers() {
    runUntil(() -> workers.stream().allMatch(worker -> worker.agent.isReady()), 10_000);
  }

  /** Runs until every task can publish from a live worker, and returns the elapsed milliseconds. */
  long awaitRunningJob(long timeoutMillis) {
    return runUntil(this::isJobRunning, timeoutMillis);
  }

  boolean isJobRunning() {
    JobStatus job = getCoordinator().getQueries().findJob(JOB_NAME);
    return job != null
        && job.state() == JobStatus.State.RUNNING
        && countPublishingTasks() == job.taskCount();
  }

  long countPublishingTasks() {
    return workers.stream()
        .filter(worker -> worker.isAlive)
        .flatMap(worker -> worker.epochs.stream())
        .filter(TestWorker.Epoch::canPublish)
        .count();
  }

  /**
   * Evaluates {@code condition} every 10 ms until it holds, and returns the elapsed milliseconds.
   */
  long runUntil(BooleanSupplier condition, long timeoutMillis) {
    long elapsedMillis = 0;
    while (!condition.getAsBoolean()) {
      assertThat(elapsedMillis).as("simulated milliseconds waited").isLessThan(timeoutMillis);
      runFor(10);
      elapsedMillis += 10;
    }
    return elapsedMillis;
  }

  /** Fails if {@code condition} is false at any multiple of 10 ms within the period. */
  void assertHoldsFor(long millis, BooleanSupplier condition) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      assertThat(condition.getAsBoolean()).as("condition after %d ms", elapsedMillis).isTrue();
      runFor(10);
    }
  }

  void runFor(long millis) {
    long limitNanos = scheduler.getNanos() + TestScheduler.toNanos(millis);
    while (scheduler.runNextEvent(limitNanos)) {
      if (checksEpochs) {
        checkEpochs();
      }
    }
  }

  void recordEpochStart(List<Object> epoch) {
    assertThat(startedEpochs.add(epoch)).as("%s starts only once", epoch).isTrue();
  }

  /** Once any epoch of a task was told that it is fenced, no earlier one can publish (R6). */
  private void checkEpochs() {
    for (TestWorker worker : workers) {
      for (TestWorker.Epoch epoch : worker.epochs) {
        TaskAssignment task = epoch.assignment;
        if (task.isFenced()) {
          long key = TaskPlacement.packKey(task.jobId(), task.task());
          int highestEpoch = highestFencedEpochs.merge(key, task.epoch(), Math::max);
          if (task.epoch() < highestEpoch && epoch.lease.isValid()) {
            throw new AssertionError(
                task + " holds a lease on " + worker.node.id() + " after epoch " + highestEpoch);
          }
        }
      }
    }
  }

  TestCoordinator startCoordinator(int index, ProcessIdentity identity) {
    NodeInfo node = createNode("coordinator-" + index, "");
    List<String> addresses =
        IntStream.range(0, coordinatorCount)
            .mapToObj(slot -> createNode("coordinator-" + slot, "").address())
            .toList();
    TestCoordinator process = new TestCoordinator(this, node, addresses, identity);
    return addProcess(coordinators, index, process);
  }

  private <T extends TestProcess> T addProcess(List<T> processes, int index, T process) {
    if (index == processes.size()) {
      processes.add(process);
    } else {
      processes.set(index, process);
    }
    network.addProcess(process);
    return process;
  }
}

package dev.braid.blackbox.scenario;

import dev.braid.blackbox.cluster.Node;
import dev.braid.blackbox.cluster.Signal;
import dev.braid.blackbox.fault.FaultInjector;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.TaskSample.Task;
import dev.braid.blackbox.record.KafkaClients;
import dev.braid.blackbox.record.RecorderClock;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionState;

/** Scenarios in which processes or the object store fail. */
final class NodeScenarios {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Longer than a lease, with time for the rows that were in transit. */
  private static final long LEASE_EXPIRY_MILLIS = 3000;

  private static final long COORDINATOR_REJOIN_MILLIS = 5000;

  /** Over twice P3's limit, so a task that waits for the failed one violates it. */
  private static final long SHORT_OUTAGE_MILLIS = 5000;

  private NodeScenarios() {}

  /** The short check of P3 that CI runs on an otherwise idle machine. */
  static void holdTasksAndKillWorker(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    for (String kind : List.of("source", "partial", "aggregate", "sink")) {
      TaskScenarios.holdFirstTask(run, kind, SHORT_OUTAGE_MILLIS);
      injector.waitForRecovery();
    }
    Node worker = findWorker(run, injector.getTasks("aggregate").get(0));
    injector.killNodes(List.of(worker), false, () -> Thread.sleep(SHORT_OUTAGE_MILLIS));
  }

  /**
   * The checkers find any stale row. A stale write or deletion would show when all nodes then lose
   * their memory and disks, and recover from the object store alone.
   */
  static void pauseWorkerUntilTasksMove(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    Node worker = findWorker(run, injector.getTasks("aggregate").get(0));
    // A task checkpoints within 60 s, so the paused tasks wake with an overdue checkpoint.
    injector.pauseNodes(
        List.of(worker),
        () -> {
          Thread.sleep(65_000);
          run.checkFigure(
              run.recorder.getJobClient().waitUntilRunning(TIMEOUT),
              "all tasks must run elsewhere before " + worker + " resumes");
          long resumeMicros = RecorderClock.getMicros();
          run.addHistoryCheck(
              history -> {
                List<Observation.Outcome> outcomes =
                    history.observations().stream()
                        .filter(read -> read.reader().equals(worker.getId()))
                        .filter(
                            read ->
                                read.startMicros() < resumeMicros
                                    && read.endMicros() > resumeMicros)
                        .map(Observation::outcome)
                        .filter(outcome -> outcome != Observation.Outcome.FAILED)
                        .toList();
                long rowCount = outcomes.stream().filter(Observation.Outcome.ROW::equals).count();
                run.checkFigure(
                    !outcomes.isEmpty(),
                    "it answered for %d keys that were requested during the pause, %d with a row"
                        .formatted(outcomes.size(), rowCount));
              });
        });
    Thread.sleep(15_000);
    injector.killNodes(run.cluster.getNodes(), true, () -> {});
  }

  /** Without the object store no successor starts, so the transaction stays open. */
  static void killSinkInTransaction(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    Task sink = injector.getTasks("sink").get(0);
    Node worker = findWorker(run, sink);
    long brokerPid = run.cluster.getKafka().getBrokers().get(0).findPid().orElseThrow();
    try (Admin admin = KafkaClients.createAdmin(run.recorder.getJob())) {
      injector.recordFault(
          "kill " + sink.id() + " in a transaction",
          List.of(worker.getId()),
          List.of(),
          false,
          () -> {
            run.checkFigure(
                RecorderClock.waitUntil(
                    TIMEOUT, () -> pauseInTransaction(admin, brokerPid, worker, sink)),
                sink.id() + " must have an open transaction when it is killed");
            injector.removeStorage(
                () -> {
                  worker.killProcess(false);
                  Interval outage = Interval.measureSleep(10_000);
                  run.checkFigure(
                      hasOpenTransaction(admin, sink), "the transaction must be open 10 s later");
                  run.addHistoryCheck(
                      history -> {
                        long rowCount = outage.findTopicRows(history).count();
                        run.checkFigure(
                            rowCount > 0, rowCount + " rows reached the topic meanwhile");
                      });
                });
            run.cluster.startNodes(List.of(worker));
          });
    }
  }

  /** No task is on the path of these faults, so the checkers allow no delay and no restart. */
  static void loseEachCoordinator(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    for (Node coordinator : run.cluster.getCoordinators()) {
      injector.killNodes(List.of(coordinator), false, () -> Thread.sleep(5000));
      injector.waitForRecovery();
      Thread.sleep(LEASE_EXPIRY_MILLIS);
      injector.pauseNodes(List.of(coordinator), () -> Thread.sleep(5000));
      Thread.sleep(LEASE_EXPIRY_MILLIS);
    }
  }

  static void loseMajority(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    injector.killNodes(
        run.cluster.getCoordinators().subList(0, 2),
        false,
        () -> {
          Thread.sleep(LEASE_EXPIRY_MILLIS);
          Interval outage = Interval.measureSleep(15_000);
          run.addHistoryCheck(
              history -> {
                long rowCount = outage.findRows(history).count();
                run.checkFigure(
                    rowCount == 0, rowCount + " rows were published without a majority");
              });
        });
    long repairMillis = RecorderClock.getMillis();
    injector.waitForRecovery();
    run.findings.addFigure(
        "all tasks ran "
            + (RecorderClock.getMillis() - repairMillis)
            + " ms after the majority was back");
  }

  /** Follows the steps of a rolling restart in docs/operations.md. */
  static void restartEachNode(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    for (Node coordinator : run.cluster.getCoordinators()) {
      run.checkFigure(
          injector.terminateAndRestartNode(coordinator, TIMEOUT).isPresent(),
          coordinator + " must exit on SIGTERM");
      injector.waitForRecovery();
      Thread.sleep(COORDINATOR_REJOIN_MILLIS);
    }
    for (Node worker : run.cluster.getWorkers()) {
      long startMillis = RecorderClock.getMillis();
      int exitCode = injector.terminateAndRestartNode(worker, TIMEOUT).orElse(-1);
      injector.waitForRecovery();
      run.checkFigure(
          exitCode == 0,
          "%s exited with code %d, and was ready %d ms after SIGTERM"
              .formatted(worker, exitCode, RecorderClock.getMillis() - startMillis));
    }
    Set<String> causes = new TreeSet<>();
    RecorderClock.waitUntil(
        TIMEOUT,
        () ->
            run.recorder
                .getJobClient()
                .getStatus()
                .map(status -> causes.addAll(status.path("recoveries").findValuesAsText("cause")))
                .isPresent());
    run.checkFigure(
        causes.equals(Set.of("planned_move")), "the causes of all recoveries are " + causes);
  }

  /** The restart of all nodes shows that the checkpoints are usable after the outage. */
  static void removeStorageForTwoMinutes(LocalRun run) throws Exception {
    run.getInjector().removeStorage(() -> Thread.sleep(120_000));
    Thread.sleep(10_000);
    run.getInjector().killNodes(run.cluster.getNodes(), true, () -> {});
  }

  static Node findWorker(LocalRun run, Task task) {
    return run.cluster.getWorkers().stream()
        .filter(worker -> worker.getId().equals(task.worker()))
        .findAny()
        .orElseThrow();
  }

  /** Leaves {@code worker} paused if it returns true. Otherwise the pause is below a lease. */
  private static boolean pauseInTransaction(Admin admin, long brokerPid, Node worker, Task sink)
      throws Exception {
    // A transaction is open for only a few milliseconds, unless the broker delays its write.
    Signal.STOP.sendToProcess(brokerPid);
    Thread.sleep(200);
    worker.sendSignal(Signal.STOP);
    Signal.CONT.sendToProcess(brokerPid);
    Thread.sleep(200);
    if (hasOpenTransaction(admin, sink)) {
      return true;
    }
    worker.sendSignal(Signal.CONT);
    return false;
  }

  private static boolean hasOpenTransaction(Admin admin, Task sink) throws Exception {
    return admin.listTransactions().all().get().stream()
        .anyMatch(
            transaction ->
                transaction.transactionalId().endsWith(sink.id())
                    && transaction.state() == TransactionState.ONGOING);
  }
}

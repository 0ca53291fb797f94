package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.DecodedRow;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.IdentityJob;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.state.StoreSpecification;
import dev.braid.state.table.Blobs;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that each checker can fail, by giving it a history that breaks its promise. */
class CheckerTest {
  private final SimulationContext context = SimulationContext.createContext(1, null, false);
  private final IdentityJob job = new IdentityJob(1, 1, 1, false, null);
  private final SimulatedKafka kafka =
      new SimulatedKafka(context, 1, (sink, partition, key, value) -> {});
  private final EventProducer producer = new EventProducer(context, kafka, job);
  private final PromiseCheckers checkers =
      new PromiseCheckers(context, producer, job.getPlan().sinks(), () -> 0);
  private final KeyHistory key = producer.getKey(0, "key");
  private final JobTopology topology =
      new JobTopology(
          1,
          "job",
          "job-1",
          job.getPlan(),
          new Parallelism(1, 1, 1),
          HotKeyPolicy.DEFAULT,
          new InputTopic("events-id", List.of(0L, 0L)),
          List.of(new ResultTopic("results-id", List.of(0L), 1)));

  /** Events 0 and 1 are in partition 0, event 2 is in partition 1, and event 3 was aborted. */
  CheckerTest() {
    kafka.addInputPartition(0);
    kafka.addInputPartition(0);
    checkers.startCheckingIsolation(topology);
    producer.produceEvent(0, List.of(key), false);
    producer.produceEvent(0, List.of(key), false);
    producer.produceEvent(1, List.of(key), false);
    producer.produceEvent(1, List.of(key), true);
    producer.endTransaction(1, false);
  }

  @Test
  void correctHistoryPasses() {
    observeRead(0);
    observeResult(0, 2);
    observeRead(0, 1, 2);
    observeResult(0, 1, 2);
    checkers.getNeverWrong().checkPrefixes();
    assertThat(checkers.getExactlyOnce().findOmission(new long[2])).isNull();
  }

  @Test
  void doubledEventDoesNotCancelOutALostOne() {
    assertViolates(ExactlyOnceChecker.class, () -> observeRead(0, 0, 2));
  }

  @Test
  void lostEventOrRejectedRecordIsAnOmission() {
    observeRead(0, 1, 2);
    observeResult(0, 1);
    assertThat(checkers.getExactlyOnce().findOmission(new long[2]))
        .contains("partition 1 offset 0");
    observeResult(0, 1, 2);
    producer.produceInvalidRecord(0, false);
    assertThat(checkers.getExactlyOnce().findOmission(new long[2])).contains("rejected 0");
    assertViolates(
        ExactlyOnceChecker.class, () -> checkers.getExactlyOnce().checkRejectedCount(0, 2));
  }

  @Test
  void readBelowAnEarlierResultIsARetraction() {
    observeResult(0, 1);
    assertViolates(ForwardOnlyChecker.class, () -> observeRead(0));
  }

  @Test
  void higherVersionThatIsNoSupersetIsARetraction() {
    observeRead(2);
    assertViolates(ForwardOnlyChecker.class, () -> observeResult(0, 1));
  }

  @Test
  void resultVersionMustRise() {
    observeResult(0);
    assertViolates(ForwardOnlyChecker.class, () -> observeResult(0));
  }

  @Test
  void onlyEventsOnAFailedPathMayBeLate() {
    checkers.getScope().addTask(TaskId.ofSource(1));
    context.scheduler().runFor(3 * SECOND);
    observeRead(0, 1);
    assertViolates(IsolationChecker.class, () -> observeResult(0, 1));
  }

  @Test
  void offPathEventMayTakeAtMostTwoSeconds() {
    context.scheduler().runFor(2 * SECOND);
    observeResult(0);
    context.scheduler().runFor(MILLISECOND);
    assertViolates(IsolationChecker.class, () -> observeResult(0, 1));
  }

  @Test
  void requestOutsideTheOwnPrefixIsNotLocal() {
    StoreSpecification store = new StoreSpecification("jobs/a/", 1, new RowLayout(1, 0), 1);
    SimulatedThread thread = new SimulatedProcess(context, "worker-0", 1).startThread("loop-0");
    RemoteService.Request request = new RemoteService.Request(thread, "get", "jobs/b/1.checkpoint");
    assertViolates(
        LocalRecoveryChecker.class,
        () -> checkers.getLocalRecovery().checkStoreRequest(store, request));
  }

  @Test
  void abortedEventIsWrong() {
    assertViolates(NeverWrongChecker.class, () -> observeRead(2, 3));
  }

  @Test
  void absenceAfterARowIsWrong() {
    observeRead(0);
    assertViolates(NeverWrongChecker.class, () -> observeRead());
  }

  @Test
  void gapInAPartitionIsWrongForAKeyThatWasNeverSplit() {
    observeRead(1);
    assertViolates(NeverWrongChecker.class, checkers.getNeverWrong()::checkPrefixes);
  }

  @Test
  void completeThroughMustBeTrue() {
    assertViolates(
        NeverWrongChecker.class,
        () -> observeReadCompleteThrough(SimulationContext.START_WALL_MILLIS + 1, 0, 1));
  }

  private void observeRead(int... events) {
    observeReadCompleteThrough(0, events);
  }

  private void observeReadCompleteThrough(long wallMillis, int... events) {
    context.scheduler().runFor(MILLISECOND);
    ReadResult.Status status = events.length == 0 ? ReadResult.Status.ABSENT : ReadResult.Status.OK;
    ReadResult result = new ReadResult(status, new long[0], Blobs.NONE, wallMillis, 0);
    checkers.checkObservation(
        new Observation.Read(key, "worker-0", context.getNanos(), 0, result, createRow(events)));
  }

  private void observeResult(int... events) {
    checkers.checkObservation(new Observation.Result(key, 0, 0, createRow(events)));
  }

  private DecodedRow createRow(int... events) {
    long sum = Arrays.stream(events).mapToLong(event -> 1L << (2 * event)).sum();
    return job.decodeJson(
        ("{\"ids0\":" + sum + ",\"version\":" + events.length + "}").getBytes(UTF_8));
  }

  private static void assertViolates(Class<?> checker, Runnable history) {
    assertThatThrownBy(history::run)
        .isInstanceOf(Violation.class)
        .hasMessageStartingWith(checker.getSimpleName());
  }
}

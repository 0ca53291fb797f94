package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage.TaskReports;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.checker.Observation;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink that an update adds gets every window that had not expired at the reply (R10, R13). */
class AddedSinkScheduleTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long WINDOW_MILLIS =
      SimulationContext.START_WALL_MILLIS - 120 * MINUTE_MILLIS;

  private final ScriptedJob job = createJob(ControlSettings.DEFAULT.leaseNanos());

  @BeforeEach
  void produceWindow() {
    produceEvents(job.key, WINDOW_MILLIS);
    job.simulation.runFor(SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ownerThatWaitsForItsHandoverExpiresNothing(boolean crashesOwner) {
    var stateWrites = sealWindowBeforeHandover();
    assertThat(readWindow().result().status()).isEqualTo(ReadResult.Status.OK);

    if (crashesOwner) {
      job.faults.restartTask(job.owner, 0);
    }
    stateWrites.releaseItems();

    assertWindowExpiresAfterDelivery();
  }

  @Test
  void ownerWhoseRestartWaitsForAPartialTaskExpiresNothing() {
    var backups = job.holdBackupCheckpoints();
    advanceEventTime();
    job.simulation.runFor(15 * SECOND);
    job.faults.restartTask(job.partials.get(0), 20 * SECOND);
    job.simulation.runFor(SECOND);
    job.simulation.runUntil("the update succeeds", job.addSink());

    backups.releaseItems();
    job.simulation.runFor(10 * SECOND);

    assertThat(job.getEpoch(job.owner)).isOne();
    assertThat(readWindow().result().status()).isEqualTo(ReadResult.Status.OK);
    job.simulation.runFor(20 * SECOND);
    assertWindowExpiresAfterDelivery();
  }

  @Test
  void horizonThatIsRecordedAfterTheUpdateWithholdsNoWindow() {
    var reports = holdTaskReports();
    advanceEventTime();
    job.simulation.runFor(15 * SECOND);
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.addSink();
    job.simulation.runFor(SECOND);

    reports.forEach(hold -> hold.releaseItems());
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runFor(5 * SECOND);

    assertThat(readWindow().result().status()).isEqualTo(ReadResult.Status.OK);
    frames.releaseItems();
    assertWindowExpiresAfterDelivery();
  }

  @Test
  void sealedWindowStaysReadableDuringTheFill() {
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    sealWindowBeforeHandover().releaseItems();
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runFor(10 * SECOND);

    assertThat(readWindow().result().status()).isEqualTo(ReadResult.Status.OK);
    frames.releaseItems();
    assertWindowExpiresAfterDelivery();
  }

  @Test
  void sealedWindowStaysReadableAfterACrashDuringTheFill() {
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    sealWindowBeforeHandover().releaseItems();
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runFor(10 * SECOND);
    job.restartTasks(job.owner);
    job.simulation.runFor(10 * SECOND);

    assertThat(readWindow().result().status()).isEqualTo(ReadResult.Status.OK);
    frames.releaseItems();
    assertWindowExpiresAfterDelivery();
  }

  /** The sink is added at each step of the window's expiry. No task crashes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiringWindowStaysReadableDuringTheFill(boolean holdsBackups) {
    List<ReadResult.Status> statuses =
        IntStream.range(0, 24)
            .mapToObj(step -> readExpiringWindowDuringFill(step * SECOND / 2, holdsBackups))
            .toList();

    assertThat(statuses).doesNotContain(ReadResult.Status.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedSinkGetsNewRowsWhileItsOwnerCannotCheckpoint(boolean holdsCheckpoints) {
    ScriptedJob plainJob = new ScriptedJob(options -> options.startsWithoutSink = true);
    plainJob.produceColdEvents(1, 20);
    plainJob.simulation.runFor(5 * SECOND);
    plainJob.addSink();
    plainJob.runUntilEpoch(plainJob.owner, 2);
    if (holdsCheckpoints) {
      plainJob.holdStoreRequests(plainJob.owner, "put", "");
    }
    plainJob.runUntilRunning(plainJob.owner);

    plainJob.produceKeyEvents(1);
    plainJob.simulation.runFor(holdsCheckpoints ? 10 * SECOND : 2 * SECOND);

    assertThat(plainJob.readKey(plainJob.getLoop(plainJob.owner)).row().version()).isOne();
    long resultVersion =
        plainJob.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, plainJob.key);
    if (holdsCheckpoints) {
      expectFailure(
          "An added sink's new rows wait for the object store during its fill",
          "but was: 0L",
          () -> assertThat(resultVersion).isEqualTo(1L));
    } else {
      assertThat(resultVersion).isOne();
    }
  }

  /** With 3 result partitions and 2 owners, each owner feeds every sink task. */
  @ParameterizedTest
  @CsvSource({"false, 100", "true, 100", "false, 15000"})
  void heldSinkTaskDoesNotStopTheFillOfTheOtherTasks(
      boolean crashesOwner, int commitIntervalMillis) {
    int keyCount = 1500;
    ScriptedJob plainJob =
        new ScriptedJob(
            options -> {
              options.startsWithoutSink = true;
              options.sinkTaskCount = 3;
              options.resultPartitionCount = 3;
              options.spillRowCount = 64;
              options.sinkEditor =
                  sink ->
                      new SinkPlan(
                          sink.name(),
                          sink.view(),
                          sink.bootstrapServers(),
                          sink.topic(),
                          commitIntervalMillis);
            });
    plainJob.produceEvents(keyCount, 1);
    plainJob.simulation.runFor(5 * SECOND);
    plainJob.simulation.runUntil("the update succeeds", plainJob.addSink());
    plainJob.runUntilEpoch(plainJob.sink, 1);
    plainJob.faults.restartTask(plainJob.sink, 40 * SECOND);
    if (crashesOwner) {
      plainJob.simulation.runFor(3 * SECOND);
      plainJob.restartTasks(plainJob.owner);
    }

    plainJob.produceEvents(keyCount, 1);
    plainJob.simulation.runFor(20 * SECOND);

    assertThat(plainJob.getState(plainJob.sink)).isEqualTo(TaskState.HELD);
    KeyRouter router = new KeyRouter(plainJob.simulation.getTopology());
    var exactlyOnce = plainJob.simulation.getCheckers().getExactlyOnce();
    assertThat(
            IntStream.range(0, keyCount)
                .mapToObj(index -> plainJob.simulation.getProducer().getEventKey(0, "k" + index))
                .filter(key -> !router.getSinkTask(0, key.encodeKey()).equals(plainJob.sink))
                .map(key -> exactlyOnce.getLastResultVersion(0, key)))
        .containsOnly(2L);
    plainJob.assertConverges();
  }

  @Test
  void sealedWindowTakesNoLateEventOfASplitKey() {
    var stateWrites = sealWindowBeforeHandover();
    long sealedVersion = readWindow().row().version();

    produceEvents(job.key, WINDOW_MILLIS);
    job.simulation.runFor(2 * SECOND);

    assertThat(readWindow().row().version()).isPositive().isEqualTo(sealedVersion);
    stateWrites.releaseItems();
    assertWindowExpiresAfterDelivery();
  }

  @Test
  void updateWaitsUntilTheOwnersHaveReportedTheSink() {
    var reports = holdTaskReports();
    BooleanSupplier isUpdated = job.addSink();
    job.simulation.runFor(3 * SECOND);
    assertThat(job.simulation.getTopology().results()).hasSize(1);
    assertThat(isUpdated.getAsBoolean()).isFalse();

    reports.forEach(hold -> hold.releaseItems());
    job.simulation.runUntil("the update succeeds", isUpdated);
    assertWindowExpiresAfterDelivery();
  }

  @Test
  void storedUpdateSucceedsAlthoughACancellationPrecedesItsReply() {
    var reports = holdTaskReports();
    BooleanSupplier isUpdated = job.addSink();
    job.simulation.runFor(SECOND);
    String name = job.simulation.getTopology().name();

    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .cancelJob(
                        name, CancelMode.CHECKPOINT, Callback.of(result -> {}, failure -> {})));
    job.simulation.runFor(SECOND);
    assertThat(isUpdated.getAsBoolean()).isFalse();
    reports.forEach(hold -> hold.releaseItems());

    job.simulation.runUntil("the update succeeds", isUpdated);
  }

  @Test
  void updateWaitsUntilARevokedOwnerHasLostItsLease() {
    job.revokeSilently(job.getMachine(job.owner), 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);
    BooleanSupplier isUpdated = job.addSink();
    job.simulation.runUntil("the update succeeds", isUpdated);
    job.simulation.runFor(100 * MILLISECOND);

    assertThat(job.getState(job.owner))
        .as("state of the successor")
        .isNotEqualTo(TaskState.RESTORING);
    assertWindowExpiresAfterDelivery();
  }

  @Test
  void updateWaitsForTheFenceAlthoughTheSuccessorIsHeld() {
    ScriptedJob longLeaseJob = createJob(10 * SECOND);
    longLeaseJob.revokeSilently(longLeaseJob.getMachine(longLeaseJob.owner), 30 * SECOND);
    longLeaseJob.runUntilEpoch(longLeaseJob.owner, 2);
    longLeaseJob.faults.restartTask(longLeaseJob.owner, 5 * SECOND);

    BooleanSupplier isUpdated = longLeaseJob.addSink();
    longLeaseJob.simulation.runFor(3 * SECOND);

    assertThat(longLeaseJob.getState(longLeaseJob.owner)).isEqualTo(TaskState.HELD);
    assertThat(isUpdated.getAsBoolean()).as("updated before the fence").isFalse();
    longLeaseJob.simulation.runUntil("the update succeeds", isUpdated);
    longLeaseJob.assertConverges();
  }

  @Test
  void heldOwnerDoesNotDelayTheHandoverOfAnother() {
    TaskId heldOwner = new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index());
    job.faults.restartTask(heldOwner, 45 * SECOND);
    job.simulation.runFor(SECOND);

    BooleanSupplier isUpdated = job.addSink();
    job.simulation.runFor(3 * SECOND);

    assertThat(isUpdated.getAsBoolean()).isTrue();
    assertThat(job.getEpoch(job.owner)).isEqualTo(2);
    assertThat(job.getState(heldOwner)).isEqualTo(TaskState.HELD);
    assertWindowExpiresAfterDelivery();
  }

  private static ScriptedJob createJob(long leaseNanos) {
    return new ScriptedJob(
        options -> {
          options.leaseNanos = leaseNanos;
          options.startsWithoutSink = true;
          options.window = new WindowShape(MINUTE_MILLIS, 1, MINUTE_MILLIS);
          options.windowStartMillis = WINDOW_MILLIS;
        });
  }

  private static ReadResult.Status readExpiringWindowDuringFill(
      long updateDelayNanos, boolean holdsBackups) {
    AddedSinkScheduleTest test = new AddedSinkScheduleTest();
    ScriptedJob job = test.job;
    job.simulation.getCheckers().recordLateSink(0);
    test.produceWindow();
    // A slow backup prolongs the step between the window's last row and its expiry.
    if (holdsBackups) {
      job.holdBackupCheckpoints();
    }
    test.advanceEventTime();
    job.simulation.runFor(updateDelayNanos);
    job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.addSink();
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.getState(job.owner).isPublishing()).isTrue();
    return test.readWindow().result().status();
  }

  /** Returns the hold on the coordinators' writes, which keeps the handover from starting. */
  private Interceptor<RemoteService.Request>.Hold sealWindowBeforeHandover() {
    var reports = holdTaskReports();
    BooleanSupplier isUpdated = job.addSink();
    job.simulation.runFor(SECOND);
    var stateWrites =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(request -> request.operation().equals("compareAndSwap"));
    reports.forEach(hold -> hold.releaseItems());
    job.simulation.runUntil("the update succeeds", isUpdated);
    advanceEventTime();
    job.simulation.runFor(15 * SECOND);
    assertThat(job.getEpoch(job.owner)).isOne();
    assertThat(readWindow().result().completeThroughMillis())
        .as("complete_through of a sealed window")
        .isEqualTo(WINDOW_MILLIS + 2 * MINUTE_MILLIS);
    return stateWrites;
  }

  private List<Interceptor<SimulatedNetwork.Message>.Hold> holdTaskReports() {
    return IntStream.range(0, job.simulation.getCluster().listCoordinators().size())
        .mapToObj(index -> job.holdControlMessages(TaskReports.class, "coordinator-" + index))
        .toList();
  }

  /** The checkers fail if the window expires without its last row in the topic. */
  private void assertWindowExpiresAfterDelivery() {
    advanceEventTime();
    job.simulation.runFor(20 * SECOND);
    assertThat(readWindow().isExpired()).isTrue();
    job.assertConverges();
  }

  private void advanceEventTime() {
    produceEvents(
        job.simulation.getProducer().getEventKey(0, "later"), WINDOW_MILLIS + 60 * MINUTE_MILLIS);
  }

  private void produceEvents(KeyHistory key, long timeMillis) {
    for (int index = 0; index < 6 * ScriptedJob.BLOCK_SIZE; index++) {
      job.simulation.getProducer().produceEvent(index % 2, List.of(key), false, timeMillis);
    }
  }

  private Observation.Read readWindow() {
    return job.readKey(
        job.getLoop(job.owner), job.simulation.getProducer().getWindowKey(job.key, WINDOW_MILLIS));
  }
}

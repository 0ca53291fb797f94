package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that were hot once: their rows leave memory, and no snapshot repeats them needlessly. */
class ColdSlotScheduleTest {
  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;
  private static final int STORE_BUDGET_BYTES = 128 << 10;

  private ScriptedJob job;
  private int hotKeyCount;

  @Test
  void memoryStaysWithinTheBudgetAfterManyKeysWereHot() {
    job = new ScriptedJob(ColdSlotScheduleTest::limitMemory);
    for (int round = 0; round < 30; round++) {
      produceHotKeys(40);
      job.simulation.runFor(2 * SECOND);
    }
    job.assertConverges();
    assertMemoryIsWithinBudget();

    job.faults.crashCluster();
    job.assertConverges();

    assertMemoryIsWithinBudget();
    assertThat(job.getMetric(job.owner, TaskMetric.SPLIT_ROWS)).isGreaterThan(500);
  }

  @Test
  void snapshotOmitsTheRowsThatTheOwnersCheckpointCovers() {
    job = new ScriptedJob();
    produceHotKeys(50);
    job.simulation.runFor(5 * SECOND);
    var framesWithColdKeys =
        job.simulation.getNetwork().getInterceptor().holdItems(this::hasPartialRows);

    job.restartTasks(job.owner, job.partials.get(0));

    job.assertConverges();
    assertThat(framesWithColdKeys.getHeldCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1000})
  void restartedPartialTaskResendsWhatOnlyItsOwnCheckpointCovers(int maxLoggedKeyCount) {
    job = new ScriptedJob(options -> options.spillRowCount = maxLoggedKeyCount);
    produceHotKeys(10);
    job.simulation.runFor(5 * SECOND);
    var ownerPuts = job.holdStoreRequests(job.owner, "put", "");
    job.produceKeyEvents(3 * BLOCK_SIZE);
    produceHotKeys(20);
    job.simulation.runFor(4 * SECOND);
    job.readUntilKeyIsCurrent();

    job.restartTasks(job.owner, job.partials.get(0), job.partials.get(1));
    ownerPuts.dropItems();

    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @Test
  void snapshotHasTheChangesOfALaterEpochThanTheOwnersCheckpointCovers() {
    job = new ScriptedJob();
    var partialPuts =
        job.partials.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    // A replay combines these events, and so makes fewer changes.
    for (int index = 0; index < 200; index++) {
      job.produceKeyEvents(1);
      job.simulation.runFor(50 * MILLISECOND);
    }
    var ownerPuts = job.holdStoreRequests(job.owner, "put", "");
    job.partials.forEach(job::restartTasks);
    partialPuts.forEach(held -> held.dropItems());
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(4 * SECOND);
    assertThat(job.partials).map(job::getEpoch).containsOnly(2);

    job.restartTasks(job.owner);
    ownerPuts.dropItems();

    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @Test
  void rowsBeyondAFullQueueAreSentLater() {
    job = new ScriptedJob(options -> options.spillRowCount = 2);
    var confirmations = job.holdPackets(MessageType.ROW_STATUS, List.of(job.owner));
    produceHotKeys(40);
    job.simulation.runFor(2 * SECOND);

    confirmations.releaseItems();

    job.assertConverges();
  }

  @Test
  void completeThroughPassesNoRowBeyondAFullQueue() {
    job = new ScriptedJob(options -> options.spillRowCount = 2);
    produceHotKeys(1);
    job.simulation.runFor(200 * MILLISECOND);
    var confirmations = job.holdPackets(MessageType.ROW_STATUS, List.of(job.owner));
    produceHotKeys(40);
    job.simulation.runFor(2 * SECOND);

    // Each round lets the partial tasks send one frame. The checkers assert each read.
    for (int round = 0; round < 10; round++) {
      confirmations.releaseItems();
      confirmations = job.holdPackets(MessageType.ROW_STATUS, List.of(job.owner));
      job.simulation.runFor(300 * MILLISECOND);
      assertThat(job.simulation.getClient().readAllKeys()).isNotEmpty();
    }

    confirmations.releaseItems();
    job.assertConverges();
  }

  @Test
  void ownerWaitsForASnapshotRowWhoseSlotIsNotLoaded() {
    job = new ScriptedJob();
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    // A restore loads the rows in the newest checkpoint object, so the slot must precede that.
    job.produceColdEvents(1, 1);
    job.simulation.runFor(5 * SECOND);
    var ownerPuts = job.holdStoreRequests(job.owner, "put", "");
    job.produceKeyEvents(2 * BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(SECOND);
    var downloads = job.holdStoreRequests(job.owner, "getRange", "");
    job.getLoop(job.owner).getWorker().getDisk().eraseFiles();

    job.restartTasks(job.owner);
    ownerPuts.dropItems();
    job.simulation.runFor(2 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.LAGGING);
    assertThat(job.readKey(job.getLoop(job.owner)).result().status())
        .isEqualTo(ReadResult.Status.UNAVAILABLE);
    assertThat(job.getMetric(job.owner, TaskMetric.COMPLETE_THROUGH_MILLIS))
        .as("complete_through, which is negative while unknown")
        .isNegative();
    downloads.releaseItems();
    job.assertConverges();
  }

  private static void limitMemory(ScriptedJob.Options options) {
    options.store = new StoreSettings(STORE_BUDGET_BYTES, 2048, 128, 100 * MILLISECOND);
  }

  /** Each key fills two blocks, and is split in the second. */
  private void produceHotKeys(int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      KeyHistory key = job.simulation.getProducer().getEventKey(0, "hot-" + hotKeyCount++);
      for (int eventCount = 0; eventCount < 2 * BLOCK_SIZE; eventCount++) {
        job.simulation.getProducer().produceEvent(0, List.of(key), false);
      }
    }
  }

  private boolean hasPartialRows(SimulatedNetwork.Message packet) {
    List<TaskId> senders = new ArrayList<>();
    if (packet.traffic() == SimulatedNetwork.Traffic.DATA) {
      PacketFormat.readMessages(
          packet.content(),
          message -> {
            if (message.header().type() == MessageType.ROW_FRAME
                && RowFrame.readFrom(message.payload()).rows().hasRemaining()) {
              senders.add(message.header().sender());
            }
          });
    }
    return senders.stream().anyMatch(job.partials::contains);
  }

  /** Rows that were loaded for the checkers' reads are safe from eviction for a second. */
  private void assertMemoryIsWithinBudget() {
    job.simulation.runFor(3 * SECOND);
    assertThat(job.simulation.getCluster().listWorkers())
        .map(worker -> worker.getStoreResources().getUsedMemoryBytes())
        .allMatch(usedBytes -> usedBytes <= STORE_BUDGET_BYTES);
  }
}

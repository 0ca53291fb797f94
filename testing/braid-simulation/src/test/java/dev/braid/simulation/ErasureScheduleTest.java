package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.fault.ResultPartitionFaults;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R18. The checkers require one tombstone, and that no erased key returns. */
class ErasureScheduleTest {
  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;
  private static final long BACKUP_INTERVAL_NANOS = 20 * SECOND;
  private static final String ERASED_TEXT = "text-of-an-erased-seller";
  private static final String SELLERS =
      """
      CREATE MATERIALIZED VIEW sellers WITH (delete_when = 'cents = 0') AS
      SELECT seller, SUM(cents) AS revenue, MAX(item) AS last_item FROM events GROUP BY seller;
      """;

  private ScriptedJob job;

  @Test
  void hotKeyGetsOneTombstoneThroughRestartsOfEachTask() {
    startJob(false);
    eraseKey(1);
    for (var task : List.of(job.sink, job.owner, job.partials.get(0), ScriptedJob.SOURCE)) {
      job.runWithLoad(2 * SECOND);
      job.restartTasks(task);
    }
    job.runWithLoad(2 * SECOND);

    assertErased();
    assertThat(job.countPath("tombstone")).isOne();
  }

  @Test
  void eventBetweenTheCommitAndItsConfirmationCausesNoSecondTombstone() {
    startJob(false);
    var commits = job.holdKafkaRequests(job.sink, "commit");
    eraseKey(1);
    job.runUntilHeld(commits);
    job.produceColdEvents(1, 2 * BLOCK_SIZE);
    job.simulation.getProducer().produceEvent(1, List.of(job.key), false);
    job.simulation.runFor(100 * MILLISECOND);
    commits.releaseItems();
    job.simulation.runUntil("the tombstone is committed", () -> job.countPath("tombstone") > 0);
    job.restartTasks(job.sink);

    assertErased();
  }

  @Test
  void ownerTakesTheErasureFromAPartialTaskThatGotItFirst() {
    startJob(false);
    var frames =
        job.simulation
            .getNetwork()
            .getInterceptor()
            .holdItems(
                packet ->
                    packet.isTo(job.getMachine(job.owner))
                        && ScriptedJob.containsMessage(
                            packet, header -> header.type() == MessageType.DELTA_FRAME));
    eraseKey(1);
    job.simulation.runFor(300 * MILLISECOND);

    assertThat(job.readKey(job.getLoop(job.owner)).result()).isEqualTo(ReadResult.ERASED);
    job.restartTasks(job.owner);
    frames.releaseItems();
    assertErased();
  }

  @Test
  void tombstoneThatKafkaHasLostIsWrittenAgain() {
    startJob(false);
    eraseKey(1);
    assertErased();
    job.simulation.runFor(2 * SECOND);

    ResultPartitionFaults.truncatePartition(job.simulation, job.sink, 0, 2);

    assertErased();
  }

  @Test
  void addedSinkGetsATombstoneForAKeyThatWasErasedBefore() {
    startJob(true);
    eraseKey(0);
    job.runWithLoad(SECOND);

    job.simulation.runUntil("the sink is added", job.addSink());

    assertErased();
  }

  @Test
  void keyStaysErasedInAJobFromThisStateAfterKafkaHasDeletedTheErasure() {
    startJob(false);
    eraseKey(0);
    assertErased();
    job.runUntilInputIsDeleted();

    job = JobSuccession.startExactly(job);
    job.produceKeyEvents(3 * BLOCK_SIZE);

    assertErased();
  }

  @ParameterizedTest
  @ValueSource(strings = {"idle", "loaded", "restarting"})
  void valuesLeaveTheCheckpointsAndBackupsOfOwnersAndPartialTasks(String condition) {
    SalesJob sales =
        new SalesJob(
            SELLERS,
            options -> {
              options.aggregateCount = 2;
              options.backupIntervalNanos = BACKUP_INTERVAL_NANOS;
            });
    job = sales.script;
    for (int index = 0; index < 10 * BLOCK_SIZE; index++) {
      sales.appendSale("hot", ERASED_TEXT, 1);
    }
    // These make the oldest run so large that no ordinary compaction reaches it.
    for (int index = 0; index < 2_000; index++) {
      sales.appendSale("s" + index, index == 7 ? ERASED_TEXT : "item", 1);
    }
    job.simulation.runFor(2 * BACKUP_INTERVAL_NANOS);
    assertThat(listObjectsWithErasedText())
        .anyMatch(name -> name.matches("jobs/.*partial.*"))
        .anyMatch(name -> name.matches("backups/.*aggregate.*"));

    sales.appendSale("hot", "item", 0);
    sales.appendSale("s7", "item", 0);
    for (int second = 0; second < 3 * BACKUP_INTERVAL_NANOS / SECOND; second++) {
      if (!condition.equals("idle")) {
        sales.appendSale("hot", ERASED_TEXT, 1);
        sales.appendSale("s" + (8 + second), "item", 1);
      }
      if (condition.equals("restarting") && second % 13 == 3) {
        job.restartTasks(sales.findOwner("s7"));
      }
      job.simulation.runFor(SECOND);
    }

    assertThat(listObjectsWithErasedText()).isEmpty();
  }

  @Test
  void periodicMergeDeletesTheCacheEntriesOfAnEarlierProcess() throws IOException {
    job =
        new SalesJob(SELLERS, options -> options.backupIntervalNanos = BACKUP_INTERVAL_NANOS)
            .script;
    String name = job.simulation.getTopology().getStoragePrefix(job.owner) + "earlier.run";
    for (var worker : job.simulation.getCluster().listWorkers()) {
      worker.getDisk().write(name, ERASED_TEXT.getBytes(ISO_8859_1));
    }

    job.simulation.runFor(2 * BACKUP_INTERVAL_NANOS);

    assertThat(job.simulation.getCluster().listWorkers())
        .as("workers that have deleted the entry, as the owner's must")
        .satisfiesOnlyOnce(worker -> assertThat(worker.getDisk().read(name, 0, 1)).isNull());
  }

  private void startJob(boolean startsWithoutSink) {
    job =
        new ScriptedJob(
            options -> {
              options.beforeSubmission = Simulation::permitErasures;
              options.startsWithoutSink = startsWithoutSink;
            });
    job.produceKeyEvents(4 * BLOCK_SIZE + 1);
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.SPLIT_ROWS)).isPositive();
  }

  private void eraseKey(int partition) {
    job.simulation.getProducer().produceErasure(partition, List.of(job.key), false);
  }

  private void assertErased() {
    job.assertConverges();
    assertThat(job.readKey(job.getLoop(job.owner)).result()).isEqualTo(ReadResult.ERASED);
  }

  private List<String> listObjectsWithErasedText() {
    SimulatedBucket bucket = job.simulation.getBucket();
    return bucket.listObjects("").stream()
        .map(ObjectSummary::name)
        .filter(
            name ->
                new String(bucket.findObject(name).orElseThrow().content(), ISO_8859_1)
                    .contains(ERASED_TEXT))
        .toList();
  }
}

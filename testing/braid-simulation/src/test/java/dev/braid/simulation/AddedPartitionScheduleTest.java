package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage.StateUpdate;
import dev.braid.core.job.TaskId;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.workload.KeyHistory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition is added between an owner's revocation and its fence (R6, R7). */
class AddedPartitionScheduleTest {
  private static final int ADDED_PARTITION = 2;

  private final ScriptedJob job = new ScriptedJob(options -> options.leaseNanos = 5 * SECOND);

  /**
   * A fence notice starts the successor before it knows the partition, so it has no marker for the
   * split events that a partial task has from there.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedOwnerPublishesNoEventOfAPartitionThatItsSuccessorMayNotKnow(boolean subscribesLate) {
    var revokedLoop = job.getLoop(job.owner);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    var statuses =
        job.holdPackets(MessageType.ROW_STATUS, subscribesLate ? List.of(job.owner) : List.of());
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.simulation.runFor(100 * MILLISECOND);
    job.revokeSilently(job.getMachine(job.owner), 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);
    var updates =
        Stream.of(job.owner, TaskId.ofSource(0), TaskId.ofSource(1))
            .map(task -> job.holdControlMessages(StateUpdate.class, job.getMachine(task)))
            .toList();

    job.simulation.getKafka().addInputPartition(0);
    job.runUntilRunning(TaskId.ofSource(ADDED_PARTITION));
    var splitKey = createKeyOfOwner();
    for (int index = 0; index < 3 * BLOCK_SIZE; index++) {
      job.simulation.getProducer().produceEvent(ADDED_PARTITION, List.of(splitKey), false);
    }
    job.simulation.runFor(100 * MILLISECOND);
    statuses.releaseItems();
    job.simulation.runFor(100 * MILLISECOND);
    long revokedVersion = job.readKey(revokedLoop, splitKey).row().version();
    var frames = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.runUntilRunning(job.owner);

    var read = job.readKey(job.getLoop(job.owner), splitKey);
    assertThat(read.result().status()).isEqualTo(ReadResult.Status.ABSENT);
    assertThat(revokedVersion).isZero();
    puts.dropItems();
    frames.releaseItems();
    updates.forEach(hold -> hold.releaseItems());
    job.assertConverges();
  }

  private KeyHistory createKeyOfOwner() {
    KeyRouter router = new KeyRouter(job.simulation.getTopology());
    return Stream.iterate(0, index -> index + 1)
        .map(index -> job.simulation.getProducer().getEventKey(0, "other-" + index))
        .filter(key -> router.getOwner(0, key.encodeKey()).equals(job.owner))
        .findFirst()
        .orElseThrow();
  }
}

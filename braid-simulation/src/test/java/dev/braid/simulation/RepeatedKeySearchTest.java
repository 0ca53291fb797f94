package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner's restart repeats the search for removed keys after the gap has closed. */
class RepeatedKeySearchTest {
  private final ScriptedJob job =
      new ScriptedJob(options -> options.checkpointIntervalNanos = 10 * SECOND);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneInALaterRangeDoesNotFailTheSink(boolean restartsSink) {
    job.produceKeyEvents(1);
    job.simulation.runFor(25 * SECOND);
    // Each result partition needs more than the 1,024 offsets of the search's first range.
    job.produceEvents(3000, 1);
    job.simulation.runFor(25 * SECOND);
    job.getInputLog().deleteRecordsBefore(1);
    Damage.loseState(job.simulation, job.owner, /* deletesObjects= */ false);
    // The gap closes only after the owner's checkpoints, and those must precede the first search.
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.simulation.runFor(30 * SECOND);
    var checkpoints = job.holdStoreRequests(job.owner, "put", "");
    frames.releaseItems();
    job.simulation.runUntil("the key has a tombstone", () -> getLastResultVersion() == 0);
    job.simulation.runFor(3 * SECOND);
    var gaps = job.simulation.getTopology().repairs().gaps();

    var queries = job.holdPackets(MessageType.READ_QUERY, List.of(job.sink));
    if (restartsSink) {
      job.restartTasks(job.owner, job.sink);
    } else {
      job.restartTasks(job.owner);
    }
    job.runUntilHeld(queries);
    int sinkEpoch = job.getEpoch(job.sink);
    queries.releaseItems();
    checkpoints.releaseItems();
    job.simulation.runFor(20 * SECOND);

    assertThat(job.simulation.getTopology().repairs().gaps()).isEqualTo(gaps);
    assertThat(job.getEpoch(job.sink)).isEqualTo(sinkEpoch);
    job.produceKeyEvents(1);
    job.assertConverges();
    assertThat(getLastResultVersion()).isOne();
  }

  private long getLastResultVersion() {
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, job.key);
  }
}

package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A row reaches the result topic once, although its owner or sink fails on the way (R10). */
class SinkScheduleTest {
  @Test
  void lastRowOfAKeySurvivesAnAbortedTransaction() {
    ScriptedJob job = createIdleJob(2);
    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commit);
    job.simulation.runFor(100 * MILLISECOND);

    job.restartTasks(job.sink);
    commit.dropItems();

    job.assertConverges();
  }

  @Test
  void lateTransactionOfAPredecessorIsFenced() {
    ScriptedJob job = createIdleJob(2);
    var lateRecords = job.holdKafkaRequests(job.sink, "produce");
    job.produceKeyEvents(1);
    job.runUntilHeld(lateRecords);
    lateRecords.stopMatching();
    job.restartTasks(job.sink);
    job.produceKeyEvents(1);
    job.simulation.runFor(SECOND);

    lateRecords.releaseItems();
    job.simulation.runFor(SECOND);

    job.assertConverges();
  }

  @Test
  void writtenButUnconfirmedRowKeepsItsScanOffsetInACheckpoint() {
    ScriptedJob job = createIdleJob(2);
    var confirmation = job.holdPackets(MessageType.ROW_STATUS, List.of(job.sink));
    job.produceKeyEvents(1);
    job.simulation.runFor(500 * MILLISECOND);
    var scan = job.holdKafkaRequests(job.sink, "scan");
    job.restartTasks(job.sink);
    confirmation.dropItems();
    job.runUntilHeld(scan);
    job.produceColdEvents(0, 1);
    job.runUntilCheckpoint(job.owner);
    job.runUntilCheckpoint(job.owner);

    job.restartTasks(job.owner);
    scan.releaseItems();
    job.simulation.runFor(3 * SECOND);

    job.assertConverges();
  }

  @Test
  void pendingFrameIsDiscardedWhenItsOwnerRestarts() {
    ScriptedJob job = createIdleJob(1);
    TaskId otherOwner = new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index());
    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commit);
    job.produceColdEvents(0, 20);
    job.simulation.runFor(100 * MILLISECOND);

    job.restartTasks(otherOwner);
    job.runUntilRunning(otherOwner);
    job.simulation.runFor(300 * MILLISECOND);
    commit.releaseItems();
    job.simulation.runFor(SECOND);

    job.assertConverges();
  }

  /** Returns a job whose sinks have confirmed their first, empty snapshots. */
  private static ScriptedJob createIdleJob(int sinkTaskCount) {
    ScriptedJob job = new ScriptedJob(options -> options.sinkTaskCount = sinkTaskCount);
    job.simulation.runFor(SECOND);
    return job;
  }
}

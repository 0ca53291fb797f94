package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.fault.CheckpointFaults;
import dev.braid.state.CheckpointId;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restore needs no record below its backup's cursor, although the source discards hot sets (R15).
 * Kafka deletes up to that cursor, regardless of the retention margin.
 */
class BackupHotSetTest {
  private final ScriptedJob job = new ScriptedJob(options -> options.maxHotSetCount = 6);
  private final BackupOperator backups = new BackupOperator(job.simulation);

  @ParameterizedTest
  @CsvSource({"AGGREGATE, 0", "AGGREGATE, 3", "PARTIAL, 0", "PARTIAL, 3"})
  void sourceKeepsTheHotSetsAtTheCursorOfABackup(TaskKind kind, int offsetInBlock) {
    long backupOffset = backUpAfterChanges(offsetInBlock);
    var sourceBackup = backups.findBackup(SOURCE);
    exceedHotSetLimit();

    assertNoHotSetWasDerived(sourceBackup);
    job.getInputLog().deleteRecordsBefore(backupOffset);
    job.restartTasks(SOURCE);

    assertExactRestore(kind == TaskKind.PARTIAL ? job.partials.get(0) : job.owner);
  }

  @Test
  void sourceKeepsTheHotSetsOfABackupThatIsBeingCopied() {
    backUpAfterChanges(0);
    alternateHotSets(5);
    job.produceKeyEvents(BLOCK_SIZE + 3);
    job.simulation.runFor(5 * SECOND);
    long backupOffset = job.getInputLog().getEndOffset();
    var copies = job.holdBackupCheckpoints();
    job.getLoop(job.owner).callHost(host -> host.pollBackups(job.simulation.getTopology().id(), 1));
    job.runUntilHeld(copies);
    exceedHotSetLimit();

    job.getInputLog().deleteRecordsBefore(backupOffset);
    copies.releaseItems();
    job.simulation.runFor(5 * SECOND);

    assertExactRestore(job.owner);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedSourceKeepsTheHotSetsOfASilentReceiver(boolean restoresBackup) {
    long backupOffset = backUpAfterChanges(3);
    exceedHotSetLimit();
    var statuses =
        job.holdPackets(MessageType.DELTA_STATUS, job.simulation.getTopology().listTasks());
    if (restoresBackup) {
      CheckpointFaults.destroyCheckpoints(job.simulation, SOURCE, /* deletesObjects= */ true);
    }
    job.restartTasks(SOURCE);
    alternateHotSets(20);

    job.getInputLog().deleteRecordsBefore(backupOffset);
    statuses.dropItems();

    assertExactRestore(job.owner);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void rebuiltSourceDerivesAndBacksUpTheHotSetsThatItHasDiscarded(int offsetInBlock) {
    long backupOffset = backUpAfterChanges(offsetInBlock);
    exceedHotSetLimit();
    var statuses =
        job.holdPackets(MessageType.DELTA_STATUS, job.simulation.getTopology().listTasks());
    job.simulation.getBucket().deleteObject(backups.getManifestName(SOURCE));
    CheckpointFaults.destroyCheckpoints(job.simulation, SOURCE, /* deletesObjects= */ true);
    job.restartTasks(SOURCE);
    job.simulation.runFor(5 * SECOND);
    statuses.releaseItems();
    job.simulation.runFor(5 * SECOND);

    job.getInputLog().deleteRecordsBefore(backupOffset);

    assertExactRestore(SOURCE, job.owner);
  }

  /** Returns the cursor of all backups. The key is hot in its block and in the next one. */
  private long backUpAfterChanges(int offsetInBlock) {
    alternateHotSets(5);
    job.produceKeyEvents(BLOCK_SIZE + offsetInBlock);
    job.simulation.runFor(5 * SECOND);
    backups.backUpJob();
    return job.getInputLog().getEndOffset();
  }

  /** A source that derives a hot set again replaces {@code expectedBackup}. */
  private void assertNoHotSetWasDerived(Optional<CheckpointId> expectedBackup) {
    assertThat(backups.findBackup(SOURCE)).isEqualTo(expectedBackup);
  }

  private void assertExactRestore(TaskId... tasks) {
    for (TaskId task : tasks) {
      CheckpointFaults.destroyCheckpoints(job.simulation, task, /* deletesObjects= */ true);
    }
    job.restartTasks(tasks);
    job.simulation.runFor(20 * SECOND);
    job.readUntilKeyIsCurrent();
    job.assertConverges();
    assertThat(job.simulation.getTopology().repairs()).isEqualTo(Repairs.NONE);
  }

  /** The trim offset passes the earlier blocks, and more changes then follow. */
  private void exceedHotSetLimit() {
    for (int burst = 0; burst < 4; burst++) {
      alternateHotSets(5);
    }
  }

  private void alternateHotSets(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      job.produceKeyEvents(2 * BLOCK_SIZE);
      // At any alignment, one block has no event of the key.
      job.produceColdEvents(0, 2 * BLOCK_SIZE);
      job.produceColdEvents(1, BLOCK_SIZE);
    }
    job.simulation.runFor(5 * SECOND);
  }
}

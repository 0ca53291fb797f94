package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.placement.TopicClaim;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An earlier release has taken a result topic back from a copy that had lowered a row (R10). */
class TakeoverAtUpgradeTest {
  private ScriptedJob job;

  /** Release 0.3.0 has language version 0 and no claims, and 0.4.1 has language version 4. */
  @ParameterizedTest
  @CsvSource({"0, 0", "4, 2"})
  void upgradeRestoresTheRowThatAnEarlierTakeoverHasKept(int languageVersion, int claimGeneration) {
    startJobWithLoweredRow(languageVersion, claimGeneration);

    upgradeCluster();

    assertThat(getLastResultVersion()).isEqualTo(3);
    job.assertConverges();
  }

  @Test
  void crashDuringTheComparisonRepeatsIt() {
    startJobWithLoweredRow(4, 2);
    var scans =
        job.simulation
            .getKafka()
            .getService()
            .getInterceptor()
            .holdItems(request -> request.operation().equals("scan"));
    upgradeCluster();
    assertThat(getLastResultVersion()).isOne();

    job.faults.crashCluster();
    scans.dropItems();

    job.assertConverges();
    assertThat(getLastResultVersion()).isEqualTo(3);
  }

  /** No takeover can have lowered this row. It only shows whether the rows were compared. */
  @ParameterizedTest
  @CsvSource({"4, 0", "5, 2"})
  void otherJobsCompareNoRows(int languageVersion, int claimGeneration) {
    startJobWithLoweredRow(languageVersion, claimGeneration);

    upgradeCluster();

    assertThat(job.getState(job.owner).isPublishing()).isTrue();
    assertThat(getLastResultVersion()).isOne();
  }

  @Test
  void comparisonRepeatsNoRowOfAnAddedSinksFill() {
    job =
        new ScriptedJob(
            options -> {
              options.firstViewEditor = view -> view.withLanguageVersion(0);
              options.startsWithoutSink = true;
              options.maxFrameBytes = 64;
            });
    job.produceColdEvents(0, 200);
    job.simulation.runFor(5 * SECOND);

    job.addSink();
    job.runWithLoad(2 * SECOND);
    upgradeCluster();

    assertThat(job.simulation.getTopology().results()).hasSize(1);
    job.assertConverges();
  }

  private void startJobWithLoweredRow(int languageVersion, int claimGeneration) {
    job =
        new ScriptedJob(
            options -> options.firstViewEditor = view -> view.withLanguageVersion(languageVersion));
    for (int eventCount = 0; eventCount < 3; eventCount++) {
      job.produceKeyEvents(1);
      job.simulation.runFor(3 * SECOND);
    }
    job.simulation.getKafka().getResultLogs(job.simulation.getTopology(), job.sink).lowerLastRow();
    job.simulation.getCheckers().getExactlyOnce().forgetResults();
    job.simulation.getCheckers().getForwardOnly().forgetResults();
    job.simulation.getKafka().replayResults();
    storeClaim(new TopicClaim(claimGeneration, TopicClaim.State.HELD));

    // Later rows move the owner's checkpointed position in the topic past the lowered row.
    job.restartTasks(job.sink);
    job.produceColdEvents(0, 40);
    job.simulation.runFor(5 * SECOND);
    assertThat(getLastResultVersion()).isOne();
  }

  private void storeClaim(TopicClaim claim) {
    List<Object> replies = new ArrayList<>();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .replaceClaim(
                        job.simulation.getTopology().id(),
                        0,
                        TopicClaim.INITIAL,
                        claim,
                        Callback.of(replies::add, replies::add)));
    job.simulation.runUntil("the claim is stored", () -> !replies.isEmpty());
    assertThat(replies).containsExactly(claim);
  }

  /** The store of an earlier release has no backups. */
  private void upgradeCluster() {
    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    var bucket = job.simulation.getBucket();
    bucket.listObjects("backups/").forEach(object -> bucket.deleteObject(object.name()));
    job.faults.healCluster();
    job.simulation.runFor(20 * SECOND);
  }

  private long getLastResultVersion() {
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, job.key);
  }
}

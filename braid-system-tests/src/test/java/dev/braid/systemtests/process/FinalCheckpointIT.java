package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A job that was stopped on purpose resumes without any of the input that it had published. */
class FinalCheckpointIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 256m --worker-threads 1");

  @Test
  void cancelledJobCoversWhatAKilledWorkerHadPublished() throws Exception {
    PaymentJob job = PaymentJob.startJob(CLUSTER, "cancelled");
    CLUSTER.openNodes().killNode("worker-1");

    JsonNode reply = CLUSTER.getScript().runCommand("cancel", "cancelled", "--json").expectJson();
    job.deleteAllInput();
    job.sendPayments();
    job.submitJob(PaymentJob.SQL).expectSuccess();

    job.assertExactTotals();
    assertThat(reply.path("has_final_checkpoint").asBoolean()).isTrue();
  }

  @Test
  void stoppedClusterCoversWhatItHadPublished() throws Exception {
    PaymentJob job = PaymentJob.startJob(CLUSTER, "stopped");

    BraidScript.Result stop = CLUSTER.runClusterCommand("down");
    stop.expectSuccess();
    CLUSTER.runClusterCommand("start-node", "kafka-0").expectSuccess();
    job.deleteAllInput();
    job.sendPayments();
    CLUSTER.runClusterCommand("up").expectSuccess();

    CLUSTER.openNodes().openClient().waitUntilRunning("stopped", Polling.TIMEOUT);
    job.assertExactTotals();
    assertThat(stop.errors()).doesNotContain("final checkpoint");
  }
}

package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.StopOutcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a stop leaves in a job's result topic. */
class StopOutcomeIT extends StoppingJobFixture {
  @Test
  void cancellationWritesDeletedRowsAgain() throws Exception {
    deleteResults();

    assertThat(cancelJob()).contains("\"has_delivered_rows\":true");
    assertThat(readResultKeys()).hasSize(KEY_COUNT);
  }

  @Test
  void cancellationReportsRowsThatTheTopicsRetentionDeletes() throws Exception {
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry("retention.ms", "1000"), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "results"), List.of(change)))
        .all()
        .get();
    deleteResults();

    assertThat(cancelJob())
        .contains("\"has_final_checkpoint\":true", "\"has_delivered_rows\":false");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shutdownWritesDeletedRowsAgain(boolean stopsWorkers) throws Exception {
    deleteResults();

    List<CompletableFuture<Optional<StopOutcome>>> exits =
        (stopsWorkers ? cluster.workers : cluster.coordinators)
            .stream().map(StoppingJobFixture::startExit).toList();

    assertThat(exits.stream().flatMap(exit -> exit.join().stream()))
        .containsOnly(StopOutcome.COMPLETE);
    assertThat(readResultKeys()).hasSize(KEY_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, COMPLETE",
    "true, false, UNDELIVERED_ROWS",
    "true, true, UNDELIVERED_ROWS"
  })
  void shutdownReportsATopicThatWasDeletedAfterTheWorkersExit(
      boolean deletesTopic, boolean recreatesTopic, StopOutcome expectedOutcome) throws Exception {
    assertThat(runExits(cluster.workers)).containsOnly(StopOutcome.COMPLETE);
    while (!cluster.workers.isEmpty()) {
      cluster.workers.remove(0).close();
    }
    if (deletesTopic) {
      admin.deleteTopics(List.of("results")).all().get();
    }
    // The workers' shutdown request expires after 1 s.
    Thread.sleep(3000);
    if (recreatesTopic) {
      cluster.kafka.createTopic("results", 1, Map.of("cleanup.policy", "compact"));
    }

    assertThat(runExits(cluster.coordinators)).containsOnly(expectedOutcome);
  }

  private static List<StopOutcome> runExits(List<Node> nodes) {
    List<CompletableFuture<Optional<StopOutcome>>> exits =
        nodes.stream().map(StoppingJobFixture::startExit).toList();
    return exits.stream().flatMap(exit -> exit.join().stream()).toList();
  }
}

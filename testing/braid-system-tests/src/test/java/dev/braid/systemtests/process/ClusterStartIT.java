package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.Json;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.localkafka.BrokerAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts of a local cluster that would harm it, or another cluster. */
class ClusterStartIT {
  private static final String SMALL_CLUSTER =
      " --workers 1 --coordinators 1 --worker-memory 256m --worker-threads 1";

  @TempDir Path directory;

  @Test
  void secondClusterOnTheSameStorageStartsOnlyAfterTheFirstHasStopped() throws IOException {
    BraidScript braid = new BraidScript(directory);
    String options = formatOptions() + " --storage " + directory.resolve("storage").toUri();
    try {
      runCommand(braid, "cluster up --dir first" + options).expectSuccess();

      assertThat(runCommand(braid, "cluster up --dir second" + options).expectFailure())
          .contains("another cluster uses this storage: its coordinator coordinator-0 still runs");
      assertThat(runCommand(braid, "status --json").expectJson().at("/workers/0/state").asText())
          .isEqualTo("live");

      runCommand(braid, "cluster down --dir first").expectSuccess();
      runCommand(braid, "cluster up --dir second" + options).expectSuccess();
    } finally {
      runCommand(braid, "cluster down --dir first");
      runCommand(braid, "cluster down --dir second");
    }
  }

  @Test
  void securedClusterDoesNotStartWithoutItsSecrets() throws IOException {
    BraidScript plain = new BraidScript(directory);
    String token = "a".repeat(32);
    Path caFile = directory.resolve("ca.pem");
    BraidScript node =
        plain
            .withVariable("BRAID_CLUSTER_SECRET", "7c1e94b0d35fa8267e09c4b1f3a5d862")
            .withVariable("BRAID_ADMIN_TOKEN", token);
    Files.writeString(caFile, node.runCommand("ca-certificate").expectSuccess());
    BraidScript secured =
        node.withVariable("BRAID_CA_FILE", caFile.toString()).withVariable("BRAID_TOKEN", token);
    try {
      runCommand(secured, "cluster up --dir cluster" + formatOptions()).expectSuccess();
      runCommand(secured, "cluster down --dir cluster").expectSuccess();

      assertStartIsRefused(plain);
      removeMarkFromLayout();
      assertStartIsRefused(plain);

      assertThat(runCommand(secured, "cluster up --dir cluster").expectSuccess())
          .contains("https://");
    } finally {
      runCommand(secured, "cluster down --dir cluster");
    }
  }

  private void assertStartIsRefused(BraidScript braid) {
    for (String command : List.of("up", "start-node coordinator-0")) {
      assertThat(runCommand(braid, "cluster " + command + " --dir cluster").expectFailure())
          .contains("is secured, but this shell has no cluster secret");
    }
    assertThat(LocalCluster.openCluster(directory.resolve("cluster")).findProcess("coordinator-0"))
        .isEmpty();
  }

  /** Leaves the directory as an earlier release wrote it. */
  private void removeMarkFromLayout() throws IOException {
    Path file = directory.resolve("cluster/layout.json");
    ObjectNode layout = (ObjectNode) Json.MAPPER.readTree(file.toFile());
    assertThat(layout.remove("is_secured").asBoolean()).isTrue();
    Json.MAPPER.writeValue(file.toFile(), layout);
  }

  /** These clusters run no job, so an unused port stands in for Kafka. */
  private static String formatOptions() throws IOException {
    return SMALL_CLUSTER
        + " --kafka "
        + BrokerAddress.allocateLoopback(1).get(0).formatHostAndPort();
  }

  private static BraidScript.Result runCommand(BraidScript braid, String command) {
    return braid.runCommand(command.split(" "));
  }
}

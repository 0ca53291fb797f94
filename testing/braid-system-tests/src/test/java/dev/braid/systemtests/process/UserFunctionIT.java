package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Builds the example functions, and runs them beside every built-in aggregate. */
class UserFunctionIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1");

  private static final Path EXAMPLES = BraidScript.CHECKOUT.resolve("examples");

  private static final String FAILING_CLASS =
      """
      import dev.braid.api.*;
      public class Failing implements AggregateFunction<Long> {
        public Signature getSignature() { return Signature.of(SqlType.BIGINT, SqlType.BIGINT); }
        public Long createAccumulator(Arguments arguments) { return 0L; }
        public Long mergeAccumulators(Long a, Long b) { throw new IllegalStateException("no merge"); }
        public Long computeResult(Long accumulator) { return accumulator; }
        public byte[] encodeAccumulator(Long accumulator) { return new byte[0]; }
        public Long decodeAccumulator(byte[] bytes) { return 0L; }
      }""";
  private static final String FAILING_JOB =
      """
      CREATE SOURCE s (k BIGINT) WITH (bootstrap_servers = '${kafka}', topic = 'numbers');
      CREATE FUNCTION failing AS 'Failing' USING JAR 'failing.jar';
      CREATE MATERIALIZED VIEW v AS SELECT k, failing(k) AS f FROM s GROUP BY k;""";

  private final BraidScript braid = CLUSTER.getScript();
  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final Path functionDirectory = CLUSTER.getDirectory().resolve("functions");
  private final Path jar = functionDirectory.resolve("pricing-1.jar");
  private final List<String> records = new ArrayList<>();
  private final Random random = new Random(1);

  @Test
  void clusterMatchesALocalRunThroughFailuresAndNeverRunsAnotherJar() throws Exception {
    String functionJob = EXAMPLES.resolve("functions/net-prices.sql").toString();
    topics.createTopic("orders", 2);
    sendOrders();
    assertThat(braid.runCommand("submit", functionJob).expectFailure())
        .contains("has no pricing-1.jar");
    byte[] original = buildAndCheckExamples();
    braid.runCommand("submit", functionJob).expectSuccess();
    braid.runCommand("submit", EXAMPLES.resolve("pricing.sql").toString()).expectSuccess();
    sendOrders();
    assertClusterMatchesLocalRuns();

    Files.write(jar, new byte[] {1}, StandardOpenOption.APPEND);
    restartWorkers();
    sendOrders();
    Polling.waitUntilAsserted(
        () ->
            assertThat(braid.runCommand("status", "net-prices").output())
                .contains("failed", "pricing-1.jar", "but the job was submitted with"));

    Files.write(jar, original);
    Polling.waitUntilAsserted(this::restartFailedTasks);
    assertClusterMatchesLocalRuns();
  }

  @Test
  void failureInAMergeStopsTheJobWithoutRestarts() throws Exception {
    Path sources = Files.createDirectory(braid.directory().resolve("failing"));
    Files.writeString(sources.resolve("Failing.java"), FAILING_CLASS);
    Files.writeString(braid.directory().resolve("failing.sql"), FAILING_JOB);
    FunctionJars.buildJar(sources, functionDirectory.resolve("failing.jar"), braid.directory());
    topics.createTopic("numbers", 1);
    braid.runCommand("submit", "failing.sql").expectSuccess();

    topics.sendValues("numbers", 0, Collections.nCopies(100_000, "{\"k\":1}"));

    Polling.waitUntilAsserted(
        () ->
            assertThat(braid.runCommand("status", "failing").output())
                .contains(
                    "function failing (Failing in failing.jar) has failed in a merge", "no merge"));
    assertThat(CLUSTER.openWorkerClients().get(0).listTasks("failing"))
        .anyMatch(task -> task.state().equals("failed"))
        .allMatch(task -> task.epoch() == 1);
    braid.runCommand("cancel", "failing", "--delete-state").expectSuccess();
  }

  private byte[] buildAndCheckExamples() throws Exception {
    FunctionJars.buildJar(EXAMPLES.resolve("functions"), jar, braid.directory());
    try (URLClassLoader loader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
      loader
          .loadClass("example.CheckFunctions")
          .getMethod("main", String[].class)
          .invoke(null, (Object) new String[0]);
    }
    return Files.readAllBytes(jar);
  }

  /** One item is hot and has thousands of customers. One country has no tax rate. */
  private void sendOrders() throws Exception {
    for (int partition = 0; partition < 2; partition++) {
      List<String> orders = new ArrayList<>();
      for (int index = 0; index < 10_000; index++) {
        orders.add(
            """
            {"ts":%s,"item_id":"item-%s","status":"%s","quantity":%s,"price":%s.%s,\
            "customer":{"id":"c-%s","address":{"country":"%s"}}}"""
                .formatted(
                    1_799_238_000_000L + random.nextInt(1000),
                    random.nextBoolean() ? 0 : random.nextInt(200),
                    random.nextBoolean() ? "paid" : "refunded",
                    random.nextInt(5),
                    random.nextInt(1000),
                    random.nextInt(100),
                    random.nextInt(20_000),
                    List.of("DE", "FR", "XX").get(random.nextInt(3))));
      }
      topics.sendValues("orders", partition, orders);
      records.addAll(orders);
    }
  }

  private void restartWorkers() throws Exception {
    for (NodeEntry node : CLUSTER.readManifest().nodes()) {
      if (node.role() == NodeRole.WORKER) {
        CLUSTER.openNodes().killNode(node.id());
        CLUSTER.runClusterCommand("start-node", node.id()).expectSuccess();
      }
    }
  }

  /** Passes once every task runs. */
  private void restartFailedTasks() {
    List<TaskInfo> tasks = CLUSTER.openWorkerClients().get(0).listTasks("net-prices");
    braid.runCommand("repair", "net-prices");
    assertThat(tasks).allMatch(TaskInfo::isRunning);
  }

  private void assertClusterMatchesLocalRuns() throws IOException {
    Files.write(braid.directory().resolve("orders.jsonl"), records);
    List<String> netPrices = runLocally("functions/net-prices.sql");
    List<String> prices = runLocally("pricing.sql");
    assertThat(netPrices).hasSize(200);
    Polling.waitUntilAsserted(
        () -> {
          assertThat(topics.readLastValues("net-prices").values())
              .containsExactlyInAnyOrderElementsOf(netPrices);
          assertThat(topics.readLastValues("prices").values())
              .containsExactlyInAnyOrderElementsOf(prices);
        });
    JsonNode hotRow =
        CLUSTER
            .openWorkerClients()
            .get(0)
            .getRows(
                "pricing",
                "prices",
                List.of(List.of("item-0", "DE")),
                Polling.TIMEOUT.dividedBy(10))
            .get(0)
            .row();
    assertThat(prices.get(0))
        .contains(
            "\"latest_status\":" + hotRow.get("latest_status"),
            "\"customers\":" + hotRow.get("customers") + ",");
    assertThat(hotRow.get("customers").asLong()).isGreaterThan(1024);
  }

  /** Returns the rows as a result topic has them. */
  private List<String> runLocally(String job) {
    return braid
        .runCommand(
            "run",
            EXAMPLES.resolve(job).toString(),
            "--input=orders.jsonl",
            "--function-directory=" + functionDirectory)
        .expectSuccess()
        .lines()
        .map(row -> row.replaceFirst("\"view\":\"\\w+\",", ""))
        .toList();
  }
}

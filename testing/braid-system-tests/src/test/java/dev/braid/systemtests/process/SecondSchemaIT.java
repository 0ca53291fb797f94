package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A job that shares nothing with the main job, with keys that need escaping everywhere. */
class SecondSchemaIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1");

  private static final String JOB_TEXT =
      """
      CREATE SOURCE requests (path VARCHAR NOT NULL, status BIGINT NOT NULL, bytes BIGINT)
      WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = '${topic}', format = 'json');

      CREATE MATERIALIZED VIEW by_path AS
      SELECT path, COUNT(*) FILTER (WHERE status >= 500) AS errors, SUM(bytes) AS bytes
      FROM requests GROUP BY path;

      CREATE MATERIALIZED VIEW by_status AS
      SELECT path, status, COUNT(*) AS requests FROM requests GROUP BY path, status;

      CREATE SINK path_results FROM by_path
      WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'paths');
      """;
  private static final String ESCAPE_SEQUENCE_KEY = "\033[2J\nnext";
  private static final List<String> PATHS =
      List.of("/", "/a/../b?c=d&e#f", "100% +", "\"quoted\"", "größe-世界", "", ESCAPE_SEQUENCE_KEY);

  private static final Map<String, Totals> EXPECTED_BY_PATH = new HashMap<>();
  private static final Map<List<Object>, Long> EXPECTED_BY_STATUS = new HashMap<>();

  private record Totals(long errors, long bytes, long version) {
    static Totals parseRow(String row) {
      try {
        return Json.MAPPER.readValue(row, Totals.class);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Totals addTotals(Totals other) {
      return new Totals(errors + other.errors, bytes + other.bytes, version + other.version);
    }
  }

  @BeforeAll
  static void runJob() throws Exception {
    Topics topics = new Topics(CLUSTER.readManifest().kafka());
    topics.createTopic("requests", 2);
    Random random = new Random(1);
    topics.sendValues("requests", 0, generateRequests(random));
    Files.writeString(CLUSTER.getScript().directory().resolve("traffic.sql"), JOB_TEXT);
    CLUSTER
        .getScript()
        .runCommand("submit", "traffic.sql", "--set", "topic=requests", "--parallelism", "3")
        .expectSuccess();
    topics.sendValues("requests", 1, generateRequests(random));

    Polling.waitUntilAsserted(
        () -> {
          Map<String, Totals> topicRows = new HashMap<>();
          topics
              .readLastValues("paths")
              .forEach((key, row) -> topicRows.put(key, Totals.parseRow(row)));
          assertThat(topicRows).isEqualTo(EXPECTED_BY_PATH);
        });
  }

  @Test
  void everyWorkerReturnsTheExactRowsOfBothViews() {
    List<List<Object>> pairs = List.copyOf(EXPECTED_BY_STATUS.keySet());
    for (BraidClient worker : CLUSTER.openWorkerClients()) {
      assertThat(worker.getRows("traffic", "by_path", PATHS, Polling.TIMEOUT.dividedBy(10)))
          .extracting(result -> Totals.parseRow(String.valueOf(result.row())))
          .isEqualTo(PATHS.stream().map(EXPECTED_BY_PATH::get).toList());
      Polling.waitUntilAsserted(
          () ->
              assertThat(
                      worker.getRows("traffic", "by_status", pairs, Polling.TIMEOUT.dividedBy(10)))
                  .extracting(KeyResult::row)
                  .extracting(row -> row == null ? 0 : row.get("requests").asLong())
                  .isEqualTo(pairs.stream().map(EXPECTED_BY_STATUS::get).toList()));
    }
  }

  @Test
  void getPrintsRowsInRequestOrderAndEscapesControlCharacters() throws IOException {
    BraidScript braid = CLUSTER.getScript();

    String table =
        braid
            .runCommand("get", "traffic", "by_path", ESCAPE_SEQUENCE_KEY, "unknown")
            .expectSuccess();
    JsonNode results =
        braid
            .runCommand("get", "--json", "traffic", "by_path", ESCAPE_SEQUENCE_KEY, "unknown")
            .expectJson()
            .get("results");

    assertThat(table).hasLineCount(3).doesNotContain("\033").contains("[2J", "absent");
    assertThat(results)
        .extracting(result -> result.get("status").asText())
        .containsExactly("ok", "absent");
    assertThat(Totals.parseRow(results.at("/0/row").toString()))
        .isEqualTo(EXPECTED_BY_PATH.get(ESCAPE_SEQUENCE_KEY));
  }

  @Test
  void secondJobSharesTheClusterWithoutRestartingTheFirst() throws IOException {
    BraidScript braid = CLUSTER.getScript();
    BraidClient worker = CLUSTER.openWorkerClients().get(0);
    List<Integer> epochs = worker.listTasks("traffic").stream().map(task -> task.epoch()).toList();
    Files.writeString(
        braid.directory().resolve("copy.sql"), JOB_TEXT.replace("'paths'", "'copied-paths'"));

    braid.runCommand("submit", "copy.sql", "--set", "topic=requests").expectSuccess();
    Polling.waitUntilAsserted(
        () ->
            assertThat(worker.getRows("copy", "by_path", PATHS, Polling.TIMEOUT.dividedBy(10)))
                .extracting(result -> Totals.parseRow(String.valueOf(result.row())))
                .isEqualTo(PATHS.stream().map(EXPECTED_BY_PATH::get).toList()));
    braid.runCommand("cancel", "copy", "--delete-state").expectSuccess();

    assertThat(worker.listTasks("traffic")).extracting(task -> task.epoch()).isEqualTo(epochs);
  }

  @Test
  void tasksListsTheRequestedParallelism() throws IOException {
    JsonNode tasks =
        CLUSTER.getScript().runCommand("tasks", "traffic", "--json").expectJson().get("tasks");

    assertThat(tasks)
        .filteredOn(task -> task.get("kind").asText().equals("aggregate"))
        .hasSize(2 * 3);
    assertThat(tasks).filteredOn(task -> task.get("kind").asText().equals("source")).hasSize(2);
  }

  @Test
  void refusedRequestsNameTheirCause() {
    BraidScript braid = CLUSTER.getScript();

    assertThat(braid.runCommand("tasks", "no-such-job").expectFailure()).contains("no-such-job");
    assertThat(braid.runCommand("get", "traffic", "no_such_view", "/").expectFailure())
        .contains("no_such_view");
    assertThat(braid.runCommand("restart", "traffic", "source-9").expectFailure())
        .contains("source-9");
    assertThat(braid.runCommand("submit", "traffic.sql", "--set", "topic=requests").expectFailure())
        .contains("traffic");
    assertThat(
            braid
                .runCommand(
                    "submit", "traffic.sql", "--name", "other", "--set", "topic=no-such-topic")
                .expectFailure())
        .contains("no-such-topic");
  }

  private static List<String> generateRequests(Random random) {
    List<String> values = new ArrayList<>();
    for (int index = 0; index < 10_000; index++) {
      String path = PATHS.get(random.nextInt(PATHS.size()));
      int status = List.of(200, 404, 500, 503).get(random.nextInt(4));
      int bytes = random.nextInt(-1_000, 1_000_000_000);
      ObjectNode request = Json.MAPPER.createObjectNode();
      values.add(request.put("path", path).put("status", status).put("bytes", bytes).toString());
      EXPECTED_BY_PATH.merge(path, new Totals(status >= 500 ? 1 : 0, bytes, 1), Totals::addTotals);
      EXPECTED_BY_STATUS.merge(List.of(path, status), 1L, Long::sum);
    }
    return values;
  }
}

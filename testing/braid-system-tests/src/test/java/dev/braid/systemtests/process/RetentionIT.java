package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Cases in which a view's retention must cost no event and no row. */
class RetentionIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1 --partitions 1");

  private static final String JOB_TEXT =
      """
      CREATE SOURCE events (ts TIMESTAMP, shop VARCHAR)
      WITH (bootstrap_servers = '${kafka}', topic = '${input}');
      CREATE MATERIALIZED VIEW totals AS SELECT shop, COUNT(*) AS events FROM events GROUP BY shop;
      CREATE MATERIALIZED VIEW recent WITH (retention = '10 seconds') AS
      SELECT shop, window_start, COUNT(*) AS events
      FROM TUMBLE(events, ts, INTERVAL '1' SECOND) GROUP BY window_start, shop;
      """;
  private static final String SINK_TEXT =
      "CREATE SINK results FROM recent WITH (bootstrap_servers = '${kafka}', topic = '${output}');";
  private static final Instant START = Instant.parse("2020-01-01T00:00:00Z");
  private static final int RETENTION_SECONDS = 10;

  /** Longer than the idle timeout, and than the retention plus the horizon's largest lag. */
  private static final Duration PAUSE = Duration.ofSeconds(35);

  @Test
  void producerThatPausesAndContinuesInOrderLosesNoEvent() throws Exception {
    submitJob("paused", JOB_TEXT + SINK_TEXT);
    openTopics().sendValues("paused", 0, formatEvents(0, 10));
    Polling.waitUntilAsserted(() -> assertThat(sumResults("paused")).isEqualTo(10));

    Thread.sleep(PAUSE.toMillis());
    openTopics().sendValues("paused", 0, formatEvents(10, 70));
    advanceEventTime("paused", 100);

    waitUntilHorizonFollows("paused", 100);
    assertThat(sumResults("paused")).isEqualTo(70);
  }

  @Test
  void sinkThatIsAddedWhileAnotherViewsOwnerIsHeldGetsEveryLiveWindow() throws Exception {
    submitJob("grown", JOB_TEXT);
    openTopics().sendValues("grown", 0, formatEvents(0, 10));
    openClient().restartTask("grown", "aggregate-totals-0", Duration.ofSeconds(45));

    openClient().updateJob("grown", JOB_TEXT + SINK_TEXT, createParameters("grown"), null);
    openTopics().sendValues("grown", 0, formatEvents(10, 70));
    advanceEventTime("grown", 100);

    openClient().waitUntilRunning("grown", Duration.ofMinutes(2));
    waitUntilHorizonFollows("grown", 100);
    assertThat(sumResults("grown")).isEqualTo(70);
  }

  private static void submitJob(String job, String text) throws Exception {
    openTopics().createTopic(job, 1);
    openClient().submitJob(job, text, createParameters(job), 1);
    openClient().waitUntilRunning(job, Duration.ofMinutes(2));
  }

  private static Map<String, String> createParameters(String job) {
    return Map.of(
        "kafka", CLUSTER.readManifest().kafka(), "input", job, "output", job + "-results");
  }

  private static void advanceEventTime(String job, int second) throws Exception {
    openTopics().sendValues(job, 0, Collections.nCopies(5, formatEvent("other", second)));
  }

  private static void waitUntilHorizonFollows(String job, int eventSecond) throws Exception {
    String expected =
        START.plusSeconds(eventSecond - RETENTION_SECONDS).toString().replace("Z", ".000Z");
    Polling.waitUntilAsserted(
        () ->
            assertThat(openClient().getJob(job).at("/expiry/0/horizon").asText())
                .isEqualTo(expected));
  }

  /** Returns the number of events from {@link #formatEvents} in the job's result topic. */
  private static long sumResults(String job) {
    return openTopics().readLastValues(job + "-results").values().stream()
        .map(RetentionIT::parseRow)
        .filter(row -> row.get("shop").asText().equals("counted"))
        .mapToLong(row -> row.get("events").asLong())
        .sum();
  }

  private static JsonNode parseRow(String value) {
    try {
      return Json.MAPPER.readTree(value);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static List<String> formatEvents(int fromSecond, int toSecond) {
    return IntStream.range(fromSecond, toSecond)
        .mapToObj(second -> formatEvent("counted", second))
        .toList();
  }

  private static String formatEvent(String shop, int second) {
    return "{\"shop\":\"%s\",\"ts\":%d}".formatted(shop, START.plusSeconds(second).toEpochMilli());
  }

  private static Topics openTopics() {
    return new Topics(CLUSTER.readManifest().kafka());
  }

  private static BraidClient openClient() {
    return CLUSTER.openWorkerClients().get(0);
  }
}

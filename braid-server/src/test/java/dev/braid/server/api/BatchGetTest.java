package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.ReadResult.Status;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Json;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import dev.braid.state.table.Blobs;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchGetTest {
  private static final String SQL =
      """
      CREATE SOURCE events (shop VARCHAR)
      WITH (connector = 'kafka', bootstrap_servers = '127.0.0.1:1', topic = 'in', format = 'json');
      CREATE MATERIALIZED VIEW shops AS SELECT shop, COUNT(*) AS n FROM events GROUP BY shop;
      """;

  private ViewPlan view;
  private ViewCodec codec;

  @BeforeEach
  void compileView() throws JobFileException {
    view = JobCompiler.compileJob(SQL, Map.of()).views().get(0);
    codec = new ViewCodec(view);
  }

  @Test
  void longFieldNameIsRefused() {
    assertThatThrownBy(() -> parseBody("{\"keys\": [], \"" + "x".repeat(49_000) + "\": 1}"))
        .hasMessageContaining("exceeds a limit");
  }

  @Test
  void rangeNeedsAMergeAndAViewWithWindows() {
    assertThatThrownBy(() -> parseBody("{\"keys\": [], \"last\": 2}"))
        .hasMessageContaining("need \"merge\": true");
    assertThatThrownBy(() -> parseBody("{\"keys\": [], \"merge\": 1}"))
        .hasMessageContaining("true or false");
    assertThatThrownBy(() -> parseBody("{\"keys\": [], \"merge\": true}"))
        .hasMessageContaining("has no windows");
  }

  @Test
  void replyEchoesEachKeyWithItsStatusAndTime() {
    BatchGet batch = parseBody("{\"keys\": [\"a\\\"\", 42, null, [\"b\"], \"c\"]}");
    List<ReadResult> results =
        List.of(
            createRow(Instant.parse("2027-01-06T12:20:00.007Z").toEpochMilli()),
            createRow(Instant.parse("2027-01-06T12:20:01.120Z").toEpochMilli()),
            createRow(0),
            new ReadResult(Status.ABSENT, new long[0], Blobs.NONE, 0, 0),
            ReadResult.UNAVAILABLE);

    assertThat(new String(batch.formatReply(results, codec), UTF_8))
        .isEqualToIgnoringWhitespace(
            """
            {"results": [
              {"key": "a\\"", "status": "ok", "row": {"shop": "a\\"", "n": 3, "version": 3,
                "complete_through": "2027-01-06T12:20:00.007Z"}},
              {"key": 42, "status": "ok", "row": {"shop": "42", "n": 3, "version": 3,
                "complete_through": "2027-01-06T12:20:01.120Z"}},
              {"key": null, "status": "ok", "row": {"shop": null, "n": 3, "version": 3,
                "complete_through": null}},
              {"key": ["b"], "status": "absent"},
              {"key": "c", "status": "unavailable"}]}
            """);
  }

  @Test
  void repeatedKeyIsReadOnceAndAnsweredAtEachPosition() {
    BatchGet batch = parseBody("{\"keys\": [\"a\", \"b\", \"a\", \"c\", \"b\"]}");
    ReadResult absent = new ReadResult(Status.ABSENT, new long[0], Blobs.NONE, 0, 0);
    assertThat(batch.encodedKeys())
        .map(key -> new String(key, UTF_8))
        .containsExactly("a", "b", "c");

    byte[] reply = batch.formatReply(List.of(createRow(0), absent, ReadResult.UNAVAILABLE), codec);

    assertThat(Json.parseObject(reply).get("results"))
        .map(result -> result.get("key").asText() + " " + result.get("status").asText())
        .containsExactly("a ok", "b absent", "a ok", "c unavailable", "b absent");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                              | must be a JSON object
          {"keys": []} x                  | not valid JSON
          {"keys": "a"}                   | keys must be an array
          {"keys": [1.5]}                 | but is 1.5
          {"keys": [{}]}                  | but is {}
          {"keys": [["a", "b"]]}          | column count is 2
          {"keys": ["\\ud800"]}           | key column shop
          {"keys": [], "timeout_ms": -1}  | timeout_ms must be an integer
          {"keys": [], "timeout_ms": "1"} | timeout_ms must be an integer
          """)
  void invalidBodyIsRefusedWithItsCause(String body, String expectedMessage) {
    assertThatThrownBy(() -> parseBody(body))
        .isInstanceOf(HttpException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void longStringIsRefusedBeforeItIsCopied() {
    assertThatThrownBy(() -> parseBody("{\"keys\": [\"" + "k".repeat(3 << 20) + "\"]}"))
        .isInstanceOf(HttpException.class)
        .hasMessageContaining("exceeds the maximum allowed (2097152)");
  }

  private BatchGet parseBody(String body) {
    return BatchGet.parseBody(body.getBytes(UTF_8), codec, 0);
  }

  private ReadResult createRow(long completeThroughMillis) {
    long[] row = new long[view.layout().getWidth()];
    Arrays.fill(row, 3);
    return new ReadResult(Status.OK, row, Blobs.NONE, completeThroughMillis, 0);
  }
}

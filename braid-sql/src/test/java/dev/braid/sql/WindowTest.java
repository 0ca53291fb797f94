package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WindowTest {
  private static final String COLUMNS = "ts TIMESTAMP, k VARCHAR, n BIGINT";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TUMBLE(s, ts, INTERVAL '1 minute') GROUP BY k, window_start",
        "tumble(TABLE s, DESCRIPTOR(ts), INTERVAL '60' SECONDS) AS w GROUP BY w.window_end, w.k",
        "TABLE(TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end, k",
        "HOP(s, ts, INTERVAL '1' MINUTE, INTERVAL '1' MINUTE) GROUP BY 1, 2, 3",
        "TUMBLE(s, CAST(n * 1000 AS TIMESTAMP), INTERVAL 1 MINUTE) GROUP BY k, window_start"
      })
  void eachSpellingGivesTheSameWindows(String from) throws Exception {
    LocalView view =
        LocalView.createWithMilliseconds(
            COLUMNS, "SELECT k, window_start, window_end FROM " + from);
    for (long seconds : new long[] {-1, 0, 59, 60}) {
      view.addRecord("{\"k\":\"a\",\"ts\":%d,\"n\":%d}".formatted(1000 * seconds, seconds));
    }

    assertThat(view.takeRows())
        .containsExactly(
            "{\"k\":\"a\",\"window_start\":-60000,\"window_end\":0,\"version\":1}",
            "{\"k\":\"a\",\"window_start\":0,\"window_end\":60000,\"version\":2}",
            "{\"k\":\"a\",\"window_start\":60000,\"window_end\":120000,\"version\":1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"window_start", "k, window_start"})
  void hoppingWindowsHoldExactlyTheEventsBetweenTheirBounds(String grouping) throws Exception {
    Random random = new Random(1);
    for (int round = 0; round < 30; round++) {
      int slide = random.nextInt(1, 50);
      int size = slide * random.nextInt(1, 8);
      int offset = random.nextInt(-100, 100);
      LocalView view =
          LocalView.createWithMilliseconds(
              COLUMNS,
              "SELECT window_start AS w, SUM(n) AS n FROM HOP(s, ts, INTERVAL '%d milliseconds', INTERVAL '%d milliseconds', INTERVAL '%d milliseconds') GROUP BY %s"
                  .formatted(slide, size, offset, grouping));
      int[] times = random.ints(100, -1200, 1200).toArray();
      for (int time : times) {
        view.addRecord("{\"k\":\"a,1]\",\"ts\":%d,\"n\":%d}".formatted(time, time));
      }

      List<String> expected = new ArrayList<>();
      for (int index = -1500; index < 1500; index++) {
        int start = offset + index * slide;
        int[] inside =
            Arrays.stream(times).filter(time -> time >= start && time < start + size).toArray();
        if (inside.length > 0) {
          expected.add(
              "{\"w\":%d,\"n\":%d,\"version\":%d}"
                  .formatted(start, Arrays.stream(inside).sum(), inside.length));
        }
      }
      assertThat(view.takeRows()).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void recordThatIsTooLargeForAllItsWindowsIsRejected() throws Exception {
    LocalView view =
        LocalView.createWithMilliseconds(
            COLUMNS,
            "SELECT MAX(k) FROM HOP(s, ts, INTERVAL '1' MINUTE, INTERVAL '1' DAY) GROUP BY window_start");

    assertThat(view.addRecord("{\"ts\":0,\"k\":\"" + "x".repeat(800) + "\"}"))
        .contains("1440 windows");
    assertThat(view.addRecord("{\"ts\":0,\"k\":\"" + "x".repeat(600) + "\"}")).isNull();
    assertThat(view.takeRows()).hasSize(1440).allMatch(row -> row.endsWith("\"version\":1}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          retention = '1 day' | s | needs a window
          retention = '0 days' | TUMBLE(s, ts, INTERVAL '1' DAY) | such as '2 hours'
          retention = '1 month' | TUMBLE(s, ts, INTERVAL '1' DAY) | such as '2 hours'
          retention = INTERVAL '1' DAY | TUMBLE(s, ts, INTERVAL '1' DAY) | such as '2 hours'
          ttl = '1 day' | TUMBLE(s, ts, INTERVAL '1' DAY) | the only options
          """)
  void invalidRetentionIsRefusedWithItsCause(String option, String from, String expectedCause) {
    String job =
        "CREATE SOURCE s (ts TIMESTAMP) WITH (bootstrap_servers = 'h:1', topic = 't');"
            + "CREATE MATERIALIZED VIEW v WITH (%s) AS SELECT COUNT(*) FROM %s GROUP BY window_start"
                .formatted(option, from);

    assertThatThrownBy(() -> JobCompiler.compileJob(job, Map.of()))
        .hasMessageContaining(expectedCause);
  }

  @Test
  void jobWhoseEventsUpdateTooManyWordsIsRefused() {
    StringBuilder job =
        new StringBuilder(
            "CREATE SOURCE s (ts TIMESTAMP, n BIGINT) WITH (bootstrap_servers = 'h:1', topic = 't');");
    String sums =
        IntStream.range(0, 100)
            .mapToObj(index -> "SUM(n + %1$s) AS s%1$s".formatted(index))
            .collect(Collectors.joining(", "));
    for (int view = 0; view < 10; view++) {
      job.append("CREATE MATERIALIZED VIEW v%s AS SELECT %s".formatted(view, sums))
          .append(" FROM HOP(s, ts, INTERVAL '1' MINUTE, INTERVAL '1' DAY) GROUP BY window_start;");
    }
    assertThatThrownBy(() -> JobCompiler.compileJob(job.toString(), Map.of()))
        .hasMessageContaining("words in all its windows, but the limit is 1500000");
  }

  @Test
  void recordWithoutAValidTimeIsRejectedUnlessTheFilterExcludesIt() throws Exception {
    LocalView view =
        LocalView.createWithMilliseconds(
            COLUMNS,
            "SELECT window_start FROM TUMBLE(s, ts, INTERVAL '1' DAY) WHERE n = 1 GROUP BY 1");

    assertThat(view.addRecord("{\"n\":1}")).isEqualTo("in view v: the window's time is NULL");
    assertThat(view.addRecord("{\"n\":1,\"ts\":799238000123000}")).contains("years 1 to 9999");
    assertThat(view.addRecord("{\"n\":1,\"ts\":" + Long.MIN_VALUE + "}"))
        .contains("years 1 to 9999");
    assertThat(view.addRecord("{\"n\":2}")).isNull();
    assertThat(view.takeRows()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          k FROM TUMBLE(s, ts, INTERVAL '1' DAY) GROUP BY k | must include window_start
          k FROM TUMBLE(s, n, INTERVAL '1' DAY) GROUP BY k, window_start | TIMESTAMP
          k FROM TUMBLE(t, ts, INTERVAL '1' DAY) GROUP BY k, window_start | selects from the source s
          k FROM TUMBLE(s, ts, 60) GROUP BY k, window_start | expected an interval
          k FROM TUMBLE(s, ts, INTERVAL '0' DAY) GROUP BY k, window_start | from 1 millisecond to 3660 days
          k FROM TUMBLE(s, ts, INTERVAL '3661' DAY) GROUP BY k, window_start | from 1 millisecond to 3660 days
          k FROM TUMBLE(s, ts, INTERVAL '1' MONTH) GROUP BY k, window_start | no fixed length
          k FROM HOP(s, ts, INTERVAL '1' DAY) GROUP BY k, window_start | expected an interval
          k FROM HOP(s, ts, INTERVAL '1' DAY, INTERVAL '1' HOUR) GROUP BY k, window_start | multiple of the slide
          k FROM HOP(s, ts, INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY k, window_start | 3600 windows
          k FROM TABLE(SESSION(TABLE s, DESCRIPTOR(ts), INTERVAL '1' DAY)) GROUP BY k | TUMBLE or HOP
          k FROM s GROUP BY k, TUMBLE(ts, INTERVAL '1' DAY) | write FROM TUMBLE
          k FROM s WINDOW TUMBLING (SIZE 1 DAY) GROUP BY k | write FROM TUMBLE
          k FROM s GROUP BY k, window(ts, '1 day') | write FROM TUMBLE
          k FROM s GROUP BY k, window_start | write FROM TUMBLE
          MAX(window_end) FROM TUMBLE(s, ts, INTERVAL '1' DAY) GROUP BY window_start | outside aggregates
          k FROM TUMBLE(s, ts, INTERVAL '1' DAY) WHERE window_end > 0 GROUP BY k, window_end | outside aggregates
          ts FROM TUMBLE(s, ts, INTERVAL '1' DAY) GROUP BY window_start | must be in GROUP BY
          """)
  void unsupportedWindowIsRefusedWithItsCause(String query, String expectedCause) {
    assertThatThrownBy(() -> LocalView.createWithMilliseconds(COLUMNS, "SELECT " + query))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(expectedCause);
  }
}

package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.plan.ViewPlan;
import dev.braid.server.http.Request;
import dev.braid.server.http.RequestTarget;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The windows that a read selects without {@code until} or {@code window_start}. */
class WindowRangeTest {
  private static final long NOW_MILLIS = Instant.parse("2027-07-06T20:30:00Z").toEpochMilli();
  private static final Request REQUEST =
      new Request(Routes.GET_TOP, new RequestTarget(List.of(), Map.of()), new byte[0], 0);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ts                                    | 2027-07-06T20:00:00Z
          CAST(seconds * 1000 AS TIMESTAMP)     | 2027-07-06T20:00:00Z
          CAST(ts AS TIMESTAMP(0))              | 2027-07-06T20:00:00Z
          DATE_TRUNC('minute', ts)              | 2027-07-06T20:00:00Z
          ts AT TIME ZONE 'Asia/Tokyo'          | 2027-07-07T05:00:00Z
          ts AT TIME ZONE 'america/los_angeles' | 2027-07-06T13:00:00Z
          """)
  void defaultIsTheWindowOfAPresentEvent(String time, Instant expectedStart) throws Exception {
    ViewPlan view = compileView(time);

    assertThat(WindowRange.parseRange(view, "1", null, NOW_MILLIS).latestStartMillis())
        .isEqualTo(WindowRange.parseWindowStart(view, REQUEST, NOW_MILLIS))
        .isEqualTo(expectedStart.toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts AT TIME ZONE zone",
        "ts + INTERVAL '8' HOUR",
        "TO_TIMESTAMP_LTZ(seconds + 28800, 0)",
        "CAST((seconds + 28800) * 1000 AS TIMESTAMP)",
        "TO_TIMESTAMP_LTZ(seconds + 8 * 3600, 0)",
        "TO_TIMESTAMP_LTZ(seconds + LENGTH(zone), 0)",
        "COALESCE(ts AT TIME ZONE 'Asia/Tokyo', ts)",
        "(ts - INTERVAL '4' HOUR) AT TIME ZONE 'Asia/Tokyo'"
      })
  void undeterminedPresentRequiresTheParameter(String time) throws Exception {
    ViewPlan view = compileView(time);

    assertThatThrownBy(() -> WindowRange.parseRange(view, "1", null, NOW_MILLIS))
        .hasMessageContaining("until is required");
    assertThatThrownBy(() -> WindowRange.parseWindowStart(view, REQUEST, NOW_MILLIS))
        .hasMessageContaining("window_start is required");
    assertThat(WindowRange.parseRange(view, "1", "3600001", NOW_MILLIS).latestStartMillis())
        .isEqualTo(3_600_000);
  }

  private static ViewPlan compileView(String time) throws JobFileException {
    String job =
        """
        CREATE SOURCE events (ts TIMESTAMP, seconds BIGINT, zone VARCHAR)
        WITH (bootstrap_servers = 'k:1', topic = 'in');
        CREATE MATERIALIZED VIEW hours AS SELECT COUNT(*) AS n
        FROM TUMBLE(events, %s, INTERVAL '1' HOUR) GROUP BY window_start;
        """;
    return JobCompiler.compileJob(job.formatted(time), Map.of()).views().get(0);
  }
}

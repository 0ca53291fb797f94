package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.TimeZoneTable;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeZoneTest {
  private static final String COLUMNS = "ts TIMESTAMP, zone VARCHAR, times ARRAY<TIMESTAMP>";

  @Test
  void tableHasEveryTransitionOfEveryZone() {
    TimeZoneTable table = TimeZoneTable.captureZones(TimeZoneTable.listZoneNames());

    for (String name : TimeZoneTable.listZoneNames()) {
      ZoneRules expected = ZoneId.of(name).getRules();
      ZoneRules actual = table.findRules(name);
      assertThat(actual.getTransitions()).isEqualTo(expected.getTransitions());
      assertThat(actual.getTransitionRules()).isEqualTo(expected.getTransitionRules());
      assertThat(actual.getOffset(Instant.EPOCH)).isEqualTo(expected.getOffset(Instant.EPOCH));
    }
    assertThat(table.getEncodedRules().length()).isLessThan(50_000);
  }

  @Test
  void storedViewKeepsRulesThatDifferFromThoseOfTheJdk() throws Exception {
    String job =
        """
        CREATE SOURCE s (ts TIMESTAMP) WITH (bootstrap_servers = 'h:1', topic = 't');
        CREATE MATERIALIZED VIEW v AS SELECT MAX(ts) AT TIME ZONE 'Asia/Tokyo' AS t FROM s GROUP BY 'all';
        """;
    ObjectMapper mapper = new ObjectMapper();
    JobPlan current = JobCompiler.compileJob(job, Map.of());
    JobPlan stored =
        mapper.readValue(
            mapper
                .writeValueAsString(current)
                .replace(encodeZone("Asia/Tokyo"), encodeZone("Asia/Seoul")),
            JobPlan.class);

    assertThat(
            JobCompiler.compileJob(
                job, Map.of(), null, StoredView.listViews(stored.views(), stored.source())))
        .isEqualTo(stored)
        .isNotEqualTo(current);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts AT TIME ZONE zone",
        "s.ts AT TIME ZONE s.zone",
        "times[1] AT TIME ZONE zone",
        "ts AT TIME ZONE zone + INTERVAL '0' HOUR",
        "CAST(ts AS TIMESTAMP) AT TIME ZONE LOWER(zone)"
      })
  void zoneOfARecordSelectsItsOffsetOrRejectsIt(String localTime) throws Exception {
    LocalView view =
        new LocalView(
            COLUMNS,
            "SELECT DATE_FORMAT(" + localTime + ", 'yyyy-MM-dd HH:mm') AS t FROM s GROUP BY 1");
    String record =
        "{\"ts\":\"2027-03-28T%1$s\",\"times\":[\"2027-03-28T%1$s\"],\"zone\":\"%2$s\"}";

    assertThat(view.addRecord(record.formatted("00:59", "Europe/Paris"))).isNull();
    assertThat(view.addRecord(record.formatted("01:00", "Europe/Paris"))).isNull();
    assertThat(view.addRecord(record.formatted("01:00", "+01:00")))
        .contains("not the name of a known zone");
    assertThat(view.addRecord(record.formatted("01:00", "utc"))).isNull();

    assertThat(view.takeRows())
        .containsExactlyElementsOf(
            Stream.of("01:00", "01:59", "03:00")
                .map("{\"t\":\"2027-03-28 %s\",\"version\":1}"::formatted)
                .toList());
  }

  @Test
  void aggregateOfLocalTimesIsNotShiftedAgain() {
    assertThatThrownBy(
            () ->
                new LocalView(
                    COLUMNS,
                    "SELECT MAX(ts AT TIME ZONE zone) AT TIME ZONE zone AS t FROM s GROUP BY zone"))
        .hasMessageContaining("already depends on a local time");
  }

  @ParameterizedTest
  @ValueSource(strings = {"window_start", "window_end", "(window_start + INTERVAL '1' HOUR)"})
  void boundOfALocalWindowIsNotShiftedAgain(String bound) throws Exception {
    String query =
        "SELECT %s AT TIME ZONE 'Asia/Tokyo' AS t FROM TUMBLE(s, %s, INTERVAL '1' DAY) GROUP BY window_start";
    LocalView utcView = new LocalView(COLUMNS, query.formatted(bound, "ts"));

    assertThat(utcView.addRecord("{\"ts\":\"2027-01-06T00:00\"}")).isNull();
    assertThatThrownBy(
            () -> new LocalView(COLUMNS, query.formatted(bound, "ts AT TIME ZONE 'Asia/Tokyo'")))
        .hasMessageContaining("already depends on a local time");
  }

  @Test
  void decodedPlansShareOneCopyOfTheRules() throws Exception {
    ObjectMapper mapper = new ObjectMapper();
    String json =
        mapper.writeValueAsString(TimeZoneTable.captureZones(TimeZoneTable.listZoneNames()));
    TimeZoneTable first = mapper.readValue(json, TimeZoneTable.class);
    TimeZoneTable second = mapper.readValue(json, TimeZoneTable.class);

    assertThat(second).isSameAs(first);
  }

  private static String encodeZone(String name) {
    return TimeZoneTable.captureZones(List.of(name)).getEncodedRules();
  }
}

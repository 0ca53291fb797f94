package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.record.SampleCheck;
import java.lang.ref.WeakReference;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleCheckTest {
  private static final String JOB =
      """
      CREATE SOURCE s (shop VARCHAR, qty BIGINT) WITH (bootstrap_servers = 'h:1', topic = 't');
      CREATE MATERIALIZED VIEW counts AS SELECT shop, COUNT(*) FROM s GROUP BY shop;
      CREATE MATERIALIZED VIEW totals AS SELECT shop, SUM(qty) FROM s GROUP BY shop;
      """;

  @Test
  void emptyOrMostlyValidSampleCausesNoWarning() throws JobFileException {
    assertThat(checkSample()).isEmpty();
    assertThat(checkSample("{'SHOP':'a'}", "{'qty':null}", "")).isEmpty();
  }

  @Test
  void columnThatNeverMatchesIsNamed() throws JobFileException {
    assertThat(checkSample("{'shop':'a','quantity':1}", "{'data':{}}", "{}"))
        .containsExactly(
            "2 of 3 sampled records of topic 't' have none of the declared fields",
            "none of 3 sampled records of topic 't' has a field for column qty");
  }

  @Test
  void majorityOfRejectedRecordsIsReportedWithItsViewAndReason() throws JobFileException {
    assertThat(checkSample("{'shop':'a','qty':0.5}"))
        .singleElement()
        .asString()
        .contains("rejected for view totals", "column qty is BIGINT");
    assertThat(checkSample("a,1", "b,2", "{'shop':'a','qty':1}"))
        .singleElement()
        .asString()
        .contains("2 of 3", "rejected for all views", "not a JSON object");
  }

  @ParameterizedTest
  @CsvSource({"TIMESTAMP, t, column t", "BIGINT, CAST(t AS TIMESTAMP), of view v"})
  void secondsBesideNumbersOfNoUnitAreRefused(String type, String time, String expectedSubject)
      throws JobFileException {
    String job =
        """
        CREATE SOURCE s (t %s) WITH (bootstrap_servers = 'h:1', topic = 't', timestamp_unit = '${unit}');
        CREATE MATERIALIZED VIEW v AS SELECT MAX(%s) FROM s GROUP BY 'all';
        """
            .formatted(type, time);
    SampleCheck detected = new SampleCheck(JobCompiler.compileJob(job, Map.of("unit", "auto")));
    SampleCheck stated =
        new SampleCheck(JobCompiler.compileJob(job, Map.of("unit", "milliseconds")));
    for (SampleCheck check : List.of(detected, stated)) {
      List.of("{'t':1000000000}", "{'t':0}", "{'t':-1}")
          .forEach(record -> addRecord(check, record));
      assertThat(check.findRefusal(1_000_000_000_000L)).isEmpty();
      addRecord(check, "{'t':900000000}");
    }

    assertThat(detected.findRefusal(1_000_000_000_000L).orElseThrow())
        .contains(expectedSubject, "timestamp_unit");
    assertThat(stated.findRefusal(1_000_000_000_000L)).isEmpty();
    IntStream.range(0, 100).forEach(index -> addRecord(detected, "{'t':1000000000}"));
    assertThat(detected.findRefusal(1_000_000_000_000L)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "auto, 1000000000, true",
    "auto, 2027010612, true",
    "auto, 1500000000, false",
    "auto, 1850000000, false",
    "auto, 1000000000000, false",
    "seconds, 1000000000, false"
  })
  void detectedSecondsFarFromThePresentAreRefused(String unit, long time, boolean isRefused)
      throws JobFileException {
    String job =
        """
        CREATE SOURCE s (t TIMESTAMP) WITH (bootstrap_servers = 'h:1', topic = 't', timestamp_unit = '${unit}');
        CREATE MATERIALIZED VIEW v AS SELECT MAX(t) FROM s GROUP BY 'all';
        """;
    SampleCheck check = new SampleCheck(JobCompiler.compileJob(job, Map.of("unit", unit)));
    long nowMillis = Instant.parse("2027-01-06T00:00:00Z").toEpochMilli();

    addRecord(check, "{'t':" + time + "}");
    assertThat(check.findRefusal(nowMillis).isPresent()).isEqualTo(isRefused);
    addRecord(check, "{'t':" + nowMillis / 1000 + "}");
    assertThat(check.findRefusal(nowMillis)).isEmpty();
  }

  @Test
  void distantSecondsBesideAnotherUnitAreAccepted() throws JobFileException {
    String job =
        """
        CREATE SOURCE s (t TIMESTAMP, expiry TIMESTAMP) WITH (bootstrap_servers = 'h:1', topic = 't');
        CREATE MATERIALIZED VIEW v AS SELECT MAX(t) AS a, MAX(expiry) AS b FROM s GROUP BY 'all';
        """;
    SampleCheck check = new SampleCheck(JobCompiler.compileJob(job, Map.of()));

    addRecord(check, "{'t':'2027-01-06','expiry':1930000000}");
    assertThat(check.findRefusal(1_799_238_000_000L)).isPresent();
    addRecord(check, "{'t':1799238000000}");
    assertThat(check.findRefusal(1_799_238_000_000L)).isEmpty();
  }

  @Test
  void fieldThatNoElementHasIsNamed() throws JobFileException {
    String job =
        """
        CREATE SOURCE s (tags ARRAY<VARCHAR>, notes ARRAY<ROW<body VARCHAR>>,
          lines ARRAY<ROW<item VARCHAR, qty BIGINT, parts ARRAY<ROW<id BIGINT>>>>)
        WITH (bootstrap_servers = 'h:1', topic = 't');
        CREATE MATERIALIZED VIEW v AS SELECT SUM(line.qty) FROM s, UNNEST(lines) AS line GROUP BY item;
        """;
    SampleCheck check = new SampleCheck(JobCompiler.compileJob(job, Map.of()));

    addRecord(check, "{'tags':['a'],'notes':[],'lines':[{'quantity':1,'parts':[{'no':1}]}]}");
    addRecord(check, "{'lines':[null,{'item':'a'}]}");

    assertThat(check.listWarnings())
        .containsExactly(
            "none of 2 sampled records of topic 't' has a field for columns lines[].qty, lines[].parts[].id");
  }

  @Test
  void viewsRetainNothingOfARecord() throws JobFileException {
    SampleCheck check = new SampleCheck(JobCompiler.compileJob(JOB, Map.of()));

    WeakReference<byte[]> record = addRecord(check, "{'shop':'a','qty':1}");
    System.gc();

    assertThat(record.refersTo(null)).isTrue();
    assertThat(check.listWarnings()).isEmpty();
  }

  private static WeakReference<byte[]> addRecord(SampleCheck check, String record) {
    byte[] value = record.replace('\'', '"').getBytes(UTF_8);
    check.addRecord(value);
    return new WeakReference<>(value);
  }

  private static List<String> checkSample(String... records) throws JobFileException {
    SampleCheck check = new SampleCheck(JobCompiler.compileJob(JOB, Map.of()));
    for (String record : records) {
      addRecord(check, record);
    }
    return check.listWarnings();
  }
}

package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.record.SampleCheck;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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

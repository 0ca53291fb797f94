package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.RecordEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Golden cases of which views get a record (R1). */
class ViewRejectionTest {
  private static final String JOB =
      """
      CREATE SOURCE s (shop VARCHAR NOT NULL, ts TIMESTAMP, amount BIGINT, qty BIGINT, tag VARCHAR,
                       paid BOOLEAN, unused BIGINT, buyer ROW(age BIGINT))
      WITH (bootstrap_servers = 'h:1', topic = 't', strict_types = '${strict}');
      CREATE MATERIALIZED VIEW revenue AS SELECT shop, SUM(amount) FROM s GROUP BY shop;
      CREATE MATERIALIZED VIEW prices AS SELECT shop, MIN(amount / qty) FROM s GROUP BY shop;
      CREATE MATERIALIZED VIEW daily AS
      SELECT window_start FROM TUMBLE(s, ts, INTERVAL '1' DAY) GROUP BY window_start;
      CREATE MATERIALIZED VIEW tags AS
      SELECT tag, MAX(buyer.age) FILTER (WHERE paid) FROM s GROUP BY tag;
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "qty":0                         | revenue daily tags
          "qty":"many"                    | revenue daily tags
          "ts":null                       | revenue prices tags
          "ts":"01/06/2027","qty":0       | revenue tags
          "amount":0.5                    | daily tags
          "tag":true                      | revenue prices daily
          "tag":"cut \\ud83d"             | revenue prices daily
          "paid":"yes"                    | revenue prices daily
          "unused":[]                     | revenue prices daily tags
          "buyer":7,"paid":false          | revenue prices daily tags
          "buyer":7,"paid":true           | revenue prices daily
          "shop":1.5                      | ''
          """)
  void failureRejectsTheRecordOnlyForTheViewsThatNeedTheValue(String members, String expectedViews)
      throws JobFileException {
    assertThat(listReceivingViews(members, InputRules.V2, false)).isEqualTo(expectedViews);
    assertThat(listReceivingViews(members, InputRules.V2, true)).isEmpty();
    assertThat(listReceivingViews(members, InputRules.V1, false)).isEmpty();
  }

  @Test
  void oversizedKeyRejectsTheRecordOnlyForItsView() throws JobFileException {
    assertThat(listReceivingViews("\"tag\":\"" + "x".repeat(16_385) + '"', InputRules.V2, false))
        .isEqualTo("revenue prices daily");
  }

  /** Evaluates a valid record in which {@code members} override, and then the valid one itself. */
  private static String listReceivingViews(String members, InputRules rules, boolean strictTypes)
      throws JobFileException {
    JobPlan plan = JobCompiler.compileJob(JOB, Map.of("strict", Boolean.toString(strictTypes)));
    RecordEvaluator evaluator = new RecordEvaluator(plan, rules);
    List<Integer> views = evaluateRecord(evaluator, "," + members);
    assertThat(evaluateRecord(evaluator, "")).containsExactly(0, 1, 2, 3);
    return String.join(" ", views.stream().map(view -> plan.views().get(view).name()).toList());
  }

  private static List<Integer> evaluateRecord(RecordEvaluator evaluator, String suffix) {
    byte[] record =
        ("{\"shop\":\"a\",\"ts\":0,\"amount\":1000,\"qty\":1" + suffix + "}").getBytes(UTF_8);
    List<Integer> views = new ArrayList<>();
    String reason =
        evaluator.evaluateRecord(
            record, 0, record.length, (view, key, offset, length, delta, blobs) -> views.add(view));
    long receivingViews = views.stream().mapToLong(view -> 1L << view).sum();
    assertThat(evaluator.getRejectingViews()).isEqualTo(0b1111 - receivingViews);
    assertThat(reason == null).isEqualTo(views.size() == 4);
    return views;
  }
}

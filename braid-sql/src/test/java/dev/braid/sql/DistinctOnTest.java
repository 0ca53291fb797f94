package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.record.RecordLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DistinctOnTest {
  private static final String SOURCE =
      """
      CREATE SOURCE s (id VARCHAR NOT NULL, shop BIGINT NOT NULL, n BIGINT) WITH (bootstrap_servers = 'h:1', topic = 'in');
      CREATE VIEW plain AS SELECT * FROM s;
      """;
  private static final String VIEW = "CREATE MATERIALIZED VIEW v WITH (retention = '1 hour') AS ";
  private static final String SINK =
      "CREATE SINK o FROM v WITH (bootstrap_servers = 'h:1', topic = 'out');";

  @Test
  void deltaHasTheIdAndTheUnchangedRecord() throws Exception {
    JobPlan compiled =
        JobCompiler.compileJob(
            SOURCE + VIEW + "SELECT DISTINCT ON (e.shop, id) * FROM s AS e WHERE n > 0;" + SINK,
            Map.of());
    ObjectMapper mapper = new ObjectMapper();
    JobPlan plan = mapper.readValue(mapper.writeValueAsString(compiled), JobPlan.class);
    assertThat(plan).isEqualTo(compiled);
    RecordEvaluator evaluator = new RecordEvaluator(plan, InputRules.V2);
    String record = " {\"id\":\"a\", \"shop\":7, \"n\":1, \"undeclared\":[1.50]}";

    assertThat(evaluateRecord(evaluator, record)).containsExactly("[7,\"a\"]", record);
    assertThat(evaluateRecord(evaluator, record.replace(":1,", ":0,"))).isEmpty();
    assertThat(evaluateRecord(evaluator, "{\"shop\":7,\"n\":1}"))
        .containsExactly("column id is NOT NULL, but its field is missing");
    assertThat(evaluateRecord(evaluator, record + " ".repeat(RecordLimits.MAX_COPIED_RECORD_BYTES)))
        .containsExactly("in view v: the record exceeds the limit of 524288 bytes for DISTINCT ON");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          VIEW SELECT DISTINCT ON (n) * FROM s; SINK | must be a column with NOT NULL
          VIEW SELECT DISTINCT ON (LOWER(id)) * FROM s; SINK | must be a column with NOT NULL
          VIEW SELECT DISTINCT ON (id) id, n FROM s; SINK | passes whole records on unchanged
          VIEW SELECT DISTINCT ON (id) * FROM plain; SINK | must select directly from the source s
          VIEW SELECT DISTINCT ON (id) * FROM s ORDER BY n; SINK | no other clause than WHERE
          VIEW SELECT DISTINCT * FROM s; SINK | to remove duplicate records, write
          VIEW SELECT DISTINCT ON (id) * FROM s; | needs exactly one sink, but has 0
          VIEW SELECT DISTINCT ON (id) * FROM s; SINK CREATE SINK p FROM v WITH (bootstrap_servers = 'h:1', topic = 'p') | but has 2
          VIEW SELECT DISTINCT ON (id) * FROM s; SINK CREATE MATERIALIZED view w AS SELECT n FROM s GROUP BY n | no other kind of view
          CREATE MATERIALIZED view v AS SELECT DISTINCT ON (id) * FROM s; SINK | needs a retention
          """)
  void unsupportedFormIsRefused(String statements, String message) {
    String job = SOURCE + statements.replace("; SINK", ";" + SINK).replaceFirst("^VIEW", VIEW);

    assertThatThrownBy(() -> JobCompiler.compileJob(job, Map.of()))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(message);
  }

  /** Returns the key and the blob of the delta, or the reason for the rejection. */
  private static List<String> evaluateRecord(RecordEvaluator evaluator, String record) {
    List<String> texts = new ArrayList<>();
    byte[] bytes = ("--" + record).getBytes(UTF_8);
    String reason =
        evaluator.evaluateRecord(
            bytes,
            2,
            bytes.length - 2,
            (view, key, offset, length, delta, blobs) -> {
              texts.add(new String(key, offset, length, UTF_8));
              texts.add(new String(blobs[0], UTF_8));
            });
    return reason == null ? texts : List.of(reason);
  }
}

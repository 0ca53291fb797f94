package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.plan.InputRules;
import dev.braid.core.record.RecordEvaluator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArrayTest {
  private static final String COLUMNS =
      "k VARCHAR, ts TIMESTAMP, tags ARRAY<VARCHAR>, lines ARRAY<ROW<item VARCHAR, qty BIGINT, parts ARRAY<BIGINT>>>";
  private static final String TOTALS =
      "SELECT item, SUM(line.qty) AS qty FROM s CROSS JOIN UNNEST(lines) AS line GROUP BY item";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ARRAY<ROW<year INT, `a.b` ARRAY<TEXT>>>",
        "array < row < year INT, \"a.b\" TEXT[] > > NOT NULL",
        "ARRAY(ROW(year INT, `a.b` TEXT ARRAY))",
        "STRUCT<year INT NOT NULL, `a.b` ARRAY<TEXT NOT NULL>> ARRAY"
      })
  void eachSpellingOfATypeReadsTheSameElements(String type) throws Exception {
    LocalView view =
        new LocalView(
            "order " + type,
            "SELECT order[2].year AS y, CAST(s.order[order[1].year].\"a.b\"[1] AS TEXT) AS t FROM s GROUP BY 1, 2");

    assertThat(
            addRecord(
                view, "{'order': [ {'year':2} , {'YEAR':'7','x':[']'],'a.b':['\\u00e9']} ] }"))
        .isNull();

    assertRows(view, "{'y':7,'t':'é','version':1}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [{'item':'a','qty':1},{'item':'b','qty':'x'}] | column lines[].qty is BIGINT
          [{'item':'a','qty':1},5] | needs an object in field 'lines[]'
          {'item':'a'} | column lines is ARRAY, but got an object
          '[]' | column lines is ARRAY, but got a string
          [{'item':'a','qty':1},] | invalid JSON
          """)
  void recordWithAnInvalidElementCountsNoElement(String lines, String expectedReason)
      throws Exception {
    LocalView view = new LocalView(COLUMNS, TOTALS);

    assertThat(addRecord(view, "{'lines':" + lines + "}")).contains(expectedReason);
    assertThat(addRecord(view, "{'lines':[{'item':'c','qty':2,'parts':'unused'},{'item':'c'}]}"))
        .isNull();

    assertRows(view, "{'item':'c','qty':2,'version':2}");
  }

  @Test
  void valueThatWhereExcludesCannotRejectTheRecord() throws Exception {
    LocalView view =
        new LocalView(
            COLUMNS,
            "SELECT item, SUM(6 / qty) AS n FROM s, UNNEST(lines) WHERE k = 'cart' AND item <> 'free' GROUP BY 1");

    assertThat(addRecord(view, "{'k':'click','lines':5}")).isNull();
    assertThat(
            addRecord(view, "{'k':'cart','lines':[{'item':'a','qty':2},{'item':'free','qty':0}]}"))
        .isNull();
    assertThat(addRecord(view, "{'k':'cart','lines':[{'item':'a','qty':2},{'item':'b','qty':0}]}"))
        .contains("division by zero");
    assertThat(addRecord(view, "{'k':{},'lines':[{'item':'a','qty':2}]}")).contains("column k");

    assertRows(view, "{'item':'a','n':3,'version':1}");
  }

  @ParameterizedTest
  @CsvSource({"false, '', 1, 1 1 2", "false, NOT NULL, 3, 2", "true, '', 7, ''"})
  void invalidElementRejectsTheViewsThatNeedIt(
      boolean isStrict, String constraint, long expectedViews, String expectedDeltas)
      throws Exception {
    String job =
        """
        CREATE SOURCE s (lines ARRAY<ROW<qty BIGINT %s>>) WITH (bootstrap_servers = 'h:1', topic = 't', strict_types = %s);
        CREATE MATERIALIZED VIEW a AS SELECT SUM(qty) FROM s, UNNEST(lines) GROUP BY 'all';
        CREATE MATERIALIZED VIEW b AS SELECT COUNT(*) FROM s, UNNEST(lines) GROUP BY 'all';
        CREATE MATERIALIZED VIEW c AS SELECT COUNT(*) FROM s GROUP BY 'all';
        """
            .formatted(constraint, isStrict);
    RecordEvaluator evaluator =
        new RecordEvaluator(JobCompiler.compileJob(job, Map.of()), InputRules.V2);
    byte[] record = "{\"lines\":[{\"qty\":1},{\"qty\":true}]}".getBytes(UTF_8);
    List<String> views = new ArrayList<>();

    evaluator.evaluateRecord(
        record,
        0,
        record.length,
        (view, key, offset, length, delta, blobs) -> views.add(Integer.toString(view)));

    assertThat(evaluator.getRejectingViews()).isEqualTo(expectedViews);
    assertThat(String.join(" ", views)).isEqualTo(expectedDeltas);
  }

  @Test
  void limitsOnLengthRowsAndBytesRejectTheWholeRecord() throws Exception {
    LocalView view =
        new LocalView(COLUMNS, "SELECT COUNT(*) FROM s, UNNEST(tags) tag GROUP BY tag");
    LocalView pairs =
        new LocalView(
            COLUMNS, "SELECT COUNT(*) FROM s, UNNEST(tags) a, UNNEST(tags) b GROUP BY a, b");
    LocalView windows =
        new LocalView(
            COLUMNS,
            "SELECT COUNT(*) FROM HOP(s, ts, INTERVAL '1' MINUTE, INTERVAL '1' DAY), UNNEST(tags) tag GROUP BY tag, window_start");

    assertThat(addTags(view, 10_000, "a")).isNull();
    assertThat(addTags(view, 10_001, "a"))
        .contains("column tags exceeds the limit of 10000 elements");
    assertThat(addTags(view, 1100, "a".repeat(1000))).contains("limit of 1048576 bytes");
    assertThat(addTags(pairs, 100, "a")).isNull();
    assertThat(addTags(pairs, 101, "a")).contains("limit of 10000 rows");
    assertThat(addTags(windows, 30, "a")).isNull();
    assertThat(addTags(windows, 40, "a")).contains("limit of 1048576 bytes");

    assertRows(view, "{'count':10000,'version':10000}");
    assertRows(pairs, "{'count':10000,'version':10000}");
    assertThat(windows.takeRows()).hasSize(1440).containsOnly("{\"count\":30,\"version\":30}");
  }

  @Test
  void connectSchemaAppliesOnlyToTheElementsOfItsOwnRecord() throws Exception {
    LocalView view =
        new LocalView(
            "lines ARRAY<ROW<days ARRAY<VARCHAR>>>",
            "SELECT d FROM s, UNNEST(lines) l, UNNEST(days) d GROUP BY d");
    String envelope =
        "{'schema':{'fields':[{'field':'lines','items':{'fields':[{'field':'days','items':{'name':'io.debezium.time.Date'}}]}}]},'payload':{'lines':[{'days':[1]}]}}";

    for (String record : List.of(envelope, "{'lines':[{'days':[1]}]}", envelope)) {
      assertThat(addRecord(view, record)).isNull();
    }

    assertRows(view, "{'d':'1','version':1}", "{'d':'1970-01-02','version':2}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT tags FROM s GROUP BY 1 | 'tags' is an ARRAY
          SELECT lines[1] AS c FROM s GROUP BY 1 | must name a field of the element, such as item, qty
          SELECT tags[1].x AS c FROM s GROUP BY 1 | the elements are of type VARCHAR
          SELECT tags[k] AS c FROM s GROUP BY 1 | expected a value of type BIGINT
          SELECT tags[] AS c FROM s GROUP BY 1 | syntax error at ']'
          SELECT tags[1:2] AS c FROM s GROUP BY 1 | line 1
          SELECT tags[1 AS c FROM s GROUP BY 1 | the bracket is never closed
          SELECT tags[1] AS c FROM s GROUP BY k | must be in GROUP BY
          SELECT ordinality FROM s, UNNEST(tags) WITH ORDINALITY GROUP BY k | must be in GROUP BY
          SELECT k FROM s, UNNEST(k) GROUP BY k | expected an ARRAY column
          SELECT k FROM s, UNNEST(tags) k GROUP BY k | ambiguous; write one of s.k, k.k
          SELECT k FROM s, UNNEST(tags) s GROUP BY k | is used twice
          SELECT k FROM s, UNNEST(tags, lines) GROUP BY k | UNNEST takes one array
          SELECT k FROM s, UNNEST(lines) l(a) GROUP BY k | but its UNNEST has 3
          SELECT k FROM s LEFT JOIN UNNEST(tags) t ON t = k GROUP BY k | needs ON TRUE
          """)
  void wrongQueryIsRefused(String query, String expectedReason) {
    assertThatThrownBy(() -> new LocalView(COLUMNS, query))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(expectedReason);
  }

  @Test
  void deeplyNestedTypeIsRefused() {
    for (String type : List.of("ARRAY<".repeat(20_000), "INT" + "[]".repeat(20_000))) {
      assertThatThrownBy(() -> new LocalView("c " + type, TOTALS))
          .hasMessageContaining("nested deeper than 16");
    }
  }

  private static String addTags(LocalView view, int count, String tag) {
    return addRecord(
        view,
        "{'ts':1799238000,'tags':['" + String.join("','", Collections.nCopies(count, tag)) + "']}");
  }

  private static String addRecord(LocalView view, String record) {
    return view.addRecord(record.replace('\'', '"'));
  }

  private static void assertRows(LocalView view, String... expectedRows) {
    assertThat(view.takeRows()).map(row -> row.replace('"', '\'')).containsExactly(expectedRows);
  }
}

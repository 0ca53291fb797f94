package dev.braid.server.imports;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.DerivedColumnCheck;
import dev.braid.core.record.ImportedRow;
import dev.braid.core.record.ImportedRowParser;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.record.RowFormatter;
import dev.braid.sql.JobCompiler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The import of a generated view's export gives the same rows, also after more events, or is
 * refused with a column's name.
 */
class ExportRoundTripTest {
  private static final int SEED_COUNT = 1_500;
  private static final Pattern CHOICE = Pattern.compile("<([^<>]*)>");

  private static final String SOURCE =
      """
      CREATE SOURCE s (k VARCHAR, j VARCHAR NOT NULL, n BIGINT, m BIGINT NOT NULL, p DECIMAL(10, 2),
        t TIMESTAMP NOT NULL, u TIMESTAMP, b BOOLEAN)
      WITH (bootstrap_servers = 'kafka.invalid:9092', topic = 't');
      """;

  /** Each has the view's options, its first columns and its end. */
  private static final List<String> VIEWS =
      List.of(
          "AS SELECT k, %s FROM s GROUP BY k",
          "AS SELECT b, p, %s FROM s GROUP BY p, b",
          "AS SELECT k AS j, j AS k, %s FROM s GROUP BY k, j",
          "AS SELECT COALESCE(k, 'a') AS <k;K;other>, %s FROM s GROUP BY k",
          "AS SELECT UPPER(j) AS j, <j AS original,;> %s FROM s GROUP BY j",
          "AS SELECT UPPER(k) AS k, %s FROM s GROUP BY UPPER(k)",
          "AS SELECT DATE_TRUNC('day', u) AS d, %s FROM s GROUP BY DATE_TRUNC('day', u)",
          "DISTRIBUTED BY (j) AS SELECT j, k, %s FROM s GROUP BY j, k",
          "AS SELECT j, <window_start;window_start, window_end;window_end AS window_start>, %s FROM <TUMBLE(s, t,;HOP(s, t, INTERVAL '30' MINUTE,;TUMBLE(s, t AT TIME ZONE 'Asia/Tokyo',> INTERVAL '1' HOUR) GROUP BY j, window_start, window_end");

  /** {@code #} is an argument and {@code ~} a filter. Columns of one view mostly share both. */
  private static final List<String> COLUMNS =
      List.of(
          "COUNT(<*;#>)~",
          "COUNT(*)",
          "SUM(#)~",
          "SUM(#)~",
          "COALESCE(SUM(#)~, <0;0;-1>)",
          "COALESCE(SUM(#)~, <0;-1>) + 1",
          "SUM(#)~ <* 2;/ 100.0;IS NULL;/ COUNT(*)>",
          "AVG(#)~",
          "<MIN;MAX>(<#;k;u>)~",
          "MAX(#)~ - MIN(#)~");

  private static final String EVENT =
      """
      {"k": <null;"a";"A";"";"NULL";"\\ufffd \\ud83d\\udfff">, "j": <"x";"X";" y">, "n": <null;null;0;-1;7>, "m": <0;-3;9000000000000000000>,
      "p": <null;0;19.9>, "t": <1799238000123;1799248000000>, "u": <null;0;1799238000123;"1969-01-01";"2127-01-06";"2027-01-06">, "b": <null;true;false>}""";

  private record Row(long[] words, byte[][] blobs) {}

  @Test
  void importedExportEqualsTheOriginalOrIsRefused() throws Exception {
    int importedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      importedCount += compareImport(seed) ? 1 : 0;
    }
    assertThat(importedCount).isGreaterThan(SEED_COUNT / 5);
  }

  /** Returns false if the import was refused. */
  private static boolean compareImport(int seed) throws Exception {
    Random random = new Random(seed);
    String sql = "CREATE MATERIALIZED VIEW v " + generateView(random);
    JobPlan plan = JobCompiler.compileJob(SOURCE + sql, Map.of(), null);
    Map<String, Row> original = new TreeMap<>();
    addEvents(plan, generateEvents(random), original);
    String export = formatRows(plan, original);
    Map<String, Row> imported;
    try {
      imported = importRows(plan, export);
    } catch (IllegalArgumentException refusal) {
      assertThat(refusal.getMessage())
          .as("seed %d: %s", seed, sql)
          .containsPattern("\\bc\\d\\b|column (k|j|window_start)\\b|^d is");
      return false;
    }
    assertThat(formatRows(plan, imported)).as("seed %d: %s", seed, sql).isEqualTo(export);
    List<String> laterEvents = generateEvents(random);
    addEvents(plan, laterEvents, original);
    addEvents(plan, laterEvents, imported);
    assertThat(formatRows(plan, imported))
        .as("seed %d after more events: %s", seed, sql)
        .isEqualTo(formatRows(plan, original));
    return true;
  }

  private static String generateView(Random random) {
    String argument = expandChoices("<n;m;p>", random);
    String filter = expandChoices("<; FILTER (WHERE b)>", random);
    String columns =
        IntStream.range(0, 1 + random.nextInt(4))
            .mapToObj(
                index ->
                    COLUMNS
                            .get(random.nextInt(COLUMNS.size()))
                            .replace("#", random.nextInt(8) == 0 ? "n" : argument)
                            .replace("~", random.nextInt(8) == 0 ? "" : filter)
                        + " AS c"
                        + index)
            .collect(Collectors.joining(", "));
    return expandChoices(VIEWS.get(random.nextInt(VIEWS.size())).formatted(columns), random);
  }

  private static List<String> generateEvents(Random random) {
    return IntStream.range(0, 1 + random.nextInt(12))
        .mapToObj(index -> expandChoices(EVENT, random))
        .toList();
  }

  private static String expandChoices(String template, Random random) {
    return CHOICE
        .matcher(template)
        .replaceAll(
            choice -> {
              String[] options = choice.group(1).split(";", -1);
              return Matcher.quoteReplacement(options[random.nextInt(options.length)]);
            });
  }

  private static void addEvents(JobPlan plan, List<String> events, Map<String, Row> rows) {
    ViewPlan view = plan.views().get(0);
    RecordEvaluator evaluator = new RecordEvaluator(plan, InputRules.V4);
    for (String event : events) {
      byte[] record = event.getBytes(UTF_8);
      String rejection =
          evaluator.evaluateRecord(
              record,
              0,
              record.length,
              (viewIndex, key, offset, length, words, blobs) ->
                  rows.merge(
                      new String(key, offset, length, ISO_8859_1),
                      new Row(words.clone(), blobs.clone()),
                      (row, delta) -> {
                        view.layout().merge(row.words(), 0, delta.words(), 0);
                        view.layout().mergeBlobs(row.blobs(), delta.blobs(), 0);
                        return row;
                      }));
      assertThat(rejection).isNull();
    }
  }

  private static String formatRows(JobPlan plan, Map<String, Row> rows) {
    ViewPlan view = plan.views().get(0);
    RowFormatter formatter = new RowFormatter(view);
    ByteWriter json = new ByteWriter();
    rows.forEach(
        (key, row) -> {
          byte[][] results = Arrays.copyOf(row.blobs(), row.blobs().length);
          view.layout().computeResults(results);
          json.writeByte('{');
          formatter.writeFields(
              key.getBytes(ISO_8859_1), 0, key.length(), row.words(), results, json);
          json.writeByte('}');
          json.writeByte('\n');
        });
    return new String(json.toByteArray(), UTF_8);
  }

  private static Map<String, Row> importRows(JobPlan plan, String export) throws IOException {
    ImportedRowParser parser = new ImportedRowParser(plan.views().get(0), plan.source());
    RowReader reader =
        RowReader.openReader(new ByteArrayInputStream(export.getBytes(UTF_8)), parser);
    Map<String, Row> rows = new TreeMap<>();
    for (RowReader.Row text; (text = reader.readRow()) != null; ) {
      ImportedRow row = parser.parseRow(text.decodeValues(), reader.permitsDecimalComma());
      String[] values = text.decodeValues();
      assertThatNoException()
          .isThrownBy(
              () ->
                  new DerivedColumnCheck(plan.views().get(0), parser).checkRow(row, values, false));
      rows.put(new String(row.key(), ISO_8859_1), new Row(row.words(), row.blobs()));
    }
    return rows;
  }
}

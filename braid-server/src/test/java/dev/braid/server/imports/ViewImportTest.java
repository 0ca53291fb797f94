package dev.braid.server.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.aggregate.OwnedRowLayout;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.RowFormatter;
import dev.braid.core.routing.KeyRouter;
import dev.braid.sql.JobCompiler;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.format.SortedRunWriter;
import dev.braid.state.table.Blobs;
import dev.braid.testsupport.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports files, and formats the stored rows as a read would. */
class ViewImportTest {
  private static final String COUNTERS =
      "SELECT k, COUNT(*) FILTER (WHERE n > 0) AS clicks, COALESCE(SUM(n), 0) AS total FROM s GROUP BY k";
  private static final String HEADER = "k,clicks,total,version\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "k,clicks,total,version\né,1,-5,2\n\"a,\"\"b\",0,1200,3\n",
        "\uFEFFVersion; K ;note;CLICKS;total;;\r\n2;é;x;1;-5;;\r\n;;;;;;\r\n3;\"a,\"\"b\";\"two\r\nlines\";0;1200,00;;\r\n\r\n",
        "Totals of 2026\n\nk\tclicks\ttotal\tversion\né\t 1 \t-5.0\t2\n\"a,\"\"b\"\t\"0\"\t+1200\t3\n",
        "k,clicks,total,version\ré,1,-5,2\r\"a,\"\"b\",0,1200,3\r",
        "\uFEFF{\"k\":\"\\u00e9\",\"clicks\":1,\"total\":\"-5\",\"version\":2,\"x\":{\"k\":[1]}}\r\n\n{\"version\":3,\"k\":\"a,\\\"b\",\"clicks\":0,\"total\":1200}"
      })
  void savedFormsGiveTheSameRows(String text) throws Exception {
    for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16)) {
      assertThat(importRows(COUNTERS, text.getBytes(charset)))
          .containsExactlyInAnyOrder(
              "\"k\":\"é\",\"clicks\":1,\"total\":-5,\"version\":2",
              "\"k\":\"a,\\\"b\",\"clicks\":0,\"total\":1200,\"version\":3");
    }
  }

  @Test
  void everyImportableAggregateReadsBackAsExported() throws Exception {
    String view =
        """
        SELECT k, flag, COUNT(*) AS events, SUM(n) AS total, SUM(price) AS paid, COUNT(price) AS prices,
          MIN(n) AS low, MAX(price) AS high, MIN(name) AS first_name, MAX(ts) AS last_time,
          MAX(price) - MIN(n) AS spread
        FROM s GROUP BY k, flag""";
    List<String> rows =
        List.of(
            "\"k\":\"a\",\"flag\":true,\"events\":9,\"total\":-36893488147419103232,\"paid\":19.90,\"prices\":2,\"low\":-7,\"high\":10.00,\"first_name\":\"\",\"last_time\":1799238000123,\"spread\":17.00,\"version\":9",
            "\"k\":\"b\",\"flag\":false,\"events\":2,\"total\":9223372036854775808,\"paid\":0.00,\"prices\":1,\"low\":0,\"high\":0.00,\"first_name\":\"x\",\"last_time\":0,\"spread\":0.00,\"version\":2",
            "\"k\":\"a\",\"flag\":null,\"events\":1,\"total\":null,\"paid\":null,\"prices\":0,\"low\":null,\"high\":null,\"first_name\":null,\"last_time\":null,\"spread\":null,\"version\":1");
    String lines = rows.stream().map(row -> "{" + row + "}\n").collect(Collectors.joining());
    assertThat(importRows(view, lines)).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(
            importRows(
                view,
                "k;flag;events;total;paid;prices;low;high;first_name;last_time\na;TRUE;9;-36893488147419103232;19,9;2;-7;10;\"\";2027-01-06T12:20:00.123Z\na;;1;;;0;;;;\n"))
        .containsExactlyInAnyOrder(rows.get(0), rows.get(2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      b,1,1.23457E+11,2 | total is '1.23457E+11', which may be rounded
      b,1,"1,200",2     | total is '1,200', but must be a number without thousands separators
      b,1,1.000,2       | total is '1.000', which may have a thousands separator
      b,1,1.5,2         | total is '1.5', but must be an integer
      b,1,,2            | total is NULL, but that column always has a number
      b,3,1,2           | clicks is '3', but a count must be from 0 to the row's version, 2
      b,0,0,0           | version is '0', but must be the row's number of events
      ,1,1,1            | k is NULL, but that key column is NOT NULL
      b,1,1             | the row has 3 cells, but the header has 4
      b,1,1,200,2       | the row has 5 cells, but the header has 4
      b,1,1,"2          | the row is not valid CSV
      a,1,1,1           | the row repeats the key of line 2
      """)
  void invalidRowIsNamedByItsLine(String row, String expectedMessage) {
    assertThatThrownBy(
            () ->
                importRows(
                    COUNTERS, HEADER + "a,1,1,1\n\n\"two\nlines\",1,1,1\n" + row + "\nz,1,1,1\n"))
        .isInstanceOf(ImportException.class)
        .hasMessageContaining("rows:6: " + expectedMessage)
        .hasMessageNotContaining("rows:7");
  }

  @Test
  void invalidFilesNameTheirCause() {
    assertThatThrownBy(() -> importRows(COUNTERS, "k,clicks,total\na,1,1\n"))
        .hasMessageContaining("rows:1: in the CSV header: missing column version");
    assertThatThrownBy(() -> importRows(COUNTERS, "k,clicks,total,version,K\n"))
        .hasMessageContaining("column k occurs twice");
    assertThatThrownBy(() -> importRows(COUNTERS, "[\n{\"k\":1}]"))
        .hasMessageContaining("rows:1: the line is not a JSON object");
    assertThatThrownBy(() -> importRows(COUNTERS, "")).hasMessageContaining("the file is empty");
    assertThatThrownBy(
            () ->
                importRows(COUNTERS, (HEADER + "é,1,1,1\n").getBytes(StandardCharsets.ISO_8859_1)))
        .hasMessageContaining("rows:2: the text is not UTF-8");
    assertThatThrownBy(
            () ->
                importRows(
                    COUNTERS, "{\"k\":\"a\"}\n{\"k\":\n[]\n{\"k\":{}}\n" + "x".repeat(2 << 20)))
        .hasMessageContainingAll(
            "rows:1: missing columns version, clicks, total",
            "rows:2: the line is not valid JSON",
            "rows:3: the line is not a JSON object",
            "rows:4: k is an object",
            "rows:5: the line exceeds");
    assertThatThrownBy(() -> importRows(COUNTERS, HEADER + "a,x,1,1\n".repeat(50_000)))
        .hasMessageContainingAll("rows:2:", "rows:21:", "and more")
        .hasMessageNotContaining("rows:22:");
    assertThatThrownBy(
            () -> importRows("SELECT k, COUNT(*) AS c FROM s GROUP BY k", "k,c,version\na,2,3\n"))
        .hasMessageContaining("c is '2', but must equal version");
  }

  @Test
  void windowMustStartAtABoundary() throws Exception {
    String view =
        "SELECT k, window_start, COUNT(*) AS c FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY k, window_start";
    assertThat(importRows(view, "k,window_start,c\na,1970-01-01T01:00:00Z,4\n"))
        .singleElement()
        .asString()
        .contains("\"window_start\":3600000", "\"c\":4");
    assertThatThrownBy(() -> importRows(view, "k,window_start,c\na,1799238000123,4\n"))
        .hasMessageContaining(
            "window_start is '1799238000123', but no window of view v starts then");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      AVG(n)                   | depends on a SUM that is no column
      APPROX_COUNT_DISTINCT(n) | needs the state of a sketch
      LATEST(name, ts)         | needs the time or the order of its value
      MAX_BY(n, price)         | needs the time or the order of its value
      """)
  void aggregateWhoseStateNoColumnHoldsIsRefused(String aggregate, String expectedReason) {
    assertThatThrownBy(() -> importRows("SELECT k, " + aggregate + " AS x FROM s GROUP BY k", ""))
        .hasMessageContaining("cannot import view v, because column x " + expectedReason);
  }

  @Test
  void averageNeedsItsSumAndItsCount() throws Exception {
    assertThatThrownBy(() -> importRows("SELECT k, SUM(n) AS t, AVG(n) AS x FROM s GROUP BY k", ""))
        .hasMessageContaining("depends on a COUNT");
    assertThat(
            importRows(
                "SELECT k, SUM(n) AS t, COUNT(n) AS c, AVG(n) AS x FROM s GROUP BY k",
                "k,t,c,version\na,9,2,3\n"))
        .singleElement()
        .asString()
        .contains("\"x\":4.5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      k, COALESCE(SUM(n), 0) AS t, SUM(n) / 100.0 AS x | column x depends on a COUNT
      k, SUM(n) AS t, SUM(n) / COUNT(*) AS x           | column x depends on a COUNT
      k, SUM(LENGTH(k)) AS t, AVG(LENGTH(k)) AS x      | column x depends on a COUNT
      UPPER(k) AS K, COUNT(*) AS c                     | column k is not the grouping column
      """)
  void viewWhoseFileWouldMisleadIsRefused(String columns, String expectedReason) {
    assertThatThrownBy(() -> importRows("SELECT " + columns + " FROM s GROUP BY k", ""))
        .hasMessageContaining(expectedReason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"20270106", "1799193600", "1799193600000000", "46393", "2027010612"})
  void numberThatIsNoClearTimeIsRefused(String time) {
    String view = "SELECT ts, MIN(ts) AS low FROM s GROUP BY ts";
    assertThatThrownBy(
            () ->
                importRows(
                    view,
                    "ts,low,version\n%s,2027-01-06,1\n2027-01-06,%s,1\n".formatted(time, time)))
        .hasMessageContainingAll(
            "rows:2: ts is '%s', which may not be epoch milliseconds".formatted(time),
            "rows:3: low is '%s', which may not be epoch milliseconds".formatted(time));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      name,c/a,5/b,12                | rows:3: the last line has no line break
      name,c/a,5/b,7/Grand Total,12/ | rows:4: each count and sum of the row equals
      name,c/,12/a,5/b,7/            | rows:2: each count and sum of the row equals
      name,c/a,1/b,1/c,1/d,1/e,1/f,5/| rows:7: each count and sum of the row equals
      name,c/\\N,1/                   | rows:2: name is '\\N', which may be text or NULL
      name,c/NULL,1/                 | rows:2: name is 'NULL', which may be text or NULL
      c, name/1, Lisbon/             | rows:2: name is ' Lisbon', whose spaces may be padding
      name\tc/"a\t1/b"\t2/           | rows:2: a quote in this row is closed only in a later row
      name,c/a,x/                    | rows:2: c is 'x'
      """)
  void ambiguousCsvIsRefused(String lines, String expectedMessage) {
    assertThatThrownBy(
            () ->
                importRows(
                    "SELECT name, COUNT(*) AS c FROM s GROUP BY name", lines.replace('/', '\n')))
        .hasMessageContaining(expectedMessage);
  }

  /** The cases are a spreadsheet's, one with a single label, a rollup and a cube. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,x,1/a,y,2/a Total,x,3/b,x,4/b Total,x,4/",
        "a,x,1/a,y,2/a Ergebnis,x,3/b,x,4/b Ergebnis,x,4/Grand Total,x,7/",
        ",,7/a,,3/a,x,1/a,y,2/b,,4/b,x,4/",
        ",,7/a,,3/a,x,1/a,y,2/b,,4/b,x,4/,x,5/,y,2/"
      })
  void subtotalsAreRefused(String lines) {
    assertThatThrownBy(() -> importPairs(lines)).hasMessageContaining("are subtotals");
  }

  @Test
  void keysThatOnlyResembleSubtotalsAreImported() throws Exception {
    assertThat(importPairs("a,,3/b,,4/Total,x,1/a,x,5/b,x,6/b,y,1/")).hasSize(6);
    assertThat(importPairs("consumer,x,1/summer,x,1/a,x,1/b,x,1/")).hasSize(4);
  }

  @Test
  void subtotalsWithoutAKnownLabelAreRefused() {
    Throwable refusal =
        catchThrowable(() -> importPairs("a,x,1/a,y,2/a Ergebnis,x,3/b,x,4/b Ergebnis,x,4/"));

    ExpectedFailure.expectFailure(
        "An import can take an incomplete file, or subtotals without a known label",
        "the refusal",
        () -> assertThat(refusal).as("the refusal").isNotNull());
  }

  @Test
  void nestedSubtotalsOfOneKeyColumnAreRefused() throws Exception {
    String lines = "a,1/b,2/A Total,3/c,4/C Total,4/East Total,7/d,5/D Total,5/West Total,5/";

    assertThatThrownBy(() -> importNames(lines + "Grand Total,12/"))
        .hasMessageContaining("are subtotals");
    assertThat(importNames("Total Wine,5/Sum Ting,4/a,1/b,2/")).hasSize(4);
  }

  @Test
  void subtotalsBesideALabelledKeyAreRefused() {
    Throwable refusal =
        catchThrowable(() -> importNames("a,11/b,23/Food Total,34/Total Wine,7/Drinks Total,7/"));

    ExpectedFailure.expectFailure(
        "An import can take an incomplete file, or subtotals without a known label",
        "the refusal",
        () -> assertThat(refusal).as("the refusal").isNotNull());
  }

  private List<String> importNames(String lines) throws Exception {
    return importRows(
        "SELECT name, COUNT(*) AS c FROM s GROUP BY name", ("name,c/" + lines).replace('/', '\n'));
  }

  private List<String> importPairs(String lines) throws Exception {
    return importRows(
        "SELECT name, LOWER(name || k) AS item, COUNT(*) AS c FROM s GROUP BY 1, 2",
        ("name,item,c/" + lines).replace('/', '\n'));
  }

  @Test
  void derivedNumberThatTheOtherColumnsContradictIsRefused() throws Exception {
    String view =
        "SELECT k, COUNT(*) AS c, SUM(n) AS t, SUM(n) / 1.0 / COUNT(*) AS x FROM s GROUP BY k";
    assertThat(importRows(view, "k,c,t,x\na,3,20,6.67\nb,3,20,6\nc,4,20,\nd,9,20,n/a\n"))
        .hasSize(4);
    assertThatThrownBy(() -> importRows(view, "{\"k\":\"a\",\"c\":1003,\"t\":30,\"x\":10.000000}"))
        .hasMessageContaining("rows:1: x is '10.000000', but the row's other columns give 0.0299");
  }

  @Test
  void derivedValuesOfEveryTypeAreCompared() throws Exception {
    String view =
        "SELECT k, COUNT(*) AS c, COUNT(*) > 5 AS b, CASE WHEN COUNT(*) > 5 THEN 'high' ELSE 'low' END AS t, COUNT(*) * 500 AS x FROM s GROUP BY k";
    String header = "k;c;b;t;x\n";
    assertThat(importRows(view, header + "a;2;f;low;1.000\nb;9;TRUE;high;\"4500,0\"")).hasSize(2);
    assertThatThrownBy(() -> importRows(view, header + "a;2;true;;\nb;2;;high;\nc;2;;;10\n"))
        .hasMessageContainingAll("rows:2: b is 'true'", "rows:3: t is 'high'", "rows:4: x is '10'");
  }

  @Test
  void rowsThatOnlyResembleAMistakeAreImported() throws Exception {
    String view = "SELECT k, COUNT(*) AS c, MAX(n) AS m FROM s GROUP BY k";
    assertThat(importRows(view, "k,c,m\nNULL,10,\"\"\n\uFFFD,20,\n c,30,1\n "))
        .containsExactlyInAnyOrder(
            "\"k\":\"NULL\",\"c\":10,\"m\":null,\"version\":10",
            "\"k\":\"\uFFFD\",\"c\":20,\"m\":null,\"version\":20",
            "\"k\":\" c\",\"c\":30,\"m\":1,\"version\":30");
    assertThat(importRows(view, "{\"k\":\"a\",\"c\":1,\"m\":1}\n{\"k\":\"total\",\"c\":1,\"m\":1}"))
        .hasSize(2);
  }

  @Test
  void manyChunksMergeIntoSortedRunsAndRevealADistantDuplicate() throws Exception {
    String text =
        IntStream.range(0, 30_000)
            .mapToObj(
                index ->
                    "%s%d,1,%d,1\n"
                        .formatted(index % 5000 == 0 ? "x".repeat(900) : "k", index, index))
            .collect(Collectors.joining("", HEADER, ""));
    assertThat(importRows(COUNTERS, text))
        .hasSize(30_000)
        .contains("\"k\":\"k29999\",\"clicks\":1,\"total\":29999,\"version\":1");
    assertThatThrownBy(() -> importRows(COUNTERS, text + "k7,1,1,1\n"))
        .hasMessageEndingWith("rows:30002: the row repeats the key of line 9");
  }

  private List<String> importRows(String view, String text) throws Exception {
    return importRows(view, text.getBytes(UTF_8));
  }

  /** Also asserts that each row is in its owner's run, in the order of the hashes. */
  private List<String> importRows(String query, byte[] content) throws Exception {
    JobPlan plan =
        JobCompiler.compileJob(
            """
        CREATE SOURCE s (k VARCHAR NOT NULL, n BIGINT, price DECIMAL(10, 2), name VARCHAR, ts TIMESTAMP, flag BOOLEAN)
        WITH (bootstrap_servers = 'kafka.invalid:9092', topic = 't');
        CREATE MATERIALIZED VIEW v AS %s;"""
                .formatted(query),
            Map.of(),
            null);
    JobTopology job =
        new JobTopology(
            1,
            "j",
            "j-1",
            plan,
            Parallelism.ofAggregateCount(3),
            HotKeyPolicy.DEFAULT,
            new InputTopic("t", List.of(0L)),
            List.of());
    Map<List<Object>, byte[]> objects = new ConcurrentHashMap<>();
    Map<TaskId, byte[]> bases =
        new ViewImport(job, 0, "rows", 3, progress -> {})
            .buildBases(
                new ByteArrayInputStream(content),
                (owner, name, segment) -> objects.put(List.of(owner, name), segment),
                8 << 10);
    List<String> rows = new ArrayList<>();
    bases.forEach(
        (owner, base) -> {
          List<Long> hashes = new ArrayList<>();
          Manifest manifest =
              CheckpointObject.decodeManifest(
                  ObjectName.ofCheckpoint(SortedRunWriter.BASE_ID), base);
          for (SegmentDescriptor segment :
              manifest.runs().stream().flatMap(List::stream).toList()) {
            EntryCursor entry =
                new EntryCursor(
                    objects.get(List.of(owner, segment.getObject())), 0, segment.dataBytes());
            while (entry.advanceEntry()) {
              assertThat(
                      new KeyRouter(job)
                          .getOwnerIndex(
                              0, entry.getArray(), entry.getKeyOffset(), entry.getKeyLength()))
                  .isEqualTo(owner.index());
              hashes.add(entry.hashKey());
              rows.add(formatRow(plan, entry));
            }
          }
          assertThat(hashes).isSorted().doesNotHaveDuplicates();
        });
    return rows;
  }

  private static String formatRow(JobPlan plan, EntryCursor entry) {
    OwnedRowLayout layout = OwnedRowLayout.of(plan, 0);
    long[] words = new long[layout.getWidth()];
    byte[][] blobs = Blobs.createBlobs(layout.getBlobCount());
    entry.readValue(layout, words, blobs);
    ByteWriter json = new ByteWriter();
    new RowFormatter(plan.views().get(0))
        .writeFields(
            entry.getArray(), entry.getKeyOffset(), entry.getKeyLength(), words, blobs, json);
    return new String(json.toByteArray(), UTF_8);
  }
}

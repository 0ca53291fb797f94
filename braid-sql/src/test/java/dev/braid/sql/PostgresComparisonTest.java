package dev.braid.sql;

import static dev.braid.sql.QueryGenerator.formatForBraid;
import static dev.braid.sql.QueryGenerator.formatForPostgres;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dbraid.seed=N} and {@code -Dbraid.queries=N} search further. */
class PostgresComparisonTest {
  @RegisterExtension static final TestPostgres POSTGRES = new TestPostgres();

  private static final long SEED = Long.getLong("braid.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("braid.queries", 500);
  private static final int RECORD_COUNT = 60;
  private static final String COLUMNS =
      "k TEXT, m BIGINT, n BIGINT, p DECIMAL(8, 2), q DECIMAL(6, 3), t TIMESTAMP, u TIMESTAMP, b BOOLEAN";
  private static final String SOURCE_COLUMNS = COLUMNS + ", r ROW(j TEXT), id INT";
  private static final String FAILURE = "failure";
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final List<String> RECORDS = new ArrayList<>();

  private final QueryGenerator generator = new QueryGenerator(new Random(SEED));

  @BeforeAll
  static void insertRecords() throws Exception {
    try (Statement statement = POSTGRES.getConnection().createStatement()) {
      statement.execute("CREATE TABLE s (id INT, j TEXT, " + COLUMNS + ")");
      statement.execute(CartGenerator.POSTGRES_TYPES);
      // A failure ends a query, so this evaluates an expression on one record at a time.
      statement.execute(
          """
          CREATE FUNCTION evaluate(expression TEXT, record_id INT) RETURNS TEXT AS $$
          DECLARE result TEXT;
          BEGIN
            EXECUTE 'SELECT json_build_array(' || expression || ') FROM s WHERE id = ' || record_id INTO result;
            RETURN result;
          EXCEPTION WHEN data_exception THEN
            RETURN CASE WHEN SQLERRM = 'bigint out of range' THEN NULL ELSE 'failure' END;
          END $$ LANGUAGE plpgsql""");
    }
    Random random = new Random(SEED);
    try (PreparedStatement insert =
        POSTGRES
            .getConnection()
            .prepareStatement(
                "INSERT INTO s SELECT * FROM json_populate_record(NULL::s, ?::json)")) {
      for (int id = 0; id < RECORD_COUNT; id++) {
        ObjectNode record = generateRecord(random).put("id", id);
        insert.setString(1, record.toString());
        insert.execute();
        JsonNode nested = record.remove("j");
        record.putObject("r").set("j", nested);
        RECORDS.add(record.toString());
      }
    }
  }

  @Test
  void expressionsHaveTheSameValuesAndFailOnTheSameRecords() throws Exception {
    int failureCount = 0;
    int overflowCount = 0;
    for (int index = 0; index < QUERY_COUNT; index++) {
      String text = generator.generateValue();
      String query = "SELECT %1$s AS c FROM s GROUP BY 1".formatted(formatForBraid(text));
      LocalView view = compileQuery(query);
      List<String> results =
          queryPostgres("SELECT evaluate(?, id) FROM s ORDER BY id", formatForPostgres(text));
      for (int id = 0; id < RECORD_COUNT; id++) {
        String rejection = view.addRecord(RECORDS.get(id));
        List<String> rows = view.takeRows();
        String result = results.get(id);
        // PostgreSQL's BIGINT overflows in any step, and Braid's DECIMAL where it is stored.
        if (result == null || (rejection != null && rejection.endsWith("exceeds 64 bits"))) {
          overflowCount++;
          continue;
        }
        failureCount += rejection == null ? 0 : 1;
        assertThat(rejection != null ? FAILURE : normalizeRow(rows.get(0)).get(0))
            .as("%s on %s (%s)", query, RECORDS.get(id), rejection)
            .isEqualTo(result.equals(FAILURE) ? FAILURE : normalizeRow(result).get(0));
      }
    }
    assertThat(failureCount).isGreaterThan(QUERY_COUNT);
    assertThat(overflowCount).isLessThan(QUERY_COUNT * RECORD_COUNT / 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"BOOLEAN", "BIGINT", "DECIMAL(4, 1)"})
  void castAcceptsTheSameTexts(String type) throws Exception {
    LocalView view = compileQuery("SELECT CAST(k AS %s) AS c FROM s GROUP BY 1".formatted(type));
    String texts =
        "|t|TR|true|truer|f|False|y|yes|N|no|o|on|of|OFF|1|0|01|2|+5|+|+-5|-+5|++5|+ 5|007|+.5|\t1\r\n|\f0 | ";
    for (String text : texts.split("\\|", -1)) {
      String expected =
          queryPostgres("SELECT evaluate(?, 0)", "CAST('%s'::text AS %s)".formatted(text, type))
              .get(0);
      String rejection = view.addRecord(MAPPER.createObjectNode().put("k", text).toString());
      assertThat(rejection != null ? FAILURE : normalizeRow(view.takeRows().get(0)).get(0))
          .as("'%s'", text)
          .isEqualTo(expected.equals(FAILURE) ? FAILURE : normalizeRow(expected).get(0));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1",
        "3000000001",
        "id",
        "-id * 2 + 1",
        "ABS(id) / 2",
        "id + m % 2",
        "CAST(id AS BIGINT)",
        "CAST(1 AS BIGINT)",
        "CAST(b AS INT)",
        "(m % 9)::SMALLINT",
        "CASE WHEN b THEN 1 ELSE 0 END",
        "CASE WHEN b THEN 1 END",
        "CASE WHEN b THEN m % 9 ELSE 0 END",
        "COALESCE(LENGTH(k), '1')",
        "STRPOS(k, 'a')",
        "EXTRACT(DAY FROM t)"
      })
  void quotientOfASumDependsOnTheTypeOfItsArgument(String argument) throws Exception {
    String query =
        "SELECT SUM(%1$s) / 64 AS x, COALESCE(SUM(%1$s), 0) / 64 AS y FROM s GROUP BY id < 0"
            .formatted(argument);
    LocalView view = compileQuery(query);
    RECORDS.forEach(record -> assertThat(view.addRecord(record)).isNull());

    assertThat(normalizeRow(view.takeRows().get(0)).subList(0, 2))
        .isEqualTo(
            normalizeRow(queryPostgres("SELECT row_to_json(v) FROM (" + query + ") v").get(0)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void castRoundsTimesToTheSameValues(int precision) throws Exception {
    for (String second :
        List.of(
            "0001-01-01 00:00:00",
            "1969-12-31 23:59:59",
            "1970-01-01 00:00:00",
            "1999-12-31 23:59:59",
            "2000-01-01 00:00:00",
            "9999-12-31 23:59:58")) {
      for (String fraction :
          List.of("000", "004", "005", "006", "050", "499", "500", "501", "950", "995")) {
        String cast =
            "CAST(TIMESTAMP '%s.%s' AS TIMESTAMP(%d))".formatted(second, fraction, precision);
        LocalView view = compileQuery("SELECT %s AS c FROM s GROUP BY 1".formatted(cast));
        String expected =
            queryPostgres("SELECT evaluate(?, 0)", "EXTRACT(EPOCH FROM " + cast + ") * 1000")
                .get(0);

        assertThat(view.addRecord(RECORDS.get(0))).isNull();
        assertThat(normalizeRow(view.takeRows().get(0)).get(0))
            .as(cast)
            .isEqualTo(normalizeRow(expected).get(0));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POSITION('a' IN k || k)",
        "POSITION('a' IN 'xy' || (k) || LOWER(k) || 'a')",
        "POSITION('1' IN (k || k) || id::TEXT)",
        "POSITION('a' IN CASE WHEN b THEN k END || CAST(id AS TEXT) || 'a')",
        "POSITION('a' IN k || NULL)",
        "SUBSTRING(k || 'abcdef' FROM 2)",
        "SUBSTRING(k || 'abcdef' FROM id % 3 + 1 FOR 1 + 2 * (id % 2))",
        "SUBSTRING('abcdef' FROM -1 + id / 20 FOR 9 - 4 - 1)",
        "SUBSTRING(k FROM POSITION('a' IN k || 'a') + 1 FOR LENGTH(k) - -1)"
      })
  void argumentsBetweenKeywordsCanHaveOperators(String call) throws Exception {
    LocalView view = compileQuery("SELECT %s AS c FROM s GROUP BY 1".formatted(call));
    List<String> expected = queryPostgres("SELECT evaluate(?, id) FROM s ORDER BY id", call);
    for (int id = 0; id < RECORD_COUNT; id++) {
      assertThat(view.addRecord(RECORDS.get(id))).isNull();
      assertThat(normalizeRow(view.takeRows().get(0)).get(0))
          .as(RECORDS.get(id))
          .isEqualTo(normalizeRow(expected.get(id)).get(0));
    }
  }

  @Test
  void queriesHaveTheSameRows() throws Exception {
    int rowCount = 0;
    for (int index = 0; index < QUERY_COUNT; index++) {
      String text = generator.generateQuery();
      String query = formatForBraid(text);
      LocalView view = compileQuery(query);
      RECORDS.forEach(record -> assertThat(view.addRecord(record)).as(query).isNull());
      List<String> expected =
          queryPostgres("SELECT row_to_json(v) FROM (" + formatForPostgres(text) + ") v");
      assertThat(view.takeRows().stream().map(PostgresComparisonTest::normalizeRow))
          .as(query)
          .containsExactlyInAnyOrderElementsOf(
              expected.stream().map(PostgresComparisonTest::normalizeRow).toList());
      rowCount += expected.size();
    }
    assertThat(rowCount).isGreaterThan(5 * QUERY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT l.item, COUNT(*) AS c, SUM(qty * price) AS r, MIN(k) AS m, SUM(qty) / 7 AS q FROM carts CROSS JOIN UNNEST(lines) AS l GROUP BY 1",
        "SELECT k, item, COUNT(*) AS c, MAX(qty) AS m FROM carts LEFT JOIN UNNEST(lines) l ON TRUE GROUP BY 1, 2",
        "SELECT tag, COUNT(*) AS c FROM carts, UNNEST(tags) tag WHERE n > 0 AND (tag <> k OR tag IS NULL) GROUP BY 1",
        "SELECT i, tag, SUM((lines[i]).qty) AS q FROM carts LEFT JOIN LATERAL UNNEST(tags) WITH ORDINALITY AS t(tag, i) ON TRUE GROUP BY 1, 2",
        "SELECT a.item AS x, b.item AS y, COUNT(*) AS c FROM carts, UNNEST(lines) a, UNNEST(lines) b WHERE a.item < b.item GROUP BY 1, 2",
        "SELECT w, part, l.i + 1 AS j, SUM(x) AS q FROM carts CROSS JOIN UNNEST(lines) WITH ORDINALITY l(w, x, y, z, i) LEFT JOIN UNNEST(z) part ON TRUE GROUP BY w, part, l.i",
        "SELECT tags[n] AS t, (lines[1]).parts[n + 1] AS p, COUNT(*) AS c FROM carts GROUP BY 1, 2",
        "SELECT CARDINALITY(lines) AS c, tags IS NULL AS e, MAX(tags[CARDINALITY(tags)]) AS t FROM carts GROUP BY 1, 2"
      })
  void arrayQueriesHaveTheSameRows(String query) throws Exception {
    LocalView view = new LocalView(CartGenerator.COLUMNS, query.replace("FROM carts", "FROM s"));
    List<String> carts = new CartGenerator(new Random(SEED)).generateCarts(400);
    carts.forEach(cart -> assertThat(view.addRecord(cart)).isNull());

    List<String> expected =
        queryPostgres(
            "WITH carts AS (SELECT * FROM json_populate_recordset(NULL::cart, ?::json)) SELECT row_to_json(v) FROM ("
                + query
                + ") v",
            carts.toString());

    assertThat(
            view.takeRows().stream()
                .map(row -> normalizeRow(row.replaceFirst(",\"version\":\\d+", ""))))
        .hasSizeGreaterThan(3)
        .containsExactlyInAnyOrderElementsOf(
            expected.stream().map(PostgresComparisonTest::normalizeRow).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MAX_BY(k, p) | (ARRAY_AGG(k ORDER BY p DESC, k DESC) FILTER (WHERE (k, p) IS NOT NULL))[1]
          MIN_BY(k, t) | (ARRAY_AGG(k ORDER BY t, k DESC) FILTER (WHERE (k, t) IS NOT NULL))[1]
          MIN_BY(q, m) | (ARRAY_AGG(q ORDER BY m, q DESC) FILTER (WHERE (q, m) IS NOT NULL))[1]
          APPROX_PERCENTILE(m % 128, 0.95) | PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY m % 128)
          APPROX_PERCENTILE(p % 1, 0.5) FILTER (WHERE b) | PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY p % 1) FILTER (WHERE b)
          """)
  void aggregateHasTheResultOfItsEquivalent(String aggregate, String equivalent) throws Exception {
    String query = "SELECT b, %s AS c FROM s GROUP BY b";
    LocalView view = compileQuery(query.formatted(aggregate));
    RECORDS.forEach(record -> assertThat(view.addRecord(record)).isNull());

    List<String> expected =
        queryPostgres("SELECT row_to_json(v) FROM (" + query.formatted(equivalent) + ") v");

    assertThat(view.takeRows().stream().map(row -> normalizeRow(row).subList(0, 2)))
        .containsExactlyInAnyOrderElementsOf(
            expected.stream().map(PostgresComparisonTest::normalizeRow).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'Europe/Paris'",
        "'asia/kathmandu'",
        "(CASE WHEN b THEN 'Australia/Sydney' WHEN NOT b THEN 'America/St_Johns' END)"
      })
  void localTimesAreTheSame(String zone) throws Exception {
    String value = "EXTRACT(EPOCH FROM DATE_TRUNC('second', %s AT TIME ZONE " + zone + "))";
    LocalView view = compileQuery("SELECT " + value.formatted("t") + " AS c FROM s GROUP BY 1");
    List<String> expected =
        queryPostgres(
            "SELECT evaluate(?, id) FROM s ORDER BY id", value.formatted("(t AT TIME ZONE 'UTC')"));
    for (int id = 0; id < RECORD_COUNT; id++) {
      assertThat(view.addRecord(RECORDS.get(id))).isNull();
      assertThat(normalizeRow(view.takeRows().get(0)).get(0))
          .as(RECORDS.get(id))
          .isEqualTo(normalizeRow(expected.get(id)).get(0));
    }
  }

  private static LocalView compileQuery(String query) throws Exception {
    try {
      return new LocalView(SOURCE_COLUMNS, query);
    } catch (JobFileException refusal) {
      throw new AssertionError(query + " is refused: " + refusal.getMessage(), refusal);
    }
  }

  private static List<String> queryPostgres(String query, String... parameters) {
    try (PreparedStatement statement = POSTGRES.getConnection().prepareStatement(query)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(index + 1, parameters[index]);
      }
      List<String> values = new ArrayList<>();
      try (ResultSet results = statement.executeQuery()) {
        while (results.next()) {
          values.add(results.getString(1));
        }
      }
      return values;
    } catch (SQLException failure) {
      throw new AssertionError(query + List.of(parameters) + ": " + failure, failure);
    }
  }

  /** Drops trailing zeros, because PostgreSQL has a scale for each value, not for each column. */
  private static List<String> normalizeRow(String json) {
    List<String> values = new ArrayList<>();
    try {
      for (JsonNode value : MAPPER.readTree(json)) {
        values.add(
            value.isNumber()
                ? value.decimalValue().stripTrailingZeros().toPlainString()
                : value.toString());
      }
    } catch (IOException failure) {
      throw new AssertionError(json, failure);
    }
    return values;
  }

  private static ObjectNode generateRecord(Random random) {
    List<String> texts =
        List.of(
            "", "a", " a b ", "aaa-b-", "Éé😀a", "A_b%", "\\", "\",]", "12", " -7 ", "1.25",
            "-.05e1", "Жß", "+5", "\t1\n", "Y", "of");
    List<String> times =
        List.of(
            "2027-01-06T12:20:00.123",
            "2024-02-29T23:59:59.999",
            "1969-12-31T23:59:59.5",
            "2023-01-01T00:00:00",
            "0999-08-17T05:06:07");
    ObjectNode record = MAPPER.createObjectNode().put("b", random.nextBoolean());
    for (String name : List.of("j", "k")) {
      record.put(name, texts.get(random.nextInt(texts.size())));
    }
    for (String name : List.of("t", "u")) {
      record.put(name, times.get(random.nextInt(times.size())));
    }
    for (String name : List.of("m", "n")) {
      record.put(name, random.nextBoolean() ? random.nextInt(-2, 4) : random.nextInt(-9999, 9999));
    }
    record.put(
        "p",
        BigDecimal.valueOf(
            random.nextBoolean() ? 25 * random.nextInt(-4, 8) : random.nextInt(-99999, 99999), 2));
    record.put(
        "q",
        BigDecimal.valueOf(
            random.nextBoolean() ? 500 * random.nextInt(-2, 4) : random.nextInt(-9999, 9999), 3));
    for (String name : List.of("j", "k", "m", "n", "p", "q", "t", "u", "b")) {
      if (random.nextInt(6) == 0) {
        record.putNull(name);
      }
    }
    return record;
  }
}

package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In each case, {@code ^} precedes the position that the error must report. */
class JobFileErrorTest {
  private static final String SOURCE =
      """
      CREATE SOURCE s (k VARCHAR, n BIGINT, t TIMESTAMP, b BOOLEAN)\r
      WITH (bootstrap_servers = 'h:1', topic = 'in');
      """;
  private static final String VIEW = "CREATE MATERIALIZED VIEW v AS SELECT k FROM s GROUP BY k;\n";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT ^DISTINCT k FROM s GROUP BY k | DISTINCT is not supported
          SELECT k FROM s GROUP BY k ^HAVING COUNT(*) > 1 | HAVING is not supported
          SELECT k FROM s GROUP BY k ^LIMIT 1 | LIMIT is not supported
          SELECT k FROM s GROUP BY k ^ORDER BY k | ORDER BY is not supported
          SELECT k FROM s GROUP BY k ^WITH ROLLUP | WITH is not supported
          SELECT k FROM s GROUP BY k ^UNION SELECT 1 | UNION is not supported
          SELECT k FROM s GROUP BY k ^EMIT CHANGES | expected ';', but found 'EMIT'
          SELECT k FROM s ^LEFT JOIN s r ON TRUE GROUP BY k | JOIN is not supported
          SELECT k FROM s^, s r GROUP BY k | expected GROUP BY
          SELECT k FROM ^(SELECT k FROM s) GROUP BY k | a subquery is not supported
          SELECT k FROM ^other GROUP BY k | selects from the source s
          SELECT k FROM s GROUP BY ^ROLLUP (k) | function 'ROLLUP' is not supported
          SELECT k FROM s GROUP BY ^2 | position 2 is not in the select list
          SELECT k FROM s GROUP BY k, ^1 | in GROUP BY twice
          SELECT COUNT(*) FROM s^; | expected GROUP BY
          SELECT k, ^FROM s GROUP BY k | expected an expression
          SELECT ^* FROM s GROUP BY k | the expression '*' is not supported
          SELECT k, ^n FROM s GROUP BY k | must be in GROUP BY
          SELECT k, COUNT(^DISTINCT n) FROM s GROUP BY k | 'DISTINCT' is not supported
          SELECT k, SUM(^DISTINCT n) FILTER (WHERE b) FROM s GROUP BY k | 'DISTINCT' is not
          SELECT k, SUM(n ^ORDER BY t) FROM s GROUP BY k | 'ORDER' is not supported
          SELECT k, SUM(n) ^OVER () FROM s GROUP BY k | 'OVER' is not supported
          SELECT k, SUM(n) FILTER (WHERE b) ^OVER () FROM s GROUP BY k | 'OVER' is not supported
          SELECT k, ^SUM(n, n) FILTER (WHERE b) FROM s GROUP BY k | SUM takes one argument
          SELECT k, ^SUM(n, n) FROM s GROUP BY k | SUM takes one argument
          SELECT k, ^COUNT() FROM s GROUP BY k | COUNT takes one argument
          SELECT k, ^MEDIAN(n) FROM s GROUP BY k | function 'MEDIAN' is not supported
          SELECT k, SUM(^k) FROM s GROUP BY k | expected a value of type BIGINT or DECIMAL, but 'k' is VARCHAR
          SELECT k, SUM(^n & 1) FROM s GROUP BY k | 'n & 1' is not supported
          SELECT k, SUM(^SUM(n)) FROM s GROUP BY k | SUM is allowed only in an output column
          SELECT k FROM s WHERE ^MAX(n) > 1 GROUP BY k | MAX is allowed only in an output column
          SELECT k, LATEST(n, ^k) FROM s GROUP BY k | expected a value of type TIMESTAMP
          SELECT k, APPROX_PERCENTILE(n, ^95) FROM s GROUP BY k | a literal fraction from 0 to 1
          SELECT k, ^LATEST(n) FROM s GROUP BY k | LATEST takes 2 arguments, but got 1
          SELECT k, ^ABS(1) FILTER (WHERE b) AS a FROM s GROUP BY k | takes no FILTER
          SELECT k, ^SUM(n) + 1 FROM s GROUP BY k | needs a name
          SELECT k, ^COALESCE(SUM(n), n) FROM s GROUP BY k | 'n' must be in GROUP BY
          SELECT k, COUNT(*) AS ^version FROM s GROUP BY k | 'version' is reserved
          SELECT k, COUNT(*) AS ^"view" FROM s GROUP BY k | 'view' is reserved
          SELECT k ^complete_through FROM s GROUP BY k | 'complete_through' is reserved
          SELECT k, COUNT(*) AS ^K FROM s GROUP BY k | 'K' is used twice
          SELECT ^COALESCE(k, '') FROM s GROUP BY 1 | needs a name
          """)
  void unsupportedOrWrongQueryIsRefused(String query, String reason) {
    assertError(SOURCE + "CREATE MATERIALIZED VIEW v AS\n" + query, reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ^missing = 1 | source s has no column 'missing'
          k = ^"click" | source s has no column 'click'
          ^k.field = 1 | source s has no column 'k.field'
          ^k[1] = 1 | a subscript needs an ARRAY
          LOWER(k)^[1] = 1 | a subscript must follow the name of an ARRAY column
          ^n | expected a value of type BOOLEAN
          k = ^1 | expected a value of type VARCHAR
          n = ^'x' | 'x' is not a 64-bit integer
          n = ^9223372036854775808 | is not a 64-bit integer
          n = ^1.0000000000000000001 | has more than 18 digits
          n = ^1e30 | has more than 18 digits
          n = ^~1 | is not a number
          n / ^0 = 1 | division by zero
          ^0.0000000001 * 0.000000001 = n | has 19 digits after the point
          ROUND(n, ^n) = 1 | expected an integer literal
          ^t - t = 1 | expected a value of type BIGINT or DECIMAL, but 't' is TIMESTAMP
          t + ^INTERVAL '1' MONTH > t | no fixed length
          t > ^NOW() | function 'NOW' is not supported
          t AT TIME ZONE ^'CET' > t | is not the name of a zone
          ^DATE_TRUNC('day', t AT TIME ZONE k) AT TIME ZONE k > t | already depends on a local time
          DATE_TRUNC(^'century', t) = t | expected a unit
          ^EXTRACT(TIMEZONE FROM t) = 1 | expected a field
          ^CAST(n AS FLOAT) = 1 | a floating-point sum depends on the order
          ^CAST(t AS BOOLEAN) | no CAST from TIMESTAMP to BOOLEAN
          ^SAFE_CAST(k AS BIGINT) = 1 | is not supported
          DATE_FORMAT(t, ^'%Y-%m') = k | '%' is not supported in the pattern
          DATE_FORMAT(t, ^'YYYY') = k | 'YYYY' is not supported in the pattern
          TO_TIMESTAMP_LTZ(n, ^6) = t | the precision must be 0
          ^CAST(k AS TIMESTAMP FORMAT 'YYYY') = t | is not supported
          TRIM(^LEADING 'x' FROM k) = k | 'LEADING' is not supported
          STRPOS(k, ^k) = 1 | expected a string literal
          CASE WHEN b THEN k ELSE ^n END = k | expected a value of type VARCHAR
          t > ^'yesterday' | is not an ISO 8601 timestamp
          t > ^CURRENT_TIMESTAMP | is not supported
          k = ^E'x' | expected a string in single quotes
          ^k REGEXP 'x' | is not supported
          k LIKE ^k | expected a string literal
          k LIKE ^'x!' ESCAPE '!' | ends with its escape character
          ^n = PRIOR n | is not supported
          ^b && b | is not supported
          ^n IN (SELECT 1) | IN takes a list
          b = ^NOT b | needs parentheses
          ^n BETWEEN SYMMETRIC 2 AND 1 | is not supported
          n = ^= 1 | syntax error at '='
          (n = 1 ^GROUP BY k | syntax error at 'GROUP'
          n ^// 2 | '//' is not SQL
          k = ^'open | never closed
          k = ^‘click’ | unexpected character U+2018
          k =^\u200B'x' | unexpected character U+200B
          b ^/* open | the comment is never closed
          n > ^${minimum} | a parameter must be inside quotes
          k = ^'${unset}' | pass --set unset=VALUE
          k = ^'${}' | a parameter has the form
          """)
  void unsupportedOrWrongConditionIsRefused(String condition, String reason) {
    assertError(createJobWithCondition(condition), reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ^ | a job needs a CREATE SOURCE
          ^DROP SOURCE s | expected CREATE
          CREATE ^INDEX s (k VARCHAR) | expected SOURCE, TABLE, FUNCTION, VIEW, MATERIALIZED VIEW or SINK
          ^INSERT INTO o SELECT 1 | INSERT INTO is not supported
          CREATE TABLE s (t TIMESTAMP, ^WATERMARK FOR t AS t) | WATERMARK FOR is not supported
          CREATE TABLE s (k STRING, ^PRIMARY KEY (k) NOT ENFORCED) | PRIMARY KEY is not supported
          CREATE TABLE s (t TIMESTAMP ^METADATA FROM 'timestamp') | a METADATA column is not supported
          CREATE TABLE s (m ^MAP<STRING, STRING>) | type MAP is not supported
          CREATE TABLE s (k STRING) WITH ('properties.group.id' = ^'g') | cannot start at a consumer group's offsets
          CREATE TABLE s (k STRING) WITH ('scan.startup.mode' = ^'group-offsets') | but is 'group-offsets'
          CREATE TABLE s (k STRING) WITH ('json.fail-on-missing-field' = ^'true') | must be 'false'
          CREATE TABLE s (k STRING) WITH (^'properties.sasl.mechanism' = 'PLAIN') | belong to the nodes
          ^CREATE SINK o FROM v | the first statement must be CREATE SOURCE
          CREATE SOURCE s (k ^DOUBLE) | expected a type
          CREATE SOURCE s (k DECIMAL^) | needs a precision and a scale
          CREATE SOURCE s (k DECIMAL(^19, 2)) | expected a precision from 1 to 18
          CREATE SOURCE s (k DECIMAL(4, ^5)) | expected a scale from 0 to 4
          CREATE SOURCE s (r ROW(k VARCHAR, ^K BIGINT)) | declared twice
          CREATE SOURCE s (k VARCHAR(^0)) | expected a length from 1
          CREATE SOURCE s (k TIMESTAMP(^10)) | expected a precision from 0 to 9
          CREATE SOURCE s (k ^DATE) | a TIMESTAMP column reads a date
          CREATE SOURCE s (k VARCHAR) WITH (timestamp_unit = ^'days') | must be 'auto' or 'seconds'
          CREATE SOURCE s (k VARCHAR ^n BIGINT) | expected ',' or ')'
          CREATE SOURCE s (k VARCHAR, ^K BIGINT) | declared twice
          CREATE SOURCE s (k VARCHAR) ^WITH (topic = 'x') | option bootstrap_servers is missing
          CREATE SOURCE s (k VARCHAR) WITH (^topics = 'x') | expected an option
          CREATE SOURCE s (k VARCHAR) WITH (topic = 'x', ^topic = 'y') | set twice
          CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'h:1', topic = ^'x; x') | up to 32 different names
          CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'h:1', topic = ^'x;') | up to 32 different names
          CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'h:1', topic = ^'x,y') | separated by ';'
          CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'h:1', topic = 'x;y'); CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) FROM s GROUP BY k; CREATE SINK o FROM v WITH (topic = ^'y') | is the job's input
          CREATE SOURCE s (k VARCHAR) WITH (format = ^'protobuf') | must be 'json' or 'avro' or 'avro-confluent', but is 'protobuf'
          CREATE SOURCE s (k VARCHAR) ^WITH (bootstrap_servers = 'k', topic = 't', format = 'avro') | option schema_registry_url is missing
          CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'k', topic = 't', schema_registry_url = ^'http://r') | needs format = 'avro'
          CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'k', topic = 't', format = 'avro', schema_registry_url = ^'r:8081') | must be one URL of the form
          CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'k', topic = 't', format = 'avro', schema_registry_url = ^'http://r/?a') | must be one URL of the form
          CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'k', topic = 't', format = 'avro-confluent', 'avro-confluent.url' = ^'http://a:b@r') | must not have a user or a password
          CREATE SOURCE s (k VARCHAR) WITH (strict_types = ^'yes') | must be 'false' or 'true'
          CREATE SOURCE s (k VARCHAR) WITH (start_from = ^'now') | must be 'earliest', 'latest' or an ISO 8601
          """)
  void wrongSourceIsRefused(String job, String reason) {
    assertError(job, reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ^CREATE SOURCE other (k VARCHAR) | a job has one source
          CREATE MATERIALIZED VIEW ^V AS | already in use
          CREATE MATERIALIZED VIEW ^"../x" AS | ASCII letters, digits or underscores
          CREATE SINK ^größe FROM v | ASCII letters, digits or underscores
          CREATE SINK p FROM ^w | no view 'w'
          CREATE SINK p FROM v WITH (topic = ^'in') | is the job's input
          CREATE SINK p FROM v WITH (topic = ^'out') | sink o already writes
          CREATE SINK p FROM v WITH (topic = ^'a;b') | option topic must be
          CREATE SINK p FROM v WITH (topic = ^'a b') | option topic must be
          CREATE SINK p FROM v WITH (topic = 'x', commit_interval_ms = ^0) | from 1 to 60000
          """)
  void wrongLaterStatementIsRefused(String statement, String reason) {
    String sink = "CREATE SINK o FROM v WITH (bootstrap_servers = 'h:1', topic = 'out');\n";

    assertError(SOURCE + VIEW + sink + statement, reason);
  }

  @Test
  void sixtyFifthViewOrSinkIsRefused() {
    String sink = "CREATE SINK o# FROM v WITH (bootstrap_servers = 'h:1', topic = 't#');\n";

    assertError(SOURCE + repeatStatement(VIEW.replace(" v ", " v# ")) + "^" + VIEW, "64 views");
    assertError(SOURCE + VIEW + repeatStatement(sink) + "^CREATE SINK p", "at most 64 sinks");
  }

  @Test
  void inputBeyondTheLimitsIsRefused() {
    assertError("^" + " ".repeat(JobLexer.MAX_TEXT_LENGTH + 1), "exceeds the limit");
    assertError(createJobWithCondition("(".repeat(16) + "^(b"), "deeper than 16 levels");
    assertError(createJobWithCondition("CASE WHEN ".repeat(16) + "^CASE"), "deeper than 16 levels");
    assertError(
        createJobWithCondition(
            "NULLIF(".repeat(4) + "^" + "NULLIF(".repeat(12) + "b" + ", b)".repeat(16)),
        "too complex");
    assertThatExceptionOfType(JobFileException.class)
        .isThrownBy(
            () ->
                JobCompiler.compileJob(
                    createJobWithCondition("n & ".repeat(100_000) + "n = 1"), Map.of()))
        .withMessageContaining("too complex");
    assertError(
        createJobWithCondition("^" + "n + ".repeat(100_000) + "n = 1"), "deeper than 64 levels");
  }

  private static String repeatStatement(String template) {
    return IntStream.range(0, 64)
        .mapToObj(index -> template.replace("#", Integer.toString(index)))
        .collect(Collectors.joining());
  }

  private static String createJobWithCondition(String condition) {
    return SOURCE + VIEW.replace("GROUP BY", "WHERE " + condition + " GROUP BY");
  }

  private static void assertError(String markedJob, String reason) {
    String prefix = markedJob.substring(0, markedJob.indexOf('^'));
    int line = prefix.split("\n", -1).length;
    int column = prefix.length() - prefix.lastIndexOf('\n');

    assertThatExceptionOfType(JobFileException.class)
        .isThrownBy(() -> JobCompiler.compileJob(markedJob.replace("^", ""), Map.of()))
        .withMessageStartingWith("line %s, column %s: ", line, column)
        .satisfies(exception -> assertThat(exception.getReason()).contains(reason));
  }
}

package dev.braid.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.record.ColumnarEvaluator;
import dev.braid.core.record.ColumnarView;
import dev.braid.core.record.RecordEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the columnar path with {@link RecordEvaluator} on generated jobs and records. */
class ColumnarEvaluatorTest {
  private static final int SEED_COUNT = Integer.getInteger("braid.columnarSeeds", 400);
  private static final int RECORDS_PER_SEED = 600;
  private static final String PADDING = "\"}1234567890,\"key\":\"x\"}".repeat(3);

  private static final List<String> CONDITIONS =
      List.of(
          "kind = 'a'",
          "kind = ''",
          "kind = '12345678'",
          "kind = '123456789'",
          "kind <> 'a'",
          "kind <> 'é'",
          "amount > 0",
          "amount <= -1",
          "amount = 7",
          "kind = 'a' AND amount <> 0");

  private static final List<String> AGGREGATES =
      List.of("COUNT(*)", "COUNT(kind)", "COUNT(amount)", "SUM(amount)", "AVG(amount)");

  private static final List<String> TEXTS =
      List.of("a", "a", "", "b", "12345678", "123456789", "123456780", "x".repeat(30));

  private static final List<String> INTEGERS =
      List.of("0", "-0", "7", "-1", "12345678", "1799238000000", "999999999999999999");

  /** Values that a template has to refuse for some column, or that are invalid. */
  private static final List<String> OTHER_VALUES =
      List.of(
          "null",
          "true",
          "1.5",
          "1e2",
          "01",
          "-",
          "\"7\"",
          "7",
          "9223372036854775807",
          "9223372036854775808",
          "1".repeat(24),
          "1".repeat(25),
          "\"é\"",
          "\"\\u0061\"",
          "\"\\ud800\"",
          "\"a\\\"\"",
          "\"\t\"",
          "\"" + "k".repeat(129) + "\"",
          "\"" + "k".repeat(17_000) + "\"",
          "\"2027-01-06T12:20:00Z\"",
          "[1,{\"key\":\"a\"}]",
          "{\"key\":\"b\"}",
          "{");

  private static final List<String> OTHER_NAMES =
      List.of("other", "KEY", "Kind", "key", "\\u006bey", "schema", "payload", "n".repeat(40));

  @Test
  void acceptedRecordsGiveTheDeltasOfTheGeneralPath() throws JobFileException {
    int acceptedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      acceptedCount += compareEvaluators(seed);
    }

    assertThat(acceptedCount).isGreaterThan(SEED_COUNT * RECORDS_PER_SEED / 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT key, MAX(amount) AS x FROM s GROUP BY key",
        "SELECT key, SUM(amount * 2) AS x FROM s GROUP BY key",
        "SELECT key, COUNT(*) AS x FROM s WHERE NOT (kind = 'a') GROUP BY key",
        "SELECT key, COUNT(ts) AS x FROM s GROUP BY key",
        "SELECT key, kind, COUNT(*) AS x FROM s GROUP BY key, kind",
        "SELECT amount, COUNT(*) AS x FROM s GROUP BY amount",
        "SELECT window_start, COUNT(*) AS x FROM TUMBLE(s, ts, INTERVAL '1' MINUTE) GROUP BY 1"
      })
  void otherViewsTakeTheGeneralPath(String query) throws JobFileException {
    JobPlan plan =
        compileJob("key VARCHAR, kind VARCHAR, amount BIGINT, ts TIMESTAMP", false, List.of(query));

    assertThat(ColumnarEvaluator.tryCreate(plan, InputRules.V4)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"100, true", "1000, false", "20000, false"})
  void longConjunctionTakesTheGeneralPath(int conditionCount, boolean isColumnar)
      throws JobFileException {
    String condition =
        IntStream.range(0, conditionCount)
            .mapToObj(value -> "amount <> " + value)
            .collect(Collectors.joining(" AND "));
    String query = "SELECT key, COUNT(*) AS x FROM s WHERE " + condition + " GROUP BY key";
    JobPlan plan = compileJob("key VARCHAR, amount BIGINT", false, List.of(query));

    assertThat(ColumnarEvaluator.tryCreate(plan, InputRules.V4) != null).isEqualTo(isColumnar);
  }

  /** Returns the number of records that the columnar path has accepted. */
  private static int compareEvaluators(int seed) throws JobFileException {
    Random random = new Random(seed);
    JobPlan plan = generateJob(random);
    InputRules rules = chooseElement(random, List.of(InputRules.values()));
    ColumnarEvaluator columnar = ColumnarEvaluator.tryCreate(plan, rules);
    if (columnar == null) {
      return 0;
    }
    List<byte[]> records = generateRecords(random);
    ByteWriter response = new ByteWriter();
    records.forEach(record -> response.writeBytes(record, 0, record.length));
    response.writeString(PADDING);
    byte[] bytes = response.toByteArray();
    RecordEvaluator general = new RecordEvaluator(plan, rules);
    Map<String, long[]> expectedRows = new TreeMap<>();
    Map<String, long[]> actualRows = new TreeMap<>();
    int acceptedCount = 0;
    int offset = 0;
    for (byte[] record : records) {
      if (columnar.isFull(bytes)) {
        mergeGroup(plan, columnar, actualRows);
      }
      if (columnar.tryAddRecord(bytes, offset, record.length)) {
        acceptedCount++;
        String rejection =
            general.evaluateRecord(
                record,
                0,
                record.length,
                (view, key, keyOffset, length, delta, blobs) ->
                    mergeRow(plan, view, key, keyOffset, length, delta, expectedRows));
        assertThat(rejection).as("seed %d: %s", seed, new String(record, UTF_8)).isNull();
        assertThat(general.isUnmatched()).isFalse();
      }
      offset += record.length;
    }
    mergeGroup(plan, columnar, actualRows);
    assertThat(formatRows(actualRows)).as("seed %d", seed).isEqualTo(formatRows(expectedRows));
    return acceptedCount;
  }

  /** Gives equal keys one row, so that sums overflow inside {@link ColumnarView#mergeDeltas}. */
  private static void mergeGroup(
      JobPlan plan, ColumnarEvaluator columnar, Map<String, long[]> rows) {
    columnar.evaluateFilters();
    byte[] bytes = columnar.getArray();
    for (int view = 0; view < plan.views().size(); view++) {
      ColumnarView deltas = columnar.getView(view);
      int width = plan.views().get(view).layout().getWidth();
      List<String> keys = new ArrayList<>();
      int[] valueOffsets = new int[deltas.getDeltaCount()];
      for (int index = 0; index < valueOffsets.length; index++) {
        int row = deltas.getRow(index);
        keys.add(new String(bytes, deltas.getKeyOffset(row), deltas.getKeyLength(row), ISO_8859_1));
        valueOffsets[index] = keys.indexOf(keys.get(index)) * width;
      }
      long[] words = new long[valueOffsets.length * width];
      deltas.mergeDeltas(bytes, valueOffsets, words);
      for (int index = 0; index < keys.size(); index++) {
        byte[] key = keys.get(index).getBytes(ISO_8859_1);
        long[] delta = Arrays.copyOfRange(words, index * width, (index + 1) * width);
        mergeRow(plan, view, key, 0, key.length, delta, rows);
      }
    }
    columnar.clearRecords();
  }

  private static void mergeRow(
      JobPlan plan,
      int view,
      byte[] key,
      int offset,
      int length,
      long[] delta,
      Map<String, long[]> rows) {
    RowLayout layout = plan.views().get(view).layout();
    String name = view + "/" + new String(key, offset, length, ISO_8859_1);
    layout.merge(rows.computeIfAbsent(name, unused -> new long[layout.getWidth()]), 0, delta, 0);
  }

  private static List<String> formatRows(Map<String, long[]> rows) {
    return rows.entrySet().stream()
        .map(row -> row.getKey() + Arrays.toString(row.getValue()))
        .toList();
  }

  private static JobPlan generateJob(Random random) throws JobFileException {
    List<String> columns =
        new ArrayList<>(List.of("key VARCHAR", "kind VARCHAR", "amount BIGINT", "ts TIMESTAMP"));
    columns.add("unused " + chooseElement(random, List.of("VARCHAR", "BIGINT", "BOOLEAN")));
    columns.replaceAll(column -> random.nextInt(5) == 0 ? column + " NOT NULL" : column);
    List<String> queries = new ArrayList<>();
    for (int view = random.nextInt(3); view >= 0; view--) {
      StringBuilder query =
          new StringBuilder(random.nextInt(4) == 0 ? "SELECT kind" : "SELECT key");
      for (int index = random.nextInt(4); index >= 0; index--) {
        query.append(", ").append(chooseElement(random, AGGREGATES));
        if (random.nextBoolean()) {
          query.append(" FILTER (WHERE ").append(chooseElement(random, CONDITIONS)).append(')');
        }
        query.append(" AS c").append(index);
      }
      query.append(" FROM s");
      if (random.nextInt(3) == 0) {
        query.append(" WHERE ").append(chooseElement(random, CONDITIONS));
      }
      queries.add(query + " GROUP BY 1");
    }
    return compileJob(String.join(", ", columns), random.nextInt(4) == 0, queries);
  }

  private static JobPlan compileJob(String columns, boolean isStrict, List<String> queries)
      throws JobFileException {
    StringBuilder sql =
        new StringBuilder(
            "CREATE SOURCE s (%s) WITH (bootstrap_servers = 'h:1', topic = 't', strict_types = '%s');"
                .formatted(columns, isStrict));
    for (int view = 0; view < queries.size(); view++) {
      sql.append("CREATE MATERIALIZED VIEW v%d AS %s;".formatted(view, queries.get(view)));
    }
    return JobCompiler.compileJob(sql.toString(), Map.of());
  }

  /** The fields change twice. Some records have another value, or one changed or missing byte. */
  private static List<byte[]> generateRecords(Random random) {
    List<byte[]> records = new ArrayList<>();
    while (records.size() < RECORDS_PER_SEED) {
      List<String> names = new ArrayList<>(List.of("key", "kind", "amount", "ts", "unused"));
      names.removeIf(name -> random.nextInt(8) == 0);
      while (random.nextInt(3) == 0) {
        names.add(chooseElement(random, OTHER_NAMES));
      }
      Collections.shuffle(names, random);
      String space = chooseElement(random, List.of("", "", " ", "\n\t"));
      String unusualName =
          random.nextInt(3) == 0 ? chooseElement(random, List.of("ts", "unused", "other")) : "";
      boolean isUnusedText = random.nextBoolean();
      for (int index = 0; index < RECORDS_PER_SEED / 3; index++) {
        String json =
            names.stream()
                .map(
                    name ->
                        "\"%s\":%s%s"
                            .formatted(
                                name,
                                space,
                                name.equals(unusualName) || random.nextInt(30) == 0
                                    ? chooseElement(random, OTHER_VALUES)
                                    : generateValue(random, name, isUnusedText)))
                .collect(Collectors.joining("," + space, "{" + space, space + "}" + space));
        records.add(mutateRecord(random, json.getBytes(UTF_8)));
      }
    }
    return records;
  }

  private static String generateValue(Random random, String name, boolean isUnusedText) {
    return name.equals("amount") || name.equals("ts") || (name.equals("unused") && !isUnusedText)
        ? chooseElement(random, INTEGERS)
        : '"' + chooseElement(random, TEXTS) + '"';
  }

  private static byte[] mutateRecord(Random random, byte[] record) {
    int position = random.nextInt(record.length);
    switch (random.nextInt(30)) {
      case 0 -> record[position] = (byte) random.nextInt(256);
      case 1, 2 -> record[position] = (byte) "\"\\0-.e,:{} ".charAt(random.nextInt(11));
      case 3 -> {
        return Arrays.copyOf(record, position);
      }
      case 4 -> {
        return Arrays.copyOfRange(record, position, record.length);
      }
      case 5 -> {
        return Arrays.copyOf(record, record.length + 1);
      }
      default -> {}
    }
    return record;
  }

  private static <T> T chooseElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}

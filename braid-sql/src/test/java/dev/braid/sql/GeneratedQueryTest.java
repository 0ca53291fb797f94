package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the results of generated queries with those of the H2 database. */
class GeneratedQueryTest {
  private static final String COLUMNS = "j VARCHAR, k VARCHAR, m BIGINT, n BIGINT, b BOOLEAN";
  private static final String[] TEXTS = {
    null, "", "a", "a\0", "abcdefgh", "abcdefgh1", "abcdefgh2", "B", "é", "null", "\",]", "\\"
  };
  private static final Long[] NUMBERS = {null, 0L, 1L, -1L, 7L, Long.MAX_VALUE, Long.MIN_VALUE};
  private static final Boolean[] BOOLEANS = {null, true, false};

  private final ObjectMapper mapper = new ObjectMapper();
  private final Random random = new Random(1);

  @Test
  void resultsEqualThoseOfAnotherSqlEngine() throws Exception {
    try (Connection database = DriverManager.getConnection("jdbc:h2:mem:");
        Statement statement = database.createStatement()) {
      statement.execute("CREATE TABLE s (" + COLUMNS + ")");
      List<byte[]> records = insertRecords(database);
      int rowCount = 0;
      for (int index = 0; index < 300; index++) {
        String query = generateQuery();
        String withVersion = query.replace(" FROM s", ", COUNT(*) AS version FROM s");
        List<String> expected = readRows(statement.executeQuery(withVersion));

        assertThat(runQuery(query, records))
            .as(query)
            .containsExactlyInAnyOrderElementsOf(expected);
        rowCount += expected.size();
      }
      assertThat(rowCount).isGreaterThan(1200);
    }
  }

  private List<byte[]> insertRecords(Connection database) throws Exception {
    List<byte[]> records = new ArrayList<>();
    try (PreparedStatement insert = database.prepareStatement("INSERT INTO s VALUES (?,?,?,?,?)")) {
      for (int index = 0; index < 200; index++) {
        Object[] values = {
          pickOne(TEXTS), pickOne(TEXTS), pickOne(NUMBERS), pickOne(NUMBERS), pickOne(BOOLEANS)
        };
        Map<Character, Object> record = new LinkedHashMap<>();
        for (int column = 0; column < values.length; column++) {
          insert.setObject(column + 1, values[column]);
          if (values[column] != null || random.nextBoolean()) {
            record.put("jkmnb".charAt(column), values[column]);
          }
        }
        insert.execute();
        records.add(mapper.writeValueAsBytes(record));
      }
    }
    return records;
  }

  private List<String> readRows(ResultSet results) throws Exception {
    List<String> rows = new ArrayList<>();
    while (results.next()) {
      Map<String, Object> row = new LinkedHashMap<>();
      for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
        String name = results.getMetaData().getColumnLabel(column).toLowerCase(Locale.ROOT);
        row.put(name, results.getObject(column));
      }
      rows.add(mapper.writeValueAsString(row));
    }
    return rows;
  }

  private List<String> runQuery(String query, List<byte[]> records) throws Exception {
    LocalView view = new LocalView(COLUMNS, query);
    records.forEach(record -> assertThat(view.addRecord(new String(record, UTF_8))).isNull());
    return view.takeRows();
  }

  private String generateQuery() {
    String keys = pickOne("k", "n", "b", "k, j", "m, k, b");
    StringBuilder query = new StringBuilder("SELECT " + keys);
    for (int index = random.nextInt(5); index > 0; index--) {
      String aggregate =
          pickOne("COUNT(*)", "COUNT(#)", "SUM(#)")
              .replace("#", pickOne("m", "n", "COALESCE(m, n, 3)"));
      if (random.nextBoolean()) {
        aggregate += " FILTER (WHERE " + generateCondition(2) + ")";
      }
      query.append(pickOne(", #", ", COALESCE(#, 0)", ", COALESCE(#, -1)").replace("#", aggregate));
      query.append(" AS a").append(index);
    }
    String where = random.nextBoolean() ? " WHERE " + generateCondition(3) : "";
    return query + " FROM s" + where + " GROUP BY " + keys;
  }

  /** Most operands get no parentheses, so that the precedence of operators is compared too. */
  private String generateCondition(int depth) {
    if (depth == 0) {
      return generatePredicate();
    }
    String operand = generateCondition(depth - 1);
    return switch (random.nextInt(8)) {
      case 0, 1 -> operand + " AND " + generateCondition(depth - 1);
      case 2, 3 -> operand + " OR " + generateCondition(depth - 1);
      case 4 -> "NOT " + operand;
      case 5 -> "(" + operand + ")" + pickOne("", " IS NULL", " IS NOT NULL", " = b");
      case 6 -> "COALESCE(" + operand + ", b, FALSE)";
      default -> operand;
    };
  }

  private String generatePredicate() {
    String[] operands =
        random.nextBoolean()
            ? new String[] {"j", "k", "COALESCE(j, k)", "'a'", "''", "'é'", "'\\'", "NULL"}
            : new String[] {"m", "n", "COALESCE(m, 7)", "0", "-1", "9223372036854775807", "NULL"};
    String left = operands[random.nextInt(3)] + " ";
    String not = pickOne("", "NOT ");
    return switch (random.nextInt(6)) {
      case 0 -> "b";
      case 1 -> left + "IS " + not + "NULL";
      case 2 -> left + not + "IN (" + pickOne(operands) + ", " + pickOne(operands) + ")";
      case 3 -> left + not + "BETWEEN " + pickOne(operands) + " AND " + pickOne(operands);
      default -> left + pickOne("=", "<>", "!=", "<", "<=", ">", ">=") + " " + pickOne(operands);
    };
  }

  @SafeVarargs
  private <T> T pickOne(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

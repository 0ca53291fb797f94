package dev.braid.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands a grammar at random into SQL for both Braid and PostgreSQL. Text in braces is for
 * PostgreSQL alone, and text in guillemets for Braid alone. A symbol is {@code @} and a letter: I
 * for a BIGINT, D for a DECIMAL, S for a VARCHAR, T for a TIMESTAMP and B for a BOOLEAN. A
 * lower-case one stands for a column.
 */
final class QueryGenerator {
  private static final Pattern SYMBOL = Pattern.compile("@([A-Za-z])");
  private static final Pattern CHOICE = Pattern.compile("\\[([^\\[\\]]*)]");
  private static final String TYPES = "IDSTB";

  private static final Map<String, String> COLUMNS =
      Map.of("I", "[m;n]", "D", "[p;q]", "S", "[k;«r.j»{j}]", "T", "[t;u]", "B", "b");

  private static final Map<String, String> LITERALS =
      Map.of(
          "I", "[1;2;7;100;(-3)]{::bigint}",
          "D", "[0.5;1.25;(-0.001);1e2;.10]",
          "S", "['';'a';'É';'a-b']{::text}",
          "T", "TIMESTAMP '[2027-01-06 12:20:00.123;1969-12-31]'",
          "B", "[TRUE;FALSE]");

  /** Forms for every type, where {@code #} stands for its letter. */
  private static final String GENERIC_RULES =
      """
      COALESCE(@#, @#)
      [GREATEST;LEAST](@#, @#)
      CASE WHEN @B THEN @# [WHEN @B THEN @#;] ELSE @# END
      CASE WHEN b THEN @# END
      CASE @i WHEN 1 THEN @# WHEN @i THEN @# ELSE @# END
      """;

  /** The forms of {@code @N}, a whole number that is a {@code numeric} in PostgreSQL. */
  private static final String NUMERIC_RULES =
      """
      [ROUND;TRUNC](@I, -1)
      EXTRACT([YEAR;QUARTER;MONTH;DAY;DOY;DOW;ISODOW;HOUR;MINUTE] FROM @T)
      [ABS;-](EXTRACT(MINUTE FROM @T) [+;-;*] @i)
      [COALESCE;GREATEST](@I, EXTRACT(DOY FROM @T) % 7)
      """;

  /** Sums and products get no parentheses, so that precedence is compared too. */
  private static final Map<String, String> RULES =
      Map.of(
          "I",
          """
          @I [+;-;*] @I
          (@I [+;-] @I) * @I
          (-(@I))
          ABS(@I)
          @I [/;%] NULLIF(@i, 0)
          MOD(@I, [3;-7])
          CAST(@D AS BIGINT)
          LENGTH(@S){::bigint}
          POSITION(['a';'';'é'] IN (@S)){::bigint}
          CAST(@B AS INT){::bigint}
          """,
          "D",
          """
          @D [+;-] [@D;@I]
          (@D) * [@i;@d]
          (@I) [+;-;*] @d
          (@D) % [0.7;3]
          ABS(@D)
          [ROUND;TRUNC](@D[, 1;, 3;, -1;])
          [FLOOR;CEIL](@D)
          [ROUND;TRUNC]((@D){::numeric(99, 40)} / NULLIF([@d;@i], 0), [0;2;8])
          (@D)::DECIMAL(18, [0;2])
          EXTRACT([SECOND;EPOCH] FROM @T)
          NULLIF(@d, [0;0.5])
          @N
          (@N) / [2;8;(-100)]
          (@I) / (ROUND(8{::numeric}))
          """,
          "S",
          """
          (@S || [@S;(@I);@d])
          CONCAT(@S, [@S;@I;@B])
          CAST(CAST(@i AS CHAR) AS TEXT)
          [LOWER;UPPER;TRIM;LTRIM;RTRIM](@S)
          SUBSTRING(@S[, 2;, -1, 3; FROM 2 FOR 2; FROM 0])
          [LEFT;RIGHT;SUBSTR](@S, (@i % 5){::int})
          REPLACE(@S, ['a';'';'aa';'é'], @S)
          SPLIT_PART(@S, ['-';'';'a'], [1;2;-1;-2;9])
          CAST([@I;@d;@B] AS TEXT)
          """,
          "T",
          """
          DATE_TRUNC('[second;minute;hour;day;week;month;quarter;year]', @T)
          @T [+;-] INTERVAL ['90' MINUTE;'3 days';'-1 week';'1' SECOND]
          """,
          "B",
          """
          (@B [AND;OR] [NOT;] @B [AND @B;OR @B;])
          ([@I;@D] [=;<>;<;<=;>;>=] [@I;@D])
          (@S [=;<;>=] @S)
          (@T [=;<;>=] @T)
          (@D [NOT;] BETWEEN @I AND @D)
          (@I [NOT;] IN (@D, @I[, NULL;]))
          (@S [NOT;] [LIKE;ILIKE] ['a%';'%A';'_';'%_é%';'%a%b%';'%\\%';'';'%!_%' ESCAPE '!';'\\' ESCAPE ''])
          STARTS_WITH(@S, @S)
          ([@I;@D;@S;@T] IS [NOT;] NULL)
          (@B IS [NOT;] [TRUE;FALSE])
          (@S IS [NOT;] DISTINCT FROM @S)
          """);

  /**
   * Forms that fail on some records. They use a column, which PostgreSQL cannot fold away, and stay
   * out of conditions, whose order of evaluation SQL leaves open.
   */
  private static final Map<String, String> FAILING_RULES =
      Map.of(
          "I", "@i [/;%] @i\nCAST(@s AS BIGINT)\nCAST(CAST(@s AS BOOLEAN) AS INT){::bigint}\n",
          "D", "CAST([@s;@d;@i] AS DECIMAL(4, 1))\n@d % @d\n",
          "S", "SUBSTR(@s, 2, (@i % 5){::int})\nSPLIT_PART(@s, '-', (@i % 3){::int})\n");

  private final Random random;

  QueryGenerator(Random random) {
    this.random = random;
  }

  static String formatForBraid(String text) {
    String stripped = text.replaceAll("\\{[^{}]*}|[«»]", "");
    return stripped.equals(text) ? text : formatForBraid(stripped);
  }

  static String formatForPostgres(String text) {
    String stripped = text.replaceAll("«[^«»]*»|[{}]", "");
    return stripped.equals(text) ? text : formatForPostgres(stripped);
  }

  /** Returns an expression that may fail. */
  String generateValue() {
    return generateOutput("@" + pickType(), 1 + random.nextInt(3), true);
  }

  /** Returns a query over the table {@code s} in which no expression fails but by overflow. */
  String generateQuery() {
    List<String> outputs = new ArrayList<>();
    List<String> positions = new ArrayList<>();
    int firstType = random.nextInt(TYPES.length());
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      // Each key has another type, because Braid refuses a repeated one.
      outputs.add(
          generateOutput("@" + TYPES.charAt((firstType + count) % TYPES.length()), 1, false));
      positions.add(Integer.toString(outputs.size()));
    }
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      outputs.add(generateAggregate());
    }
    StringBuilder query = new StringBuilder("SELECT ");
    for (int index = 0; index < outputs.size(); index++) {
      query.append(index == 0 ? "" : ", ").append(outputs.get(index)).append(" AS c" + index);
    }
    return query
        + "{, COUNT(*)} FROM s"
        + expand("[ WHERE @B;]", 2, false)
        + " GROUP BY "
        + String.join(", ", positions);
  }

  private String generateAggregate() {
    String filter = expand("[ FILTER (WHERE @B);]", 1, false);
    String number = expand("[@I;@D]", 1, false);
    String value = expand("[@I;@D;@S]", 1, false);
    String time = expand("[@t;@i]", 0, false);
    List<String> forms =
        List.of(
            "COUNT([*;VALUE])FILTER",
            "SUM(NUMBER)FILTER",
            "[SUM(m);COALESCE(SUM(n), 0);MAX(m);COUNT(*);MIN(EXTRACT(DAY FROM t))] / [8;100]",
            "COALESCE(SUM(NUMBER)FILTER, [0;-1;0.5])",
            "[MIN;MAX](VALUE)FILTER",
            "«AVG(m)FILTER»{ROUND(AVG(m::numeric(99, 40))FILTER, 6)}",
            "ROUND(AVG((NUMBER){::numeric(99, 40)})FILTER, [0;2;9])",
            "«APPROX_COUNT_DISTINCT(»{COUNT(DISTINCT }VALUE)FILTER",
            "«LATEST(VALUE, INSTANT)FILTER»{(ARRAY_REMOVE(ARRAY_AGG(CASE WHEN INSTANT IS NOT NULL THEN"
                + " VALUE END ORDER BY INSTANT DESC, VALUE DESC)FILTER, NULL))⟦1⟧}",
            "MAX(NUMBER)FILTER{::numeric} - MIN(NUMBER) + SUM(NUMBER) * COUNT(*)",
            "CASE WHEN COUNT(VALUE)FILTER > 2 THEN UPPER(MAX(k)) ELSE MIN(k) || COUNT(*) END");
    return expand(forms.get(random.nextInt(forms.size())), 0, false)
        .replace("⟦1⟧", "[1]")
        .replace(")FILTER", ")" + filter)
        .replace(" INSTANT", " " + time)
        .replace("NUMBER", number)
        .replace("VALUE", value);
  }

  /** Braid outputs a TIMESTAMP as epoch milliseconds. */
  private String generateOutput(String symbol, int depth, boolean mayFail) {
    String value = expand(symbol, depth, mayFail);
    return symbol.equals("@T") ? "{EXTRACT(EPOCH FROM }" + value + "{) * 1000}" : value;
  }

  private String expand(String template, int depth, boolean mayFail) {
    String chosen =
        CHOICE
            .matcher(template)
            .replaceAll(match -> Matcher.quoteReplacement(pickOne(match.group(1), ";")));
    return SYMBOL
        .matcher(chosen)
        .replaceAll(
            match -> Matcher.quoteReplacement(expandSymbol(match.group(1), depth, mayFail)));
  }

  private String expandSymbol(String symbol, int depth, boolean mayFail) {
    if (symbol.equals("N")) {
      return expand(pickOne(NUMERIC_RULES.strip(), "\n"), depth, mayFail);
    }
    if (!TYPES.contains(symbol)) {
      return expand(COLUMNS.get(symbol.toUpperCase(Locale.ROOT)), 0, false);
    }
    if (depth == 0 || random.nextInt(8) == 0) {
      return expand((random.nextInt(4) == 0 ? LITERALS : COLUMNS).get(symbol), 0, false);
    }
    boolean mayOperandFail = mayFail && !symbol.equals("B");
    String rules =
        RULES.get(symbol)
            + GENERIC_RULES.replace("#", symbol)
            + (mayOperandFail ? FAILING_RULES.getOrDefault(symbol, "") : "");
    return expand(pickOne(rules.strip(), "\n"), depth - 1, mayOperandFail);
  }

  private char pickType() {
    return TYPES.charAt(random.nextInt(TYPES.length()));
  }

  private String pickOne(String alternatives, String separator) {
    String[] choices = alternatives.split(separator, -1);
    return choices[random.nextInt(choices.length)];
  }
}

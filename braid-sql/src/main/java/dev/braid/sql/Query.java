package dev.braid.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The clauses of a view's SELECT statement, before names and types are checked.
 *
 * @param qualifier the name that may precede a column: the table's alias, or else its name
 */
record Query(
    List<Item> items,
    Name table,
    Name qualifier,
    @Nullable WindowClause window,
    List<UnnestClause> unnests,
    @Nullable Syntax where,
    List<Syntax> groupBy) {
  private static final int MAX_ITEM_COUNT = 256;
  private static final int MAX_GROUPING_COLUMN_COUNT = 16;

  /** One entry of the select list. */
  record Item(Syntax value, @Nullable Name alias) {}

  /** {@code retentionMillis} is the view's option, or zero. */
  static Query readQuery(TokenCursor tokens, long retentionMillis) throws JobFileException {
    return readClauses(tokens, retentionMillis, true);
  }

  /** Reads the query of a {@link PlainView}, which has no window and no GROUP BY. */
  static Query readPlainQuery(TokenCursor tokens) throws JobFileException {
    return readClauses(tokens, 0, false);
  }

  private static Query readClauses(TokenCursor tokens, long retentionMillis, boolean isMaterialized)
      throws JobFileException {
    refuseUnsupportedClause(tokens);
    tokens.expectKeyword("SELECT");
    refuseUnsupportedPrefix(tokens);
    List<Item> items = readItems(tokens);
    if (!tokens.acceptKeyword("FROM")) {
      throw tokens.createExpectationError("',' or FROM");
    }
    if (tokens.peekKeyword().equals("(")) {
      throw tokens.createError("a subquery is not supported");
    }
    WindowClause window = WindowClause.readClause(tokens, retentionMillis);
    Name table = window != null ? window.table() : tokens.readName("the source's name");
    Name qualifier = Objects.requireNonNullElse(tokens.readTableAlias(), table);
    List<UnnestClause> unnests = new ArrayList<>();
    for (UnnestClause unnest; (unnest = UnnestClause.readClause(tokens)) != null; ) {
      unnests.add(unnest);
    }
    Syntax where = tokens.acceptKeyword("WHERE") ? tokens.readExpression() : null;
    refuseUnsupportedClause(tokens);
    if (!isMaterialized && (window != null || tokens.peekKeyword().equals("GROUP"))) {
      throw tokens.createError("GROUP BY, TUMBLE and HOP need CREATE MATERIALIZED VIEW");
    }
    List<Syntax> groupBy = isMaterialized ? readGroupBy(tokens) : List.of();
    refuseUnsupportedClause(tokens);
    return new Query(items, table, qualifier, window, unnests, where, groupBy);
  }

  private static List<Item> readItems(TokenCursor tokens) throws JobFileException {
    List<Item> items = new ArrayList<>();
    do {
      if (items.size() == MAX_ITEM_COUNT) {
        throw tokens.createError("a view has at most " + MAX_ITEM_COUNT + " output columns");
      }
      Syntax value = tokens.readExpression();
      boolean hasAlias =
          tokens.acceptKeyword("AS")
              || (Name.isName(tokens.peekToken()) && !tokens.isAtClauseKeyword());
      items.add(new Item(value, hasAlias ? tokens.readName("a column name") : null));
    } while (tokens.acceptKeyword(","));
    return items;
  }

  private static List<Syntax> readGroupBy(TokenCursor tokens) throws JobFileException {
    if (!tokens.acceptKeyword("GROUP")) {
      throw tokens.createExpectationError("GROUP BY, which every view needs");
    }
    tokens.expectKeyword("BY");
    List<Syntax> groupBy = new ArrayList<>();
    do {
      if (groupBy.size() == MAX_GROUPING_COLUMN_COUNT) {
        throw tokens.createError(
            "a view has at most " + MAX_GROUPING_COLUMN_COUNT + " grouping columns");
      }
      refuseUnsupportedPrefix(tokens);
      groupBy.add(tokens.readExpression());
    } while (tokens.acceptKeyword(","));
    return groupBy;
  }

  /** Before an expression, LEFT and RIGHT are functions. */
  private static void refuseUnsupportedPrefix(TokenCursor tokens) throws JobFileException {
    if (!BuiltInFunctions.NAMES.contains(tokens.peekKeyword()) && !tokens.isAtReference()) {
      refuseUnsupportedClause(tokens);
    }
  }

  /** Names well-known clauses. Any other token fails the next expectation. */
  private static void refuseUnsupportedClause(TokenCursor tokens) throws JobFileException {
    String keyword = tokens.peekKeyword();
    String clause =
        switch (keyword) {
          case "JOIN", "INNER", "LEFT", "RIGHT", "FULL", "CROSS", "NATURAL" -> "JOIN";
          case "ORDER" -> "ORDER BY";
          case "GROUPING" -> "GROUPING SETS";
          case "DISTINCT",
              "HAVING",
              "LIMIT",
              "FETCH",
              "UNION",
              "INTERSECT",
              "EXCEPT",
              "WINDOW",
              "WITH" ->
              keyword;
          default -> null;
        };
    if (clause != null) {
      String advice =
          switch (clause) {
            case "WINDOW" -> "; for time windows, " + WindowClause.USAGE;
            case "JOIN" ->
                ", except as CROSS JOIN UNNEST(array) or LEFT JOIN UNNEST(array) ON TRUE";
            case "ORDER BY", "LIMIT" -> RankingClause.formatAdvice();
            case "DISTINCT" -> "; to remove duplicate records, " + DistinctOnClause.USAGE;
            default -> "";
          };
      throw tokens.createError(clause + " is not supported" + advice);
    }
  }
}

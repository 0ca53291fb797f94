package dev.braid.sql;

import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.RowOrder;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The query {@code SELECT * FROM view ORDER BY column [ASC | DESC] LIMIT count}. */
final class RankingClause {
  private static final String USAGE =
      "write CREATE MATERIALIZED VIEW name AS SELECT * FROM view ORDER BY column DESC LIMIT count";

  /** Bounds an owner's candidates for the open windows of a hopping view. */
  private static final int MAX_OPEN_ROW_COUNT = 30_000;

  private RankingClause() {}

  /** Returns advice for ORDER BY or LIMIT in any other query. */
  static String formatAdvice() {
    return "; for the top rows of another view, " + USAGE;
  }

  /**
   * Reads the query, or returns null if the next tokens do not select all of one of {@code views}.
   */
  static @Nullable RankingPlan readRanking(String name, TokenCursor tokens, List<ViewPlan> views)
      throws JobFileException {
    TokenCursor lookahead = tokens.copyAt(tokens.getIndex());
    if (!lookahead.acceptKeywords("SELECT", "*", "FROM") || !Name.isName(lookahead.peekToken())) {
      return null;
    }
    Name viewName = Name.parseName(lookahead.peekToken());
    ViewPlan view =
        views.stream().filter(each -> viewName.matchesText(each.name())).findFirst().orElse(null);
    if (view == null) {
      return null;
    }
    tokens.acceptKeywords("SELECT", "*", "FROM");
    tokens.readToken();
    if (!tokens.acceptKeywords("ORDER", "BY")) {
      throw tokens.createError("a query of a materialized view must be a ranking; " + USAGE);
    }
    RowOrder order = readOrder(tokens, view);
    return new RankingPlan(name, view.name(), order, readLimit(tokens, view));
  }

  private static RowOrder readOrder(TokenCursor tokens, ViewPlan view) throws JobFileException {
    Name columnName = tokens.readName("an output column of view " + view.name());
    List<String> columns = RowOrder.listColumns(view);
    String column = columns.stream().filter(columnName::matchesText).findFirst().orElse(null);
    if (column == null) {
      throw new JobFileException(
          columnName.position(),
          "view %s cannot be ordered by %s; its numeric aggregate columns are %s"
              .formatted(
                  view.name(),
                  JobFileException.quoteText(columnName.text()),
                  String.join(", ", columns)));
    }
    boolean isDescending = !tokens.acceptKeyword("ASC") && tokens.acceptKeyword("DESC");
    if (tokens.acceptKeyword("NULLS") && !tokens.acceptKeyword("LAST")) {
      throw tokens.createError("a ranking puts NULL last, and supports only NULLS LAST");
    }
    if (tokens.peekKeyword().equals(",")) {
      throw tokens.createError("a ranking has one ORDER BY column, and orders ties by their keys");
    }
    return new RowOrder(column, isDescending);
  }

  private static int readLimit(TokenCursor tokens, ViewPlan view) throws JobFileException {
    if (!tokens.acceptKeyword("LIMIT")) {
      throw tokens.createExpectationError("LIMIT, which every ranking needs");
    }
    WindowPlan window = view.window();
    int windowCount = window == null ? 1 : window.countWindowsPerEvent();
    int maxLimit = Math.min(RankingPlan.MAX_LIMIT, MAX_OPEN_ROW_COUNT / windowCount);
    String text = tokens.peekToken().image;
    int limit = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (limit < 1 || limit > maxLimit) {
      throw tokens.createExpectationError(
          "a LIMIT from 1 to "
              + maxLimit
              + (maxLimit < RankingPlan.MAX_LIMIT
                  ? " for a view with " + windowCount + " windows for each event"
                  : ""));
    }
    tokens.readToken();
    return limit;
  }
}

package dev.braid.sql;

import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/** The query of a view that writes one record for each id to its sink. */
final class DistinctOnClause {
  static final String USAGE =
      "write CREATE MATERIALIZED VIEW name WITH (retention = '10 minutes') AS SELECT DISTINCT ON (id) * FROM source";

  private static final int MAX_ID_COLUMN_COUNT = 16;

  private DistinctOnClause() {}

  /** Reads a query whose grouping values are the id, or returns null if it has no DISTINCT ON. */
  static @Nullable Query readQuery(TokenCursor tokens, String sourceName, long retentionMillis)
      throws JobFileException {
    Token start = tokens.peekToken();
    if (!tokens.acceptKeywords("SELECT", "DISTINCT", "ON")) {
      return null;
    }
    if (retentionMillis == 0) {
      throw new JobFileException(start, "DISTINCT ON needs a retention for its ids; " + USAGE);
    }
    tokens.expectKeyword("(");
    List<Syntax> idColumns = new ArrayList<>();
    do {
      if (idColumns.size() == MAX_ID_COLUMN_COUNT) {
        throw tokens.createError("an id has at most " + MAX_ID_COLUMN_COUNT + " columns");
      }
      idColumns.add(tokens.readExpression());
    } while (tokens.acceptKeyword(","));
    tokens.expectKeyword(")");
    if (!tokens.acceptKeywords("*", "FROM")) {
      throw tokens.createError("DISTINCT ON passes whole records on unchanged; " + USAGE);
    }
    Name table = tokens.readName("the source's name");
    if (!table.matchesText(sourceName)) {
      throw new JobFileException(
          table.position(), "DISTINCT ON must select directly from the source " + sourceName);
    }
    Name qualifier = Objects.requireNonNullElse(tokens.readTableAlias(), table);
    Syntax where = tokens.acceptKeyword("WHERE") ? tokens.readExpression() : null;
    if (!tokens.isAtEnd() && !tokens.peekKeyword().equals(";")) {
      throw tokens.createError("DISTINCT ON can have no other clause than WHERE");
    }
    return new Query(List.of(), table, qualifier, null, List.of(), where, idColumns);
  }

  /** Returns why the views that deduplicate do not fit the rest of their job, or null. */
  static @Nullable String findConflict(
      List<ViewPlan> views, List<SinkPlan> sinks, List<RankingPlan> rankings) {
    for (int index = 0; index < views.size(); index++) {
      ViewPlan view = views.get(index);
      if (!view.deduplicates()) {
        continue;
      }
      if (!rankings.isEmpty() || !views.stream().allMatch(ViewPlan::deduplicates)) {
        return "view %s has DISTINCT ON, so its job can have no other kind of view; aggregate its result topic in a second job"
            .formatted(view.name());
      }
      int viewIndex = index;
      long sinkCount = sinks.stream().filter(sink -> sink.view() == viewIndex).count();
      if (sinkCount != 1) {
        return "view %s has DISTINCT ON, so it needs exactly one sink, but has %d"
            .formatted(view.name(), sinkCount);
      }
    }
    return null;
  }
}

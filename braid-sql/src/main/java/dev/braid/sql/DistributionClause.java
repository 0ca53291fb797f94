package dev.braid.sql;

import dev.braid.core.plan.DistributionPlan;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.ViewPlan;
import dev.braid.state.table.DistributedKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view's {@code DISTRIBUTED BY (columns) [INTO count BUCKETS]}, before names are checked. */
record DistributionClause(List<Name> columns, int bucketCount) {
  private static final int DEFAULT_BUCKET_COUNT = 8;

  /** Reads the clause, or returns null if the next token does not start one. */
  static @Nullable DistributionClause readClause(TokenCursor tokens) throws JobFileException {
    if (!tokens.acceptKeyword("DISTRIBUTED")) {
      return null;
    }
    tokens.expectKeyword("BY");
    tokens.acceptKeyword("HASH");
    tokens.expectKeyword("(");
    List<Name> columns = new ArrayList<>();
    do {
      columns.add(tokens.readName("a grouping column"));
    } while (tokens.readListSeparator());
    if (!tokens.acceptKeyword("INTO")) {
      return new DistributionClause(columns, DEFAULT_BUCKET_COUNT);
    }
    String text = tokens.peekToken().image;
    int bucketCount = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (bucketCount < 1 || bucketCount > DistributedKey.MAX_BUCKET_COUNT) {
      throw tokens.createExpectationError(
          "a number of buckets from 1 to " + DistributedKey.MAX_BUCKET_COUNT);
    }
    tokens.readToken();
    tokens.expectKeyword("BUCKETS");
    return new DistributionClause(columns, bucketCount);
  }

  ViewPlan applyTo(ViewPlan view) throws JobFileException {
    int maxColumnCount = view.keyColumns().size() - (view.window() == null ? 1 : 2);
    for (int index = 0; index < columns.size(); index++) {
      Name column = columns.get(index);
      if (index >= maxColumnCount) {
        throw new JobFileException(
            column.position(),
            "GROUP BY needs a column besides those of DISTRIBUTED BY and the window");
      }
      if (!isNameOfKeyColumn(column, view, index)) {
        throw new JobFileException(
            column.position(),
            "DISTRIBUTED BY must list the first columns of GROUP BY in their order, but %s is not column %d"
                .formatted(JobFileException.quoteText(column.text()), index + 1));
      }
    }
    return view.withDistribution(new DistributionPlan(columns.size(), bucketCount));
  }

  private static boolean isNameOfKeyColumn(Name name, ViewPlan view, int keyIndex) {
    for (OutputColumn output : view.outputColumns()) {
      if (name.matchesText(output.name())) {
        return output instanceof OutputColumn.Key key && key.index() == keyIndex;
      }
    }
    return name.matchesText(view.keyColumns().get(keyIndex).name());
  }
}

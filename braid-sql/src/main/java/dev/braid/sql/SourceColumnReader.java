package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.SourceColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Reads the column list of CREATE SOURCE. Each field of a ROW becomes a column. */
final class SourceColumnReader {
  private static final int MAX_COLUMN_COUNT = 1024;

  private final TokenCursor tokens;
  private final List<SourceColumn> columns = new ArrayList<>();
  private final List<PostgresType> postgresTypes = new ArrayList<>();

  /** The columns, and for each the type that its definition names in PostgreSQL. */
  record ColumnList(List<SourceColumn> columns, List<PostgresType> postgresTypes) {}

  private SourceColumnReader(TokenCursor tokens) {
    this.tokens = tokens;
  }

  static ColumnList readColumns(TokenCursor tokens) throws JobFileException {
    SourceColumnReader reader = new SourceColumnReader(tokens);
    reader.readFields(List.of());
    return new ColumnList(reader.columns, reader.postgresTypes);
  }

  /** The lexer's limit on parentheses bounds the recursion. */
  private void readFields(List<String> parentPath) throws JobFileException {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    tokens.expectKeyword("(");
    do {
      if (columns.size() == MAX_COLUMN_COUNT) {
        throw tokens.createError("a source has at most " + MAX_COLUMN_COUNT + " columns");
      }
      Name name = tokens.readName("a column name");
      if (!names.add(name.text())) {
        throw new JobFileException(
            name.position(), "column " + quoteText(name.text()) + " is declared twice");
      }
      List<String> path = new ArrayList<>(parentPath);
      path.add(name.text());
      if (tokens.acceptKeyword("ROW")) {
        readFields(path);
      } else {
        readColumn(path);
      }
    } while (tokens.readListSeparator());
  }

  private void readColumn(List<String> path) throws JobFileException {
    postgresTypes.add(PostgresType.parseName(tokens.peekKeyword()));
    DeclaredType type = DeclaredType.readType(tokens);
    boolean isNullable = !tokens.acceptKeyword("NOT");
    if (isNullable) {
      tokens.acceptKeyword("NULL");
    } else {
      tokens.expectKeyword("NULL");
    }
    columns.add(
        new SourceColumn(
            String.join(".", path),
            type.type(),
            isNullable,
            path.size() == 1 ? List.of() : List.copyOf(path),
            type.precision(),
            type.scale()));
  }
}

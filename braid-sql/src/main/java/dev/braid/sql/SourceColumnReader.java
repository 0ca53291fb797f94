package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.SourceColumn;
import java.util.ArrayList;
import java.util.List;

/** Reads the column list of CREATE SOURCE. */
final class SourceColumnReader {
  private static final int MAX_COLUMN_COUNT = 1024;

  private SourceColumnReader() {}

  static List<SourceColumn> readColumns(TokenCursor tokens) throws JobFileException {
    List<SourceColumn> columns = new ArrayList<>();
    tokens.expectKeyword("(");
    do {
      if (columns.size() == MAX_COLUMN_COUNT) {
        throw tokens.createError("a source has at most " + MAX_COLUMN_COUNT + " columns");
      }
      Name name = tokens.readName("a column name");
      if (columns.stream().anyMatch(column -> name.matchesText(column.name()))) {
        throw new JobFileException(
            name.position(), "column " + quoteText(name.text()) + " is declared twice");
      }
      columns.add(new SourceColumn(name.text(), readType(tokens), readNullability(tokens)));
    } while (tokens.readListSeparator());
    return columns;
  }

  private static ColumnType readType(TokenCursor tokens) throws JobFileException {
    ColumnType type =
        switch (tokens.peekKeyword()) {
          case "VARCHAR", "TEXT", "STRING" -> ColumnType.VARCHAR;
          case "BIGINT", "INTEGER", "INT" -> ColumnType.BIGINT;
          case "TIMESTAMP" -> ColumnType.TIMESTAMP;
          case "BOOLEAN" -> ColumnType.BOOLEAN;
          default ->
              throw tokens.createExpectationError("a type (VARCHAR, BIGINT, TIMESTAMP, BOOLEAN)");
        };
    tokens.readToken();
    if (tokens.peekKeyword().equals("(")) {
      throw tokens.createError(type + " takes no length or precision");
    }
    return type;
  }

  private static boolean readNullability(TokenCursor tokens) throws JobFileException {
    if (tokens.acceptKeyword("NOT")) {
      tokens.expectKeyword("NULL");
      return false;
    }
    tokens.acceptKeyword("NULL");
    return true;
  }
}

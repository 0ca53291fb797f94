package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.SourceColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.sf.jsqlparser.parser.Token;

/** Reads the column list of CREATE SOURCE. Each field of a ROW becomes a column. */
final class SourceColumnReader {
  private static final int MAX_COLUMN_COUNT = 1024;

  /** The columns, and for each the type that its definition names in PostgreSQL. */
  record ColumnList(
      List<SourceColumn> columns,
      Map<SourceColumn, PostgresType> postgresTypes,
      List<Query.Item> computedColumns) {}

  private sealed interface Type {}

  private record ScalarType(DeclaredType declared, PostgresType postgresType) implements Type {}

  private record ArrayType(Definition element) implements Type {}

  private record RowType(Map<String, Definition> fields) implements Type {}

  private record Definition(Type type, boolean isNullable, int depth) {}

  private final TokenCursor tokens;
  private final Map<SourceColumn, PostgresType> postgresTypes = new HashMap<>();
  private final List<Query.Item> computedColumns = new ArrayList<>();
  private int columnCount;

  /** Whether the last token was {@code >>}, of which only the first half has been consumed. */
  private boolean hasPendingBracket;

  private SourceColumnReader(TokenCursor tokens) {
    this.tokens = tokens;
  }

  static ColumnList readColumns(TokenCursor tokens) throws JobFileException {
    SourceColumnReader reader = new SourceColumnReader(tokens);
    tokens.expectKeyword("(");
    List<SourceColumn> columns = new ArrayList<>();
    reader
        .readFields(")", 0)
        .forEach((name, field) -> reader.addColumns(name, List.of(name), field, columns));
    reader.skipComment();
    if (columns.isEmpty()) {
      throw tokens.createError("a source needs a column that is not computed");
    }
    return new ColumnList(columns, reader.postgresTypes, reader.computedColumns);
  }

  private Map<String, Definition> readFields(String closingBracket, int level)
      throws JobFileException {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    Map<String, Definition> fields = new LinkedHashMap<>();
    do {
      if (columnCount == MAX_COLUMN_COUNT) {
        throw tokens.createError("a source has at most " + MAX_COLUMN_COUNT + " columns");
      }
      refuseConstraint();
      Name name = tokens.readName("a column name");
      if (!names.add(name.text())) {
        throw new JobFileException(
            name.position(), "column " + quoteText(name.text()) + " is declared twice");
      }
      if (level == 0 && tokens.acceptKeyword("AS")) {
        readComputedColumn(name);
      } else {
        fields.put(name.text(), readDefinition(level));
      }
      refuseConstraint();
      if (tokens.peekKeyword().equals("METADATA")) {
        throw tokens.createError(
            "a METADATA column is not supported; columns read only the record's value");
      }
      skipComment();
    } while (acceptKeyword(","));
    if (!acceptClosingBracket(closingBracket)) {
      throw tokens.createExpectationError("',' or " + quoteText(closingBracket));
    }
    return fields;
  }

  private void readComputedColumn(Name name) throws JobFileException {
    columnCount++;
    try {
      computedColumns.add(new Query.Item(tokens.readExpression(), name));
    } catch (StackOverflowError error) {
      throw new JobFileException(
          name.position(), "column " + quoteText(name.text()) + " is too complex");
    }
  }

  private void refuseConstraint() throws JobFileException {
    Token start = tokens.peekToken();
    if (tokens.acceptKeywords("WATERMARK", "FOR")) {
      throw new JobFileException(
          start,
          "WATERMARK FOR is not supported; remove it, because a window is published at once and counts late events until its retention ends");
    }
    if (tokens.acceptKeywords("PRIMARY", "KEY")) {
      throw new JobFileException(
          start,
          "PRIMARY KEY is not supported; each record is an event, and replaces no earlier one");
    }
  }

  private void skipComment() throws JobFileException {
    if (acceptKeyword("COMMENT")) {
      if (!tokens.peekKeyword().startsWith("'")) {
        throw tokens.createExpectationError("a comment in single quotes");
      }
      tokens.readToken();
    }
  }

  private Definition readDefinition(int level) throws JobFileException {
    checkDepth(level);
    Definition definition = readNullability(readType(level));
    while (acceptKeyword("ARRAY") || (!hasPendingBracket && tokens.acceptKeywords("[", "]"))) {
      definition = readNullability(new ArrayType(definition));
    }
    return definition;
  }

  private Type readType(int level) throws JobFileException {
    if (tokens.acceptKeyword("ROW") || tokens.acceptKeyword("STRUCT")) {
      return new RowType(readFields(readOpeningBracket(), level + 1));
    }
    if (tokens.acceptKeyword("ARRAY")) {
      String closingBracket = readOpeningBracket();
      Definition element = readDefinition(level + 1);
      if (!acceptClosingBracket(closingBracket)) {
        throw tokens.createExpectationError(quoteText(closingBracket));
      }
      return new ArrayType(element);
    }
    columnCount++;
    PostgresType postgresType = PostgresType.parseName(tokens.peekKeyword());
    return new ScalarType(DeclaredType.readType(tokens), postgresType);
  }

  private Definition readNullability(Type type) throws JobFileException {
    if (type instanceof RowType && !hasPendingBracket && tokens.peekKeyword().equals("NOT")) {
      throw tokens.createError("NOT NULL is not supported on a ROW; declare it on the fields");
    }
    boolean isNullable = !acceptKeyword("NOT");
    if (isNullable) {
      acceptKeyword("NULL");
    } else {
      tokens.expectKeyword("NULL");
    }
    int depth = 0;
    if (type instanceof ArrayType array) {
      depth = 1 + array.element.depth;
    } else if (type instanceof RowType row) {
      depth = 1 + row.fields.values().stream().mapToInt(Definition::depth).max().orElseThrow();
    }
    checkDepth(depth);
    return new Definition(type, isNullable, depth);
  }

  private void checkDepth(int depth) throws JobFileException {
    if (depth > JobLexer.MAX_NESTING_DEPTH) {
      throw tokens.createError(
          "ROW and ARRAY are nested deeper than " + JobLexer.MAX_NESTING_DEPTH + " levels");
    }
  }

  /** Returns the matching closing bracket. */
  private String readOpeningBracket() throws JobFileException {
    if (tokens.acceptKeyword("(")) {
      return ")";
    }
    if (tokens.acceptKeyword("<")) {
      return ">";
    }
    throw tokens.createExpectationError("'<' or '('");
  }

  private boolean acceptClosingBracket(String bracket) {
    if (bracket.equals(">") && (hasPendingBracket || tokens.acceptKeyword(">>"))) {
      hasPendingBracket = !hasPendingBracket;
      return true;
    }
    return acceptKeyword(bracket);
  }

  private boolean acceptKeyword(String keyword) {
    return !hasPendingBracket && tokens.acceptKeyword(keyword);
  }

  /** {@code path} starts at the record, or at the element of the innermost enclosing array. */
  private void addColumns(
      String name, List<String> path, Definition definition, List<SourceColumn> target) {
    List<String> storedPath = path.size() == 1 ? List.of() : path;
    if (definition.type instanceof RowType row) {
      row.fields.forEach(
          (fieldName, field) ->
              addColumns(
                  name + "." + fieldName,
                  Stream.concat(path.stream(), Stream.of(fieldName)).toList(),
                  field,
                  target));
    } else if (definition.type instanceof ArrayType array) {
      List<SourceColumn> elementColumns = new ArrayList<>();
      addColumns(name + "[]", List.of(name + "[]"), array.element, elementColumns);
      target.add(
          new SourceColumn(
              name,
              ColumnType.ARRAY,
              definition.isNullable,
              storedPath,
              0,
              0,
              List.copyOf(elementColumns)));
    } else if (definition.type instanceof ScalarType scalar) {
      DeclaredType type = scalar.declared;
      SourceColumn column =
          new SourceColumn(
              name, type.type(), definition.isNullable, storedPath, type.precision(), type.scale());
      postgresTypes.put(column, scalar.postgresType);
      target.add(column);
    }
  }
}

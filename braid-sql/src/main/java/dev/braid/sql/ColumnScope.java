package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import java.util.stream.Collectors;
import net.sf.jsqlparser.parser.Node;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a view's expressions can refer to, as {@code column} or {@code table.column}.
 */
record ColumnScope(SourcePlan source, Name qualifier) {
  private static final int MAX_LISTED_COLUMN_COUNT = 20;

  /** Returns the name if {@code syntax} is one unqualified name, and otherwise null. */
  static @Nullable Name findBareName(Syntax syntax) throws JobFileException {
    Node node = syntax.tree().getASTNode();
    boolean isBare =
        syntax.tree() instanceof Column
            && node != null
            && node.jjtGetFirstToken().equals(node.jjtGetLastToken());
    return isBare ? Name.parseName(node.jjtGetFirstToken()) : null;
  }

  /** Resolves a column reference from its tokens, so that no suffix goes unnoticed. */
  TypedExpression resolveColumn(Syntax syntax) throws JobFileException {
    Name name = findBareName(syntax);
    if (name == null) {
      name = parseQualifiedName(syntax);
    }
    int index = findColumn(name);
    if (index < 0) {
      String columnNames =
          source.columns().stream()
              .limit(MAX_LISTED_COLUMN_COUNT)
              .map(SourceColumn::name)
              .collect(Collectors.joining(", "));
      throw new JobFileException(
          name.position(),
          "source %s has no column %s; its columns include %s"
              .formatted(source.name(), quoteText(name.text()), columnNames));
    }
    return new TypedExpression(
        new Expression.ColumnReference(index), source.columns().get(index).type(), syntax);
  }

  /** Returns the column's index, or -1. */
  int findColumn(Name name) {
    for (int index = 0; index < source.columns().size(); index++) {
      if (name.matchesText(source.columns().get(index).name())) {
        return index;
      }
    }
    return -1;
  }

  /** Returns false only if {@code expression} is certain to have a value in every record. */
  boolean isNullable(Expression expression) {
    if (expression instanceof Expression.ColumnReference column) {
      return source.columns().get(column.index()).nullable();
    }
    if (expression instanceof Expression.Coalesce coalesce) {
      return coalesce.operands().stream().allMatch(this::isNullable);
    }
    return !(expression instanceof Expression.NumberLiteral
        || expression instanceof Expression.TextLiteral);
  }

  private Name parseQualifiedName(Syntax syntax) throws JobFileException {
    Node node = syntax.tree().getASTNode();
    Token first = syntax.position();
    if (node == null
        || !first.next.image.equals(".")
        || !first.next.next.equals(node.jjtGetLastToken())) {
      throw syntax.createUnsupportedError();
    }
    if (!Name.parseName(first).matchesText(qualifier.text())) {
      throw syntax.createError(
          "expected the table %s, but found %s; nested fields are not supported"
              .formatted(quoteText(qualifier.text()), quoteText(first.image)));
    }
    return Name.parseName(node.jjtGetLastToken());
  }
}

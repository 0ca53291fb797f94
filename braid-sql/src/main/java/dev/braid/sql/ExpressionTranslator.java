package dev.braid.sql;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.BOOLEAN;
import static dev.braid.core.plan.ColumnType.TIMESTAMP;
import static dev.braid.core.plan.ColumnType.VARCHAR;
import static dev.braid.core.plan.ComparisonOperator.GREATER_OR_EQUAL;
import static dev.braid.core.plan.ComparisonOperator.LESS_OR_EQUAL;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.DateTimeLiteralExpression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.OldOracleJoinBinaryExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.expression.operators.relational.SupportsOldOracleJoinSyntax;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/** Checks the names and types of an expression over one record, and translates it for the plan. */
final class ExpressionTranslator {
  private final ColumnScope scope;
  private final JobParameters parameters;

  ExpressionTranslator(ColumnScope scope, JobParameters parameters) {
    this.scope = scope;
    this.parameters = parameters;
  }

  /** Translates a WHERE or FILTER clause. An absent one is true. */
  Expression translateCondition(@Nullable Syntax syntax) throws JobFileException {
    return syntax == null ? Expression.TRUE : translateValue(syntax).convertTo(BOOLEAN);
  }

  TypedExpression translateValue(Syntax syntax) throws JobFileException {
    if (syntax.tree() instanceof Column) {
      return scope.resolveColumn(syntax);
    }
    Call call = Call.parseCall(syntax);
    if (call != null) {
      return translateCoalesce(syntax, call);
    }
    TypedExpression literal = translateLiteral(syntax);
    return literal != null
        ? literal
        : new TypedExpression(translatePredicate(syntax), BOOLEAN, syntax);
  }

  private @Nullable TypedExpression translateLiteral(Syntax syntax) throws JobFileException {
    var tree = syntax.tree();
    if (tree instanceof NullValue) {
      return new TypedExpression(new Expression.NullLiteral(), null, syntax);
    }
    if (tree instanceof BooleanValue value) {
      return new TypedExpression(
          value.getValue() ? Expression.TRUE : Expression.FALSE, BOOLEAN, syntax);
    }
    if (tree instanceof LongValue
        || (tree instanceof SignedExpression signed
            && signed.getExpression() instanceof LongValue)) {
      return new TypedExpression(
          TypedExpression.parseInteger(tree.toString(), syntax), BIGINT, syntax);
    }
    if (tree instanceof StringValue) {
      String text = parameters.expandLiteral(tree.toString(), syntax.position());
      return new TypedExpression(new Expression.TextLiteral(text), VARCHAR, syntax);
    }
    if (tree instanceof DateTimeLiteralExpression literal
        && literal.getType() == DateTimeLiteralExpression.DateTime.TIMESTAMP) {
      String text = parameters.expandLiteral(literal.getValue(), syntax.position());
      return new TypedExpression(TypedExpression.parseTimestamp(text, syntax), TIMESTAMP, syntax);
    }
    return null;
  }

  private TypedExpression translateCoalesce(Syntax syntax, Call call) throws JobFileException {
    if (call.isAggregate()) {
      throw syntax.createError(
          call.name()
              + " is allowed only as a whole output column, or in COALESCE(aggregate, integer)");
    }
    if (call.arguments().isEmpty() || call.filter() != null) {
      throw syntax.createError("COALESCE takes one or more arguments and no FILTER");
    }
    Operands operands = translateOperands(call.arguments());
    return new TypedExpression(new Expression.Coalesce(operands.values), operands.type, syntax);
  }

  private Expression translatePredicate(Syntax syntax) throws JobFileException {
    var tree = syntax.tree();
    if (tree instanceof SupportsOldOracleJoinSyntax oracle
        && (oracle.getOraclePriorPosition() != 0 || oracle.getOldOracleJoinSyntax() != 0)) {
      throw syntax.createUnsupportedError();
    }
    if (tree instanceof AndExpression) {
      return new Expression.And(translateChain(syntax));
    }
    if (tree instanceof OrExpression) {
      return new Expression.Or(translateChain(syntax));
    }
    if (tree instanceof NotExpression not && !not.isExclamationMark()) {
      return new Expression.Not(translateCondition(syntax.enterChild(not.getExpression())));
    }
    if (tree instanceof IsNullExpression isNull) {
      Expression operand =
          translateValue(syntax.enterChild(isNull.getLeftExpression())).expression();
      return negateIf(isNull.isNot() || isNull.isUseNotNull(), new Expression.IsNull(operand));
    }
    if (tree instanceof InExpression in) {
      return negateIf(in.isNot(), translateIn(syntax, in));
    }
    if (tree instanceof Between between) {
      return negateIf(between.isNot(), translateBetween(syntax, between));
    }
    if (tree instanceof OldOracleJoinBinaryExpression comparison) {
      return translateComparison(syntax, comparison);
    }
    throw syntax.createUnsupportedError();
  }

  /** Flattens {@code a AND b AND c}, which is parsed as a tree that is as deep as it is long. */
  private List<Expression> translateChain(Syntax syntax) throws JobFileException {
    List<Syntax> operands = new ArrayList<>();
    var remainder = syntax.tree();
    while (remainder instanceof BinaryExpression link
        && link.getClass() == syntax.tree().getClass()) {
      operands.add(syntax.enterChild(link.getRightExpression()));
      remainder = link.getLeftExpression();
    }
    operands.add(syntax.enterChild(remainder));
    Collections.reverse(operands);
    List<Expression> conditions = new ArrayList<>();
    for (Syntax operand : operands) {
      conditions.add(translateCondition(operand));
    }
    return List.copyOf(conditions);
  }

  private Expression translateComparison(Syntax syntax, BinaryExpression comparison)
      throws JobFileException {
    ComparisonOperator operator =
        switch (comparison.getStringExpression()) {
          case "=" -> ComparisonOperator.EQUAL;
          case "<>", "!=" -> ComparisonOperator.NOT_EQUAL;
          case "<" -> ComparisonOperator.LESS;
          case "<=" -> LESS_OR_EQUAL;
          case ">" -> ComparisonOperator.GREATER;
          case ">=" -> GREATER_OR_EQUAL;
          default -> throw syntax.createUnsupportedError();
        };
    Syntax left = syntax.enterChild(comparison.getLeftExpression());
    Syntax right = syntax.enterChild(comparison.getRightExpression());
    // The parser binds this NOT more tightly than SQL does.
    if (comparison.getRightExpression() instanceof NotExpression) {
      throw right.createError("NOT after a comparison operator needs parentheses");
    }
    return translateOperands(List.of(left, right)).compareFirstWith(operator, 1);
  }

  private Expression translateIn(Syntax syntax, InExpression in) throws JobFileException {
    if (in.isGlobal()
        || !(in.getRightExpression() instanceof ParenthesedExpressionList<?> candidates)
        || candidates.isEmpty()) {
      throw syntax.createError("IN takes a list of one or more values in parentheses");
    }
    List<Syntax> children = new ArrayList<>(List.of(syntax.enterChild(in.getLeftExpression())));
    for (var candidate : candidates) {
      children.add(syntax.enterChild(candidate));
    }
    Operands operands = translateOperands(children);
    return new Expression.In(
        operands.type, operands.values.get(0), operands.values.subList(1, children.size()));
  }

  private Expression translateBetween(Syntax syntax, Between between) throws JobFileException {
    Operands operands =
        translateOperands(
            List.of(
                syntax.enterChild(between.getLeftExpression()),
                syntax.enterChild(between.getBetweenExpressionStart()),
                syntax.enterChild(between.getBetweenExpressionEnd())));
    // The plan repeats the first operand, so nested conditions would double its size each time.
    if (between.isUsingSymmetric() || operands.type == BOOLEAN) {
      throw syntax.createUnsupportedError();
    }
    return new Expression.And(
        List.of(
            operands.compareFirstWith(GREATER_OR_EQUAL, 1),
            operands.compareFirstWith(LESS_OR_EQUAL, 2)));
  }

  private Operands translateOperands(List<Syntax> children) throws JobFileException {
    List<TypedExpression> operands = new ArrayList<>();
    for (Syntax child : children) {
      operands.add(translateValue(child));
    }
    ColumnType type = TypedExpression.findCommonType(operands);
    List<Expression> values = new ArrayList<>();
    for (TypedExpression operand : operands) {
      values.add(operand.convertTo(type));
    }
    return new Operands(type, List.copyOf(values));
  }

  private static Expression negateIf(boolean isNegated, Expression condition) {
    return isNegated ? new Expression.Not(condition) : condition;
  }

  /** Expressions that have one type. */
  private record Operands(ColumnType type, List<Expression> values) {
    Expression compareFirstWith(ComparisonOperator operator, int index) {
      return new Expression.Comparison(operator, type, values.get(0), values.get(index));
    }
  }
}

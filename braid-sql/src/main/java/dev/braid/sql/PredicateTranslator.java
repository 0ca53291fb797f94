package dev.braid.sql;

import static dev.braid.core.plan.ColumnType.BOOLEAN;
import static dev.braid.core.plan.ComparisonOperator.GREATER_OR_EQUAL;
import static dev.braid.core.plan.ComparisonOperator.LESS_OR_EQUAL;
import static dev.braid.core.plan.ComparisonOperator.NOT_EQUAL;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Operation;
import dev.braid.sql.TypedExpression.Operands;
import java.util.ArrayList;
import java.util.List;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsDistinctExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.OldOracleJoinBinaryExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.expression.operators.relational.SupportsOldOracleJoinSyntax;

/** Translates the operators whose result is a BOOLEAN. */
final class PredicateTranslator {
  private final ExpressionTranslator values;
  private final RepetitionBudget repetitions;

  PredicateTranslator(ExpressionTranslator values, RepetitionBudget repetitions) {
    this.values = values;
    this.repetitions = repetitions;
  }

  Expression translatePredicate(Syntax syntax) throws JobFileException {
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
      return new Expression.Not(values.translateCondition(syntax.enterChild(not.getExpression())));
    }
    if (tree instanceof IsNullExpression isNull) {
      Expression operand = values.translateAnyType(syntax.enterChild(isNull.getLeftExpression()));
      return negateIf(isNull.isNot() || isNull.isUseNotNull(), new Expression.IsNull(operand));
    }
    if (tree instanceof IsBooleanExpression test) {
      Expression operand = values.translateCondition(syntax.enterChild(test.getLeftExpression()));
      return negateIf(
          test.isNot(),
          new Expression.Coalesce(List.of(negateIf(!test.isTrue(), operand), Expression.FALSE)));
    }
    if (tree instanceof IsDistinctExpression distinct) {
      return negateIf(distinct.isNot(), translateDistinct(syntax, distinct));
    }
    if (tree instanceof InExpression in) {
      return negateIf(in.isNot(), translateIn(syntax, in));
    }
    if (tree instanceof Between between) {
      return negateIf(between.isNot(), translateBetween(syntax, between));
    }
    if (tree instanceof LikeExpression like) {
      return negateIf(like.isNot(), translateLike(syntax, like));
    }
    if (tree instanceof OldOracleJoinBinaryExpression comparison) {
      return translateComparison(syntax, comparison);
    }
    throw syntax.createUnsupportedError();
  }

  private List<Expression> translateChain(Syntax syntax) throws JobFileException {
    List<Expression> conditions = new ArrayList<>();
    for (Syntax operand : syntax.flattenChain()) {
      conditions.add(values.translateCondition(operand));
    }
    return List.copyOf(conditions);
  }

  private Expression translateComparison(Syntax syntax, BinaryExpression comparison)
      throws JobFileException {
    ComparisonOperator operator =
        switch (comparison.getStringExpression()) {
          case "=" -> ComparisonOperator.EQUAL;
          case "<>", "!=" -> NOT_EQUAL;
          case "<" -> ComparisonOperator.LESS;
          case "<=" -> LESS_OR_EQUAL;
          case ">" -> ComparisonOperator.GREATER;
          case ">=" -> GREATER_OR_EQUAL;
          default -> throw syntax.createUnsupportedError();
        };
    return translateSides(syntax, comparison).compareFirstWith(operator, 1);
  }

  private Expression translateDistinct(Syntax syntax, BinaryExpression distinct)
      throws JobFileException {
    Operands sides = translateSides(syntax, distinct);
    Expression isOneNull =
        new Expression.Comparison(
            NOT_EQUAL,
            BOOLEAN,
            new Expression.IsNull(repetitions.repeatExpression(sides.values().get(0), syntax)),
            new Expression.IsNull(repetitions.repeatExpression(sides.values().get(1), syntax)));
    return new Expression.Coalesce(List.of(sides.compareFirstWith(NOT_EQUAL, 1), isOneNull));
  }

  private Operands translateSides(Syntax syntax, BinaryExpression binary) throws JobFileException {
    Syntax left = syntax.enterChild(binary.getLeftExpression());
    Syntax right = syntax.enterChild(binary.getRightExpression());
    // The parser binds this NOT more tightly than SQL does.
    if (binary.getRightExpression() instanceof NotExpression) {
      throw right.createError("NOT after a comparison operator needs parentheses");
    }
    return translateOperands(List.of(left, right));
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
        operands.type(), operands.values().get(0), operands.values().subList(1, children.size()));
  }

  private Expression translateBetween(Syntax syntax, Between between) throws JobFileException {
    Operands operands =
        translateOperands(
            List.of(
                syntax.enterChild(between.getLeftExpression()),
                syntax.enterChild(between.getBetweenExpressionStart()),
                syntax.enterChild(between.getBetweenExpressionEnd())));
    if (between.isUsingSymmetric() || operands.type() == BOOLEAN) {
      throw syntax.createUnsupportedError();
    }
    repetitions.repeatExpression(operands.values().get(0), syntax);
    return new Expression.And(
        List.of(
            operands.compareFirstWith(GREATER_OR_EQUAL, 1),
            operands.compareFirstWith(LESS_OR_EQUAL, 2)));
  }

  private Expression translateLike(Syntax syntax, LikeExpression like) throws JobFileException {
    boolean ignoresCase = like.getLikeKeyWord() == LikeExpression.KeyWord.ILIKE;
    if (like.isUseBinary()
        || (!ignoresCase && like.getLikeKeyWord() != LikeExpression.KeyWord.LIKE)) {
      throw syntax.createUnsupportedError();
    }
    Expression text =
        values.translateChild(syntax, like.getLeftExpression()).convertTo(ColumnType.VARCHAR);
    String escape =
        like.getEscape() == null
            ? "\\"
            : values.translateChild(syntax, like.getEscape()).requireTextLiteral();
    Expression pattern =
        normalizePattern(values.translateChild(syntax, like.getRightExpression()), escape);
    return ignoresCase
        ? Expression.Call.of(
            Operation.LIKE,
            Expression.Call.of(Operation.LOWER, text),
            Expression.Call.of(Operation.LOWER, pattern))
        : Expression.Call.of(Operation.LIKE, text, pattern);
  }

  /** Returns the pattern with a backslash as its escape character. */
  private static Expression normalizePattern(TypedExpression pattern, String escape)
      throws JobFileException {
    if (escape.codePoints().count() > 1) {
      throw pattern.syntax().createError("the ESCAPE of a pattern has at most one character");
    }
    StringBuilder normalized = new StringBuilder();
    boolean isEscaped = false;
    for (int character : pattern.requireTextLiteral().codePoints().toArray()) {
      boolean isEscape = !isEscaped && escape.indexOf(character) == 0;
      if (!isEscape) {
        normalized.append(isEscaped || character == '\\' ? "\\" : "").appendCodePoint(character);
      }
      isEscaped = isEscape;
    }
    if (isEscaped) {
      throw pattern.syntax().createError("the pattern ends with its escape character");
    }
    return new Expression.TextLiteral(normalized.toString());
  }

  private Operands translateOperands(List<Syntax> children) throws JobFileException {
    return TypedExpression.unifyOperands(values.translateValues(children));
  }

  private static Expression negateIf(boolean isNegated, Expression condition) {
    return isNegated ? new Expression.Not(condition) : condition;
  }
}

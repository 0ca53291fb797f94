package dev.braid.sql;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.DECIMAL;
import static dev.braid.core.plan.ColumnType.TIMESTAMP;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan expression with what the compiler knows about it.
 *
 * @param type null for the literal NULL
 * @param scale a DECIMAL's value is that of {@code expression} divided by {@code 10^scale}
 * @param quotient the exact value that {@code expression} rounds, if it is a division or an average
 * @param postgresType has a meaning only for a BIGINT
 */
record TypedExpression(
    Expression expression,
    @Nullable ColumnType type,
    int scale,
    Syntax syntax,
    Decimals.@Nullable Quotient quotient,
    PostgresType postgresType) {

  TypedExpression(Expression expression, @Nullable ColumnType type, int scale, Syntax syntax) {
    this(expression, type, scale, syntax, null, PostgresType.inferDefault(expression));
  }

  TypedExpression(Expression expression, @Nullable ColumnType type, Syntax syntax) {
    this(expression, type, 0, syntax);
  }

  /** Expressions that have one type and scale. */
  record Operands(ColumnType type, int scale, List<Expression> values, PostgresType postgresType) {
    Expression compareFirstWith(ComparisonOperator operator, int index) {
      return new Expression.Comparison(operator, type, values.get(0), values.get(index));
    }

    /** Returns {@code expression} with the type of these operands. */
    TypedExpression assignType(Expression expression, Syntax syntax) {
      return new TypedExpression(expression, type, scale, syntax).withPostgresType(postgresType);
    }
  }

  /** Converts the operands to one type. As in PostgreSQL, literals adapt to the rest. */
  static Operands unifyOperands(List<TypedExpression> operands) throws JobFileException {
    ColumnType type = findCommonType(operands);
    if (type == BIGINT && operands.stream().anyMatch(operand -> operand.type == DECIMAL)) {
      type = DECIMAL;
    }
    int scale = 0;
    for (TypedExpression operand : type == DECIMAL ? operands : List.<TypedExpression>of()) {
      scale = Math.max(scale, operand.requireNumber().scale);
    }
    List<Expression> values = new ArrayList<>();
    PostgresType postgresType = PostgresType.INTEGER;
    for (TypedExpression operand : operands) {
      values.add(operand.convertTo(type, scale));
      postgresType = postgresType.widenTo(operand.postgresType);
    }
    return new Operands(type, scale, List.copyOf(values), postgresType);
  }

  TypedExpression withPostgresType(PostgresType newType) {
    return new TypedExpression(expression, type, scale, syntax, quotient, newType);
  }

  /**
   * Returns a BIGINT that is numeric in PostgreSQL as a DECIMAL, and any other expression
   * unchanged.
   */
  TypedExpression widenNumeric() {
    return type == BIGINT && postgresType == PostgresType.NUMERIC
        ? new TypedExpression(expression, DECIMAL, syntax)
        : this;
  }

  /** Returns the type, which is VARCHAR for the literal NULL. */
  ColumnType resolveType() {
    return type == null ? ColumnType.VARCHAR : type;
  }

  Expression convertTo(ColumnType expected) throws JobFileException {
    return convertTo(expected, 0);
  }

  /** Returns the expression as a value of another type, provided that this loses nothing. */
  Expression convertTo(ColumnType expected, int expectedScale) throws JobFileException {
    if (expected == DECIMAL) {
      TypedExpression number = requireNumber();
      if (number.scale > expectedScale) {
        throw syntax.createError(
            "expected at most %s digits after the point, but %s has %s; use ROUND"
                .formatted(expectedScale, syntax.quoteText(), number.scale));
      }
      return Decimals.shiftLeft(number.expression, expectedScale - number.scale);
    }
    if (type == null
        || type == expected
        || (expression instanceof Expression.NumberLiteral
            && type == BIGINT
            && expected == TIMESTAMP)) {
      return expression;
    }
    if (expression instanceof Expression.TextLiteral text && expected == BIGINT) {
      return Literals.parseInteger(text.value(), syntax);
    }
    if (expression instanceof Expression.TextLiteral text && expected == TIMESTAMP) {
      return Literals.parseTimestamp(text.value(), syntax);
    }
    throw createTypeError(expected.toString());
  }

  /** Returns the expression as a BIGINT or a DECIMAL. */
  TypedExpression requireNumber() throws JobFileException {
    if (type == BIGINT || type == DECIMAL) {
      return this;
    }
    if (type == null) {
      return new TypedExpression(expression, BIGINT, syntax);
    }
    if (expression instanceof Expression.TextLiteral text) {
      return Literals.parseNumber(text.value(), syntax);
    }
    throw createTypeError("BIGINT or DECIMAL");
  }

  String requireTextLiteral() throws JobFileException {
    if (expression instanceof Expression.TextLiteral text) {
      return text.value();
    }
    throw syntax.createError("expected a string literal, but found " + syntax.quoteText());
  }

  long requireIntegerLiteral() throws JobFileException {
    if (convertTo(BIGINT) instanceof Expression.NumberLiteral literal) {
      return literal.value();
    }
    throw syntax.createError("expected an integer literal, but found " + syntax.quoteText());
  }

  private JobFileException createTypeError(String expected) {
    return syntax.createError(
        "expected a value of type %s, but %s is %s".formatted(expected, syntax.quoteText(), type));
  }

  private static ColumnType findCommonType(List<TypedExpression> operands) {
    ColumnType common = ColumnType.VARCHAR;
    for (TypedExpression operand : operands) {
      if (operand.type == null || operand.expression instanceof Expression.TextLiteral) {
        continue;
      }
      if (!(operand.expression instanceof Expression.NumberLiteral)) {
        return operand.type;
      }
      common = operand.type;
    }
    return common;
  }
}

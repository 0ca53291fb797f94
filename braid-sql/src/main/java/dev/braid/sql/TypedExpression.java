package dev.braid.sql;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.record.TimestampParser;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan expression with what the compiler knows about it.
 *
 * @param type null for the literal NULL
 */
record TypedExpression(Expression expression, @Nullable ColumnType type, Syntax syntax) {
  /** Returns the type that all operands must have. As in PostgreSQL, literals adapt to the rest. */
  static ColumnType findCommonType(List<TypedExpression> operands) {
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

  /** Returns the expression as a value of type {@code expected}. Only literals are converted. */
  Expression convertTo(ColumnType expected) throws JobFileException {
    if (type == null || type == expected) {
      return expression;
    }
    if (expression instanceof Expression.NumberLiteral
        && type == ColumnType.BIGINT
        && expected == ColumnType.TIMESTAMP) {
      return expression;
    }
    if (expression instanceof Expression.TextLiteral text && expected == ColumnType.BIGINT) {
      return parseInteger(text.value(), syntax);
    }
    if (expression instanceof Expression.TextLiteral text && expected == ColumnType.TIMESTAMP) {
      return parseTimestamp(text.value(), syntax);
    }
    throw syntax.createError(
        "expected a value of type %s, but %s is %s".formatted(expected, syntax.quoteText(), type));
  }

  static Expression parseInteger(String text, Syntax syntax) throws JobFileException {
    try {
      return new Expression.NumberLiteral(Long.parseLong(text));
    } catch (NumberFormatException exception) {
      throw syntax.createError(JobFileException.quoteText(text) + " is not a 64-bit integer");
    }
  }

  static Expression parseTimestamp(String text, Syntax syntax) throws JobFileException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    long epochMillis = TimestampParser.parseEpochMillis(bytes, 0, bytes.length);
    if (epochMillis == TimestampParser.INVALID) {
      throw syntax.createError(JobFileException.quoteText(text) + " is not an ISO 8601 timestamp");
    }
    return new Expression.NumberLiteral(epochMillis);
  }
}

package dev.braid.sql;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.DECIMAL;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Operation;
import java.math.BigInteger;
import java.util.List;

/** Expresses arithmetic on BIGINT and DECIMAL values as arithmetic on unscaled integers. */
final class Decimals {
  private static final int MIN_QUOTIENT_SCALE = 6;
  private static final int MAX_SCALE = DeclaredType.MAX_PRECISION;
  private static final Expression ONE = new Expression.NumberLiteral(1);

  /** The exact value {@code dividend / divisor / 10^scale}. The scale may be negative. */
  record Quotient(Expression dividend, Expression divisor, int scale) {}

  private Decimals() {}

  /** Applies ADD, SUBTRACT, MULTIPLY, DIVIDE or REMAINDER. */
  static TypedExpression applyOperator(
      Operation operation, TypedExpression leftOperand, TypedExpression rightOperand, Syntax syntax)
      throws JobFileException {
    TypedExpression left = leftOperand.requireNumber();
    TypedExpression right = rightOperand.requireNumber();
    ColumnType type = left.type() == DECIMAL || right.type() == DECIMAL ? DECIMAL : BIGINT;
    boolean isDivision = operation == Operation.DIVIDE || operation == Operation.REMAINDER;
    if (isDivision && right.expression().equals(new Expression.NumberLiteral(0))) {
      throw right.syntax().createError("division by zero");
    }
    if (operation == Operation.DIVIDE && type == DECIMAL) {
      return divideDecimals(left, right, syntax);
    }
    if (operation == Operation.MULTIPLY) {
      int scale = left.scale() + right.scale();
      if (scale > MAX_SCALE) {
        throw syntax.createError(
            "the product has %s digits after the point, and the limit is %s; use ROUND on a factor"
                .formatted(scale, MAX_SCALE));
      }
      Expression product = Expression.Call.of(operation, left.expression(), right.expression());
      return new TypedExpression(product, type, scale, syntax)
          .withPostgresType(left.postgresType().widenTo(right.postgresType()));
    }
    TypedExpression.Operands operands = TypedExpression.unifyOperands(List.of(left, right));
    return operands.assignType(new Expression.Call(operation, operands.values()), syntax);
  }

  /** Returns the rounded quotient, which keeps its exact value for a ROUND or CAST around it. */
  static TypedExpression divideDecimals(
      TypedExpression left, TypedExpression right, Syntax syntax) {
    Quotient quotient =
        new Quotient(left.expression(), right.expression(), left.scale() - right.scale());
    int scale = Math.max(MIN_QUOTIENT_SCALE, Math.max(left.scale(), right.scale()));
    Expression rounded = roundQuotient(quotient, scale, Operation.DIVIDE_HALF_UP);
    return new TypedExpression(rounded, DECIMAL, scale, syntax, quotient, PostgresType.NUMERIC);
  }

  /**
   * Returns {@code number} as an unscaled integer of {@code scale}.
   *
   * @param rounding one of the operations that divide
   */
  static Expression roundNumber(TypedExpression number, int scale, Operation rounding) {
    Quotient quotient = number.quotient();
    return roundQuotient(
        quotient != null ? quotient : new Quotient(number.expression(), ONE, number.scale()),
        scale,
        rounding);
  }

  /** Multiplies by {@code 10^digitCount}, unless {@code digitCount} is negative. */
  static Expression shiftLeft(Expression value, int digitCount) {
    if (digitCount <= 0 || value instanceof Expression.NullLiteral) {
      return value;
    }
    if (value instanceof Expression.NumberLiteral literal) {
      BigInteger product =
          BigInteger.valueOf(literal.value()).multiply(BigInteger.TEN.pow(digitCount));
      if (product.bitLength() < Long.SIZE) {
        return new Expression.NumberLiteral(product.longValue());
      }
    }
    int factorDigitCount = Math.min(digitCount, MAX_SCALE);
    return shiftLeft(
        Expression.Call.of(Operation.MULTIPLY, value, shiftLeft(ONE, factorDigitCount)),
        digitCount - factorDigitCount);
  }

  private static Expression roundQuotient(Quotient quotient, int scale, Operation rounding) {
    Expression dividend = shiftLeft(quotient.dividend, scale - quotient.scale);
    Expression divisor = shiftLeft(quotient.divisor, quotient.scale - scale);
    return divisor.equals(ONE) ? dividend : Expression.Call.of(rounding, dividend, divisor);
  }
}

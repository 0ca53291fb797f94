package dev.braid.core.record;

import dev.braid.core.plan.Operation;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Exact integer arithmetic. Only an operand or a result beyond 64 bits allocates. */
final class ArithmeticOperator implements Operator {
  private final Operation operation;
  private final Value left;
  private final Value right;
  private final Value result;
  private final boolean isDivision;

  ArithmeticOperator(Operation operation, Value[] arguments, Value result) {
    this.operation = operation;
    this.left = arguments[0];
    this.right = arguments[arguments.length - 1];
    this.result = result;
    this.isDivision =
        switch (operation) {
          case ADD, SUBTRACT, MULTIPLY, ABS -> false;
          default -> true;
        };
  }

  @Override
  public @Nullable String computeResult() {
    if (isDivision && right.number == 0) {
      return "division by zero";
    }
    if (left.wide != null || right.wide != null || !computeNarrow(left.number, right.number)) {
      result.setInteger(computeWide(left.toBigInteger(), right.toBigInteger()));
    }
    return null;
  }

  /** Returns false if the result may exceed 64 bits. */
  private boolean computeNarrow(long x, long y) {
    switch (operation) {
      case ADD -> {
        result.setInteger(x + y);
        return ((x ^ result.number) & (y ^ result.number)) >= 0;
      }
      case SUBTRACT -> {
        result.setInteger(x - y);
        return ((x ^ y) & (x ^ result.number)) >= 0;
      }
      case MULTIPLY -> {
        result.setInteger(x * y);
        return Math.multiplyHigh(x, y) == result.number >> 63;
      }
      default -> {
        result.setInteger(operation == Operation.ABS ? Math.abs(x) : divide(x, y));
        return x != Long.MIN_VALUE && y != Long.MIN_VALUE;
      }
    }
  }

  private long divide(long x, long y) {
    return switch (operation) {
      case DIVIDE_FLOOR -> Math.floorDiv(x, y);
      case DIVIDE_CEILING -> -Math.floorDiv(-x, y);
      case DIVIDE_HALF_UP -> {
        long remainder = Math.abs(x % y);
        yield x / y + (remainder >= Math.abs(y) - remainder ? Long.signum(x) * Long.signum(y) : 0);
      }
      case REMAINDER -> x % y;
      case MODULO -> Math.floorMod(x, y);
      default -> x / y;
    };
  }

  private BigInteger computeWide(BigInteger x, BigInteger y) {
    return switch (operation) {
      case ADD -> x.add(y);
      case SUBTRACT -> x.subtract(y);
      case MULTIPLY -> x.multiply(y);
      case ABS -> x.abs();
      case DIVIDE_FLOOR -> divideWide(x, y, RoundingMode.FLOOR);
      case DIVIDE_CEILING -> divideWide(x, y, RoundingMode.CEILING);
      case DIVIDE_HALF_UP -> divideWide(x, y, RoundingMode.HALF_UP);
      case REMAINDER -> x.remainder(y);
      case MODULO -> x.subtract(divideWide(x, y, RoundingMode.FLOOR).multiply(y));
      default -> x.divide(y);
    };
  }

  private static BigInteger divideWide(BigInteger x, BigInteger y, RoundingMode rounding) {
    return new BigDecimal(x).divide(new BigDecimal(y), 0, rounding).unscaledValue();
  }
}

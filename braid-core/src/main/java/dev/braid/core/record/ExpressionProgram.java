package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Evaluates all expressions of a job as a flat list of steps, operands first. Equal expressions
 * share one step, also across views. Columns and literals need no step.
 */
final class ExpressionProgram {
  private final RecordDecoder decoder;
  private final Map<Expression, Value> results = new HashMap<>();
  private final List<Runnable> steps = new ArrayList<>();

  ExpressionProgram(RecordDecoder decoder) {
    this.decoder = decoder;
  }

  /** Returns the holder in which {@link #evaluateExpressions} leaves the expression's value. */
  Value addExpression(Expression expression) {
    Value result = results.get(expression);
    if (result == null) {
      result = compileExpression(expression);
      results.put(expression, result);
    }
    return result;
  }

  /** Evaluates every added expression on the decoder's current record. */
  void evaluateExpressions() {
    for (int index = 0; index < steps.size(); index++) {
      steps.get(index).run();
    }
  }

  private Value compileExpression(Expression expression) {
    if (expression instanceof Expression.ColumnReference column) {
      return decoder.getColumnValue(column.index());
    }
    Value result = new Value();
    if (expression instanceof Expression.TextLiteral text) {
      result.setText(text.value());
    } else if (expression instanceof Expression.NumberLiteral number) {
      result.setNumber(number.value());
    } else if (!(expression instanceof Expression.NullLiteral)) {
      steps.add(compileOperator(expression, result));
    }
    return result;
  }

  private Runnable compileOperator(Expression expression, Value result) {
    if (expression instanceof Expression.Comparison comparison) {
      return compileComparison(comparison, result);
    }
    if (expression instanceof Expression.In in) {
      return compileIn(in, result);
    }
    if (expression instanceof Expression.And and) {
      return compileConnective(addExpressions(and.operands()), false, result);
    }
    if (expression instanceof Expression.Or or) {
      return compileConnective(addExpressions(or.operands()), true, result);
    }
    if (expression instanceof Expression.Not not) {
      Value operand = addExpression(not.operand());
      return () -> {
        result.setBoolean(operand.number == 0);
        result.isNull = operand.isNull;
      };
    }
    if (expression instanceof Expression.IsNull isNull) {
      Value operand = addExpression(isNull.operand());
      return () -> result.setBoolean(operand.isNull);
    }
    Value[] operands = addExpressions(((Expression.Coalesce) expression).operands());
    return () -> {
      result.isNull = true;
      for (int index = 0; result.isNull && index < operands.length; index++) {
        result.copyFrom(operands[index]);
      }
    };
  }

  private Runnable compileComparison(Expression.Comparison comparison, Value result) {
    Value left = addExpression(comparison.left());
    Value right = addExpression(comparison.right());
    ComparisonOperator operator = comparison.operator();
    ColumnType type = comparison.operandType();
    if (operator == ComparisonOperator.EQUAL
        && comparison.right() instanceof Expression.TextLiteral
        && right.length <= Long.BYTES) {
      return compileShortTextEquality(left, right, result);
    }
    return () -> {
      if (left.isNull || right.isNull) {
        result.isNull = true;
      } else {
        result.setBoolean(operator.acceptsOrder(compareValues(type, left, right)));
      }
    };
  }

  /** The usual filter. It has no branch on the text, which the processor could not predict. */
  private static Runnable compileShortTextEquality(Value operand, Value literal, Value result) {
    int length = literal.length;
    long mask = ByteWords.createByteMask(length);
    long word = ByteWords.readWord(literal.bytes, 0);
    return () -> {
      long difference =
          ((ByteWords.readWord(operand.bytes, operand.offset) ^ word) & mask)
              | (operand.length ^ length);
      result.number = ((difference - 1) & ~difference) >>> (Long.SIZE - 1);
      result.isNull = operand.isNull;
    };
  }

  private Runnable compileIn(Expression.In in, Value result) {
    Value operand = addExpression(in.operand());
    Value[] candidates = addExpressions(in.candidates());
    return () -> {
      result.setBoolean(false);
      for (Value candidate : candidates) {
        if (operand.isNull || candidate.isNull) {
          result.isNull = true;
        } else if (compareValues(in.operandType(), operand, candidate) == 0) {
          result.setBoolean(true);
          return;
        }
      }
    };
  }

  /** Compiles AND, which one false operand decides, or OR, which one true operand decides. */
  private static Runnable compileConnective(Value[] operands, boolean decidingValue, Value result) {
    return () -> {
      result.setBoolean(!decidingValue);
      for (Value operand : operands) {
        if (operand.isNull) {
          result.isNull = true;
        } else if (operand.isTrue() == decidingValue) {
          result.setBoolean(decidingValue);
          return;
        }
      }
    };
  }

  private Value[] addExpressions(List<Expression> expressions) {
    List<Value> values = new ArrayList<>();
    for (Expression expression : expressions) {
      values.add(addExpression(expression));
    }
    return values.toArray(Value[]::new);
  }

  private static int compareValues(ColumnType type, Value left, Value right) {
    if (type != ColumnType.VARCHAR) {
      return Long.compare(left.number, right.number);
    }
    return Arrays.compareUnsigned(
        left.bytes,
        left.offset,
        left.offset + left.length,
        right.bytes,
        right.offset,
        right.offset + right.length);
  }
}

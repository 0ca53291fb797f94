package dev.braid.core.record;

import dev.braid.core.plan.Expression;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One expression of an {@link ExpressionProgram}. All nodes are evaluated for every record, and one
 * that fails has the value NULL. Only then does {@link #findFailure} work out whether SQL would
 * have evaluated it, so a record without a failure pays nothing for that.
 */
final class Node {
  final Value value;

  private final Expression expression;
  private final Node[] operands;
  private final boolean canFail;

  /** The node whose step computes this value. It is another one for most columns of an element. */
  private Node stepNode = this;

  /** The views that need this node's step, as a set of {@link RecordWork}. */
  private long views;

  Node(Expression expression, Value value, Node... operands) {
    this.expression = expression;
    this.value = value;
    this.operands = operands;
    this.canFail =
        expression instanceof Expression.ColumnReference
            || expression instanceof Expression.Ordinal
            || expression instanceof Expression.Call
            || expression instanceof Expression.UserCall
            || expression instanceof Expression.AtTimeZone
            || Arrays.stream(operands).anyMatch(operand -> operand.canFail);
  }

  void shareStep(Node other) {
    stepNode = other;
  }

  void addViews(long addedViews) {
    if ((addedViews & ~views) != 0) {
      views |= addedViews;
      stepNode.addViews(addedViews);
      for (Node operand : operands) {
        operand.addViews(addedViews);
      }
    }
  }

  long getViews() {
    return views;
  }

  /** Returns the reason for a failure that the current value depends on, or null. */
  @Nullable String findFailure() {
    if (!canFail) {
      return null;
    }
    if (expression instanceof Expression.TryCast) {
      String reason = operands[1].findFailure();
      // Beyond the work limit, it is unknown whether the cast would have failed.
      return reason == null && value.isNull && WorkLimit.FAILURE.equals(operands[0].findFailure())
          ? WorkLimit.FAILURE
          : reason;
    }
    if (expression instanceof Expression.Case) {
      return findCaseFailure();
    }
    if (expression instanceof Expression.And || expression instanceof Expression.Or) {
      return isDecided(expression instanceof Expression.Or) ? null : findOperandFailure(false);
    }
    String operandFailure = findOperandFailure(expression instanceof Expression.Coalesce);
    return operandFailure != null ? operandFailure : value.failure;
  }

  private @Nullable String findOperandFailure(boolean stopsAtValue) {
    for (Node operand : operands) {
      String reason = operand.findFailure();
      if (reason != null || (stopsAtValue && !operand.value.isNull)) {
        return reason;
      }
    }
    return null;
  }

  private @Nullable String findCaseFailure() {
    int index = 0;
    for (; index + 1 < operands.length; index += 2) {
      String reason = operands[index].findFailure();
      if (reason != null) {
        return reason;
      }
      if (operands[index].value.isTrue()) {
        return operands[index + 1].findFailure();
      }
    }
    return operands[index].findFailure();
  }

  /** Returns whether an operand that has not failed has {@code decidingValue}. */
  private boolean isDecided(boolean decidingValue) {
    for (Node operand : operands) {
      if (!operand.value.isNull
          && operand.value.isTrue() == decidingValue
          && operand.findFailure() == null) {
        return true;
      }
    }
    return false;
  }
}

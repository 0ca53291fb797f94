package dev.braid.sql;

import dev.braid.core.plan.Expression;

/**
 * Bounds the size of one view's plan. BETWEEN, NULLIF and some other forms repeat an operand, so
 * nesting them would double the plan at each level.
 */
final class RepetitionBudget {
  private static final int MAX_NODE_COUNT = 20_000;
  private static final int CHARACTERS_PER_NODE = 32;
  private static final int ZONE_CHARACTERS_PER_NODE = 64;

  private static final int MAX_INLINED_DEPTH = 64;

  private int nodeCount;

  /** Accounts for one more copy of {@code expression}, and returns it. */
  Expression repeatExpression(Expression expression, Syntax syntax) throws JobFileException {
    countNodes(expression);
    if (nodeCount > MAX_NODE_COUNT) {
      throw syntax.createError("the view is too complex; simplify " + syntax.quoteText());
    }
    return expression;
  }

  /** Accounts for a reference to a column, which can stand for a whole expression. */
  void inlineColumn(Expression value, Syntax reference) throws JobFileException {
    repeatExpression(value, reference);
    if (measureDepth(value) > MAX_INLINED_DEPTH) {
      throw reference.createError(
          "column %s is nested deeper than %s operations"
              .formatted(reference.quoteText(), MAX_INLINED_DEPTH));
    }
  }

  private static int measureDepth(Expression expression) {
    return expression.listOperands().stream()
        .mapToInt(operand -> 1 + measureDepth(operand))
        .max()
        .orElse(0);
  }

  private void countNodes(Expression expression) {
    if (expression instanceof Expression.TextLiteral text) {
      nodeCount += text.value().length() / CHARACTERS_PER_NODE;
    }
    if (expression instanceof Expression.AtTimeZone zoned) {
      nodeCount += zoned.table().getEncodedRules().length() / ZONE_CHARACTERS_PER_NODE;
    }
    for (Expression operand : expression.listOperands()) {
      nodeCount++;
      countNodes(operand);
    }
  }
}

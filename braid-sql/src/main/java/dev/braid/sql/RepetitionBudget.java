package dev.braid.sql;

import dev.braid.core.plan.Expression;

/**
 * Bounds the size of one view's plan. BETWEEN, NULLIF and some other forms repeat an operand, so
 * nesting them would double the plan at each level.
 */
final class RepetitionBudget {
  private static final int MAX_NODE_COUNT = 20_000;
  private static final int CHARACTERS_PER_NODE = 32;

  private int nodeCount;

  /** Accounts for one more copy of {@code expression}, and returns it. */
  Expression repeatExpression(Expression expression, Syntax syntax) throws JobFileException {
    countNodes(expression);
    if (nodeCount > MAX_NODE_COUNT) {
      throw syntax.createError("the view is too complex; simplify " + syntax.quoteText());
    }
    return expression;
  }

  private void countNodes(Expression expression) {
    if (expression instanceof Expression.TextLiteral text) {
      nodeCount += text.value().length() / CHARACTERS_PER_NODE;
    }
    for (Expression operand : expression.listOperands()) {
      nodeCount++;
      countNodes(operand);
    }
  }
}

package dev.braid.sql;

import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.Node;
import net.sf.jsqlparser.parser.Token;

/**
 * An expression as JSqlParser parsed it.
 *
 * @param position its first token or, where the parser records none, that of its parent
 * @param depth the number of expressions that enclose it
 */
record Syntax(Expression tree, Token position, int depth) {
  private static final int MAX_DEPTH = 64;

  /** Returns the sub-expression {@code child}, without any parentheses around it. */
  Syntax enterChild(Expression child) throws JobFileException {
    if (depth == MAX_DEPTH) {
      throw createError("the expression is nested deeper than " + MAX_DEPTH + " levels");
    }
    Expression inner = child;
    while (inner instanceof ParenthesedExpressionList<?> list && list.size() == 1) {
      inner = list.get(0);
    }
    Node node = inner.getASTNode();
    return new Syntax(inner, node == null ? position : node.jjtGetFirstToken(), depth + 1);
  }

  JobFileException createError(String reason) {
    return new JobFileException(position, reason);
  }

  JobFileException createUnsupportedError() {
    return createError("the expression " + quoteText() + " is not supported");
  }

  String quoteText() {
    return JobFileException.quoteText(tree.toString());
  }
}

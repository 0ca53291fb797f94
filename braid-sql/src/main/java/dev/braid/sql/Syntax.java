package dev.braid.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import net.sf.jsqlparser.expression.BinaryExpression;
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

  /** Returns the operands of {@code a AND b AND c}, whose tree is as deep as the chain is long. */
  List<Syntax> flattenChain() throws JobFileException {
    List<Syntax> operands = new ArrayList<>();
    Expression remainder = tree;
    while (remainder instanceof BinaryExpression link && link.getClass() == tree.getClass()) {
      operands.add(enterChild(link.getRightExpression()));
      remainder = link.getLeftExpression();
    }
    operands.add(enterChild(remainder));
    Collections.reverse(operands);
    return operands;
  }

  List<Token> listTokens() throws JobFileException {
    Node node = tree.getASTNode();
    if (node == null) {
      throw createUnsupportedError();
    }
    List<Token> tokens = new ArrayList<>(List.of(node.jjtGetFirstToken()));
    for (Token token = tokens.get(0); !token.equals(node.jjtGetLastToken()); token = token.next) {
      tokens.add(token.next);
    }
    return tokens;
  }

  /** Refuses the expression if the parser has taken more, or something else, than {@code text}. */
  void checkForm(String text) throws JobFileException {
    if (!tree.toString().equalsIgnoreCase(text)) {
      throw createUnsupportedError();
    }
  }

  JobFileException createError(String reason) {
    return new JobFileException(position, reason);
  }

  JobFileException createUnsupportedError() {
    return createError("the expression " + quoteText() + " is not supported");
  }

  String quoteText() {
    return JobFileException.quoteText(SubscriptedName.restoreDots(tree.toString()));
  }
}

package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.TrimFunction;
import net.sf.jsqlparser.parser.Node;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/**
 * A call of the form {@code name(arguments) [FILTER (WHERE filter)]}, {@code SUBSTRING(text FROM
 * start [FOR length])} or {@code POSITION(substring IN text)}, whose arguments are then swapped.
 *
 * @param name in upper case
 */
record Call(Syntax syntax, String name, List<Syntax> arguments, @Nullable Syntax filter) {
  /** Returns null if {@code syntax} is no call, and refuses a call of any other form. */
  static @Nullable Call parseCall(Syntax syntax) throws JobFileException {
    List<Expression> arguments = new ArrayList<>();
    Expression filter = null;
    boolean hasKeywords = false;
    if (syntax.tree() instanceof Function function) {
      hasKeywords = function.getNamedParameters() != null;
      var parameters = hasKeywords ? function.getNamedParameters() : function.getParameters();
      if (parameters != null) {
        arguments.addAll(parameters);
      }
    } else if (syntax.tree() instanceof AnalyticExpression analytic) {
      Stream.of(analytic.getExpression(), analytic.getOffset(), analytic.getDefaultValue())
          .filter(Objects::nonNull)
          .forEach(arguments::add);
      filter = analytic.getFilterExpression();
    } else if (syntax.tree() instanceof TrimFunction trim) {
      Stream.ofNullable(trim.getExpression()).forEach(arguments::add);
    } else {
      return null;
    }
    FormCheck form = new FormCheck(syntax);
    form.checkTokens(arguments, hasKeywords, filter);
    List<Syntax> children = new ArrayList<>();
    for (Expression argument : arguments) {
      children.add(syntax.enterChild(argument));
    }
    if (form.name.equals("POSITION")) {
      Collections.reverse(children);
    }
    return new Call(syntax, form.name, children, filter == null ? null : syntax.enterChild(filter));
  }

  void checkArgumentCount(int minimum, int maximum) throws JobFileException {
    if (arguments.size() < minimum || arguments.size() > maximum) {
      String expected =
          maximum == minimum
              ? (minimum == 1 ? "one argument" : minimum + " arguments")
              : minimum + " or " + (maximum == minimum + 1 ? maximum : "more") + " arguments";
      throw syntax.createError(name + " takes " + expected + ", but got " + arguments.size());
    }
  }

  /**
   * Accounts for every token of a call. JSqlParser accepts dozens of modifiers, such as DISTINCT
   * and OVER, so testing for each known one could miss some.
   */
  private static final class FormCheck {
    private final Syntax call;
    private final String name;
    private Token current;

    FormCheck(Syntax call) throws JobFileException {
      this.call = call;
      current = getNode(call.tree()).jjtGetFirstToken();
      name = current.image.toUpperCase(Locale.ROOT);
    }

    void checkTokens(List<Expression> arguments, boolean hasKeywords, @Nullable Expression filter)
        throws JobFileException {
      skipKeywords("(");
      for (int index = 0; index < arguments.size(); index++) {
        if (index > 0) {
          skipKeywords(getSeparator(index, hasKeywords));
        }
        skipExpression(arguments.get(index));
      }
      skipKeywords(")");
      if (filter != null) {
        skipKeywords("FILTER", "(", "WHERE");
        skipExpression(filter);
        skipKeywords(")");
      }
      checkNextToken(current.equals(getNode(call.tree()).jjtGetLastToken()));
    }

    private String getSeparator(int nextIndex, boolean hasKeywords) {
      if (name.equals("SUBSTRING") && hasKeywords) {
        return nextIndex == 1 ? "FROM" : "FOR";
      }
      return name.equals("POSITION") ? "IN" : ",";
    }

    private void skipKeywords(String... keywords) throws JobFileException {
      for (String keyword : keywords) {
        checkNextToken(current.next.image.equalsIgnoreCase(keyword));
        current = current.next;
      }
    }

    private void skipExpression(Expression expression) throws JobFileException {
      if (expression instanceof BinaryExpression && expression.getASTNode() == null) {
        skipOperatorChain(expression);
        return;
      }
      Node node = getNode(expression);
      if (current.next.equals(node.jjtGetFirstToken())) {
        current = node.jjtGetLastToken();
      } else {
        // The parser drops the parentheses around a sole argument.
        skipKeywords("(");
        skipExpression(expression);
        skipKeywords(")");
      }
    }

    /** Between keywords, the parser records only the tokens of the operands of {@code a || b}. */
    private void skipOperatorChain(Expression chain) throws JobFileException {
      // The tree is as deep as the chain is long, so recursion could overflow the stack.
      ArrayDeque<BinaryExpression> operations = new ArrayDeque<>();
      Expression firstOperand = chain;
      while (firstOperand instanceof BinaryExpression operation && operation.getASTNode() == null) {
        operations.push(operation);
        firstOperand = operation.getLeftExpression();
      }
      skipExpression(firstOperand);
      for (BinaryExpression operation : operations) {
        skipKeywords(operation.getStringExpression());
        skipExpression(operation.getRightExpression());
      }
    }

    private void checkNextToken(boolean isExpected) throws JobFileException {
      if (!isExpected) {
        boolean isDistinctCount =
            name.equalsIgnoreCase("COUNT") && current.next.image.equalsIgnoreCase("DISTINCT");
        throw new JobFileException(
            current.next,
            quoteText(current.next.image)
                + " is not supported in a call of "
                + name
                + (isDistinctCount ? "; use APPROX_COUNT_DISTINCT" : ""));
      }
    }

    private Node getNode(Expression expression) throws JobFileException {
      Node node = expression.getASTNode();
      if (node == null) {
        throw call.createUnsupportedError();
      }
      return node;
    }
  }
}

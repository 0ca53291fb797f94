package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.parser.Node;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/**
 * A call of the form {@code name(arguments) [FILTER (WHERE filter)]}.
 *
 * @param name COUNT, SUM or COALESCE
 */
record Call(String name, List<Syntax> arguments, @Nullable Syntax filter) {
  private static final List<String> FUNCTION_NAMES = List.of("COUNT", "SUM", "COALESCE");

  /** Returns null if {@code syntax} is no call, and refuses a call of any other form. */
  static @Nullable Call parseCall(Syntax syntax) throws JobFileException {
    List<Expression> arguments = new ArrayList<>();
    Expression filter = null;
    if (syntax.tree() instanceof Function function) {
      if (function.getParameters() != null) {
        arguments.addAll(function.getParameters());
      }
    } else if (syntax.tree() instanceof AnalyticExpression analytic) {
      if (analytic.getExpression() != null) {
        arguments.add(analytic.getExpression());
      }
      filter = analytic.getFilterExpression();
    } else {
      return null;
    }
    FormCheck form = new FormCheck(syntax);
    form.checkTokens(arguments, filter);
    List<Syntax> children = new ArrayList<>();
    for (Expression argument : arguments) {
      children.add(syntax.enterChild(argument));
    }
    return new Call(form.name, children, filter == null ? null : syntax.enterChild(filter));
  }

  boolean isAggregate() {
    return !name.equals("COALESCE");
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
      if (!FUNCTION_NAMES.contains(name)) {
        throw call.createError(
            "function %s is not supported; the functions are %s"
                .formatted(quoteText(current.image), String.join(", ", FUNCTION_NAMES)));
      }
    }

    void checkTokens(List<Expression> arguments, @Nullable Expression filter)
        throws JobFileException {
      skipKeywords("(");
      for (int index = 0; index < arguments.size(); index++) {
        if (index > 0) {
          skipKeywords(",");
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

    private void skipKeywords(String... keywords) throws JobFileException {
      for (String keyword : keywords) {
        checkNextToken(current.next.image.equalsIgnoreCase(keyword));
        current = current.next;
      }
    }

    private void skipExpression(Expression expression) throws JobFileException {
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

    private void checkNextToken(boolean isExpected) throws JobFileException {
      if (!isExpected) {
        throw new JobFileException(
            current.next, quoteText(current.next.image) + " is not supported in a call of " + name);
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

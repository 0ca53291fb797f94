package dev.braid.sql;

import java.util.List;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/**
 * A view's {@code WITH (...)}.
 *
 * @param retentionMillis zero without that option
 * @param deleteWhen the condition of the records that erase their key
 */
record ViewOptions(long retentionMillis, @Nullable Syntax deleteWhen) {
  static final ViewOptions NONE = new ViewOptions(0, null);

  static ViewOptions readOptions(TokenCursor tokens, JobParameters parameters)
      throws JobFileException {
    if (!tokens.acceptKeyword("WITH")) {
      return NONE;
    }
    tokens.expectKeyword("(");
    long retentionMillis = 0;
    Syntax deleteWhen = null;
    do {
      if (retentionMillis == 0 && acceptOption(tokens, "RETENTION")) {
        retentionMillis = WindowClause.readRetention(tokens, parameters);
      } else if (deleteWhen == null && acceptOption(tokens, "DELETE_WHEN")) {
        deleteWhen = readCondition(tokens);
      } else {
        throw tokens.createExpectationError(
            "retention or delete_when, the only options of a view, each at most once");
      }
    } while (tokens.readListSeparator());
    return new ViewOptions(retentionMillis, deleteWhen);
  }

  private static boolean acceptOption(TokenCursor tokens, String name) throws JobFileException {
    boolean isAccepted = tokens.acceptKeyword(name) || tokens.acceptKeyword("'" + name + "'");
    if (isAccepted) {
      tokens.expectKeyword("=");
    }
    return isAccepted;
  }

  /**
   * Parses the text of a string as an expression whose errors have the string's position. It fills
   * in no parameter, so that a value cannot become SQL.
   */
  private static Syntax readCondition(TokenCursor tokens) throws JobFileException {
    Token literal = tokens.peekToken();
    if (!literal.image.startsWith("'")) {
      throw tokens.createExpectationError("a condition in single quotes, as in 'type = ''erase'''");
    }
    tokens.readToken();
    String text = literal.image.substring(1, literal.image.length() - 1).replace("''", "'");
    try {
      // The token before a word decides whether that is a column.
      List<Token> conditionTokens = JobLexer.readTokens("WHERE " + text);
      for (Token token : conditionTokens) {
        token.beginLine = literal.beginLine;
        token.beginColumn = literal.beginColumn;
      }
      TokenCursor cursor = tokens.withTokens(conditionTokens);
      cursor.expectKeyword("WHERE");
      Syntax condition = cursor.readExpression();
      if (!cursor.isAtEnd()) {
        throw cursor.createExpectationError("the end of the condition");
      }
      return condition;
    } catch (JobFileException error) {
      throw new JobFileException(literal, "in delete_when: " + error.getReason());
    }
  }
}

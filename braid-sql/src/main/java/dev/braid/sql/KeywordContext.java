package dev.braid.sql;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import net.sf.jsqlparser.parser.Token;

/**
 * Decides from the neighbouring tokens whether a word can be a column reference. JSqlParser
 * reserves many words that are usual column names, such as {@code year}, {@code end} and {@code
 * order}.
 */
final class KeywordContext {
  /** Words that have their own meaning where an operand starts. */
  private static final Set<String> RESERVED_WORDS =
      Set.of("NULL", "TRUE", "FALSE", "NOT", "CASE", "WHEN", "DISTINCT", "SELECT");

  private static final Set<String> NEGATABLE_OPERATORS = Set.of("IN", "LIKE", "ILIKE", "BETWEEN");

  private static final Set<String> TOKENS_BEFORE_OPERAND =
      Set.of(
          ("( [ , . + - * / % || = <> != < <= > >= SELECT WHERE BY AND OR NOT CASE WHEN THEN ELSE"
                  + " BETWEEN IN FROM FOR")
              .split(" ", -1));

  private KeywordContext() {}

  /** Returns whether an operand, and so no operator or clause, can follow {@code token}. */
  static boolean precedesOperand(Token token) {
    return TOKENS_BEFORE_OPERAND.contains(token.image.toUpperCase(Locale.ROOT));
  }

  /**
   * Returns whether the token at {@code index} refers to one of {@code names}, which are in upper
   * case. {@code followsName} is the result for the token before it.
   */
  static boolean isReference(
      List<Token> tokens, int index, Set<String> names, boolean followsName) {
    String word = getImage(tokens, index);
    if (!names.contains(word) || followsName || !precedesOperand(tokens.get(index - 1))) {
      return false;
    }
    String previous = getImage(tokens, index - 1);
    // A parenthesis follows the name of a function, and a literal follows TIMESTAMP or INTERVAL.
    return previous.equals(".")
        || !(RESERVED_WORDS.contains(word)
            || getImage(tokens, index + 1).matches("(?s)[('0-9].*")
            || (previous.equals("NOT") && NEGATABLE_OPERATORS.contains(word))
            || (previous.equals("(") && getImage(tokens, index - 2).matches("EXTRACT|FILTER")));
  }

  private static String getImage(List<Token> tokens, int index) {
    return index >= 0 && index < tokens.size()
        ? tokens.get(index).image.toUpperCase(Locale.ROOT)
        : "";
  }
}

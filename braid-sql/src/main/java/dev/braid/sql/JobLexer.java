package dev.braid.sql;

import static net.sf.jsqlparser.parser.CCJSqlParserConstants.EOF;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.ST_SEMICOLON;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.parser.CCJSqlParserTokenManager;
import net.sf.jsqlparser.parser.SimpleCharStream;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;

/** Runs JSqlParser's lexer, without the dialect rules by which it departs from standard SQL. */
final class JobLexer {
  static final int MAX_TEXT_LENGTH = 1 << 20;

  /** The parser's time doubles with each level around a syntax error. */
  static final int MAX_NESTING_DEPTH = 16;

  /** Stands in for a backslash, which the lexer would take as an escape before a quote. */
  private static final char BACKSLASH_SUBSTITUTE = '\0';

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** Matches a string, a quoted name, a comment, or a Unicode space outside of those. */
  private static final Pattern QUOTED_TEXT_OR_SPACE =
      Pattern.compile(
          "(?s)'[^']*+'?|\"[^\"]*+\"?|`[^`]*+`?|--[^\r\n]*+|/\\*.*?(?:\\*/|\\z)|(?<space>[\\p{Zs}&&[^ ]])");

  private JobLexer() {}

  /** Returns the tokens of {@code jobText}, of which the last is EOF. */
  static List<Token> readTokens(String jobText) throws JobFileException {
    if (jobText.length() > MAX_TEXT_LENGTH) {
      throw new JobFileException(
          1, 1, "the job file exceeds the limit of " + MAX_TEXT_LENGTH + " characters");
    }
    if (jobText.indexOf(BACKSLASH_SUBSTITUTE) >= 0) {
      throw new JobFileException(1, 1, "the job file contains a NUL character; save it as UTF-8");
    }
    String text =
        normalizeSpaces(jobText.startsWith(BYTE_ORDER_MARK) ? jobText.substring(1) : jobText);
    SimpleCharStream characters =
        new SimpleCharStream(new StringProvider(text.replace('\\', BACKSLASH_SUBSTITUTE) + " "));
    CCJSqlParserTokenManager lexer = new CCJSqlParserTokenManager(characters);
    List<Token> tokens = new ArrayList<>();
    int depth = 0;
    int caseDepth = 0;
    while (true) {
      Token token = readToken(lexer, characters, text);
      checkToken(token);
      depth = Math.max(0, depth + getBracketDepthChange(token));

      boolean isOperand =
          !tokens.isEmpty() && KeywordContext.precedesOperand(tokens.get(tokens.size() - 1));
      caseDepth = Math.max(0, caseDepth + getCaseDepthChange(token, isOperand));
      if (depth + caseDepth > MAX_NESTING_DEPTH) {
        throw new JobFileException(
            token,
            "parentheses, subscripts and CASE are nested deeper than "
                + MAX_NESTING_DEPTH
                + " levels");
      }
      // The lexer takes two empty lines as the end of a statement.
      if (token.kind != ST_SEMICOLON || !token.image.isBlank()) {
        tokens.add(token);
      }
      if (token.kind == EOF) {
        checkBrackets(tokens);
        return tokens;
      }
    }
  }

  /** Text that is pasted from a web page often has no-break spaces between its tokens. */
  private static String normalizeSpaces(String text) {
    StringBuilder normalized = new StringBuilder(text);
    Matcher matcher = QUOTED_TEXT_OR_SPACE.matcher(text);
    while (matcher.find()) {
      if (matcher.group("space") != null) {
        normalized.setCharAt(matcher.start(), ' ');
      }
    }
    return normalized.toString();
  }

  private static void checkBrackets(List<Token> tokens) throws JobFileException {
    ArrayDeque<Token> openBrackets = new ArrayDeque<>();
    for (Token token : tokens) {
      if (token.image.equals("[")) {
        openBrackets.push(token);
      } else if (token.image.equals("]")) {
        openBrackets.poll();
      }
    }
    if (!openBrackets.isEmpty()) {
      throw new JobFileException(openBrackets.pop(), "the bracket is never closed");
    }
  }

  private static int getBracketDepthChange(Token token) {
    return switch (token.image) {
      case "(", "[" -> 1;
      case ")", "]" -> -1;
      default -> 0;
    };
  }

  /** As an operand, END is the name of a column. */
  private static int getCaseDepthChange(Token token, boolean isOperand) {
    boolean isEnd = token.image.equalsIgnoreCase("END") && !isOperand;
    return token.image.equalsIgnoreCase("CASE") ? 1 : isEnd ? -1 : 0;
  }

  private static Token readToken(
      CCJSqlParserTokenManager lexer, SimpleCharStream characters, String text)
      throws JobFileException {
    try {
      Token token = lexer.getNextToken();
      token.image = token.image.replace(BACKSLASH_SUBSTITUTE, '\\');
      return token;
    } catch (TokenMgrException exception) {
      int line = characters.getBeginLine();
      int column = characters.getBeginColumn();
      String lineText = text.lines().skip(line - 1L).findFirst().orElse("");
      int character = column <= lineText.length() ? lineText.codePointAt(column - 1) : ' ';
      throw new JobFileException(line, column, describeLexicalError(character));
    }
  }

  private static String describeLexicalError(int firstCharacter) {
    return switch (firstCharacter) {
      case '\'', '"', '`' -> "the quote is never closed";
      case '/' -> "the comment is never closed";
      default -> "unexpected character U+%04X".formatted(firstCharacter);
    };
  }

  private static void checkToken(Token token) throws JobFileException {
    for (Token comment = token.specialToken; comment != null; comment = comment.specialToken) {
      if (comment.image.startsWith("//")) {
        throw new JobFileException(comment, "'//' is not SQL; start a comment with '--'");
      }
    }
    if (token.image.equals("$")) {
      throw new JobFileException(token, "a parameter must be inside quotes, as in '${name}'");
    }
  }
}

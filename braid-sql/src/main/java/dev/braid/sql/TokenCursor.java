package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.EOF;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.ST_SEMICOLON;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.S_IDENTIFIER;
import static net.sf.jsqlparser.parser.CCJSqlParserConstants.S_QUOTED_IDENTIFIER;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserTokenManager;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.SimpleCharStream;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/** A position in a job file's tokens, from which keywords, names and expressions are read. */
final class TokenCursor {
  /** Keywords that the parser would accept as a column's name. */
  private static final Set<String> CLAUSE_KEYWORDS = Set.of("FROM", "WHERE", "GROUP", "CREATE");

  private final List<Token> tokens;

  /** In upper case, the names that were read so far, to which an expression can refer. */
  private final Set<String> names;

  private int index;

  TokenCursor(List<Token> tokens) {
    this(tokens, new HashSet<>(), 0);
  }

  private TokenCursor(List<Token> tokens, Set<String> names, int index) {
    this.tokens = tokens;
    this.names = names;
    this.index = index;
  }

  /** Returns a second cursor in the same file. */
  TokenCursor copyAt(int tokenIndex) {
    return new TokenCursor(tokens, names, tokenIndex);
  }

  /** Returns a cursor in {@code embeddedTokens}, which can refer to this file's names. */
  TokenCursor withTokens(List<Token> embeddedTokens) {
    return new TokenCursor(embeddedTokens, names, 0);
  }

  int getIndex() {
    return index;
  }

  Token peekToken() {
    return getToken(index);
  }

  Token readToken() {
    return getToken(index++);
  }

  boolean isAtEnd() {
    return peekToken().kind == EOF;
  }

  /** Returns the next token in upper case. */
  String peekKeyword() {
    return peekToken().image.toUpperCase(Locale.ROOT);
  }

  /** Returns whether an opening parenthesis follows the next token. */
  boolean isAtCall() {
    return getToken(index + 1).image.equals("(");
  }

  boolean isAtClauseKeyword() {
    return CLAUSE_KEYWORDS.contains(peekKeyword());
  }

  /** Returns whether the next token, which starts an expression, refers to a declared name. */
  boolean isAtReference() {
    return KeywordContext.isReference(tokens, index, names, false);
  }

  /** Skips the next token if it is {@code keyword}, which may also be punctuation. */
  boolean acceptKeyword(String keyword) {
    boolean matches = peekKeyword().equals(keyword);
    index += matches ? 1 : 0;
    return matches;
  }

  /** Skips the next tokens if they are all of {@code keywords}, and otherwise none. */
  boolean acceptKeywords(String... keywords) {
    for (int offset = 0; offset < keywords.length; offset++) {
      if (!getToken(index + offset).image.equalsIgnoreCase(keywords[offset])) {
        return false;
      }
    }
    index += keywords.length;
    return true;
  }

  void expectKeyword(String keyword) throws JobFileException {
    if (!acceptKeyword(keyword)) {
      throw createExpectationError(
          Character.isLetter(keyword.charAt(0)) ? keyword : quoteText(keyword));
    }
  }

  /** Reads the comma or the closing parenthesis after a list's element. True for the comma. */
  boolean readListSeparator() throws JobFileException {
    boolean hasNext = acceptKeyword(",");
    if (!hasNext && !acceptKeyword(")")) {
      throw createExpectationError("',' or ')'");
    }
    return hasNext;
  }

  Name readName(String description) throws JobFileException {
    if (!Name.isName(peekToken())) {
      throw createExpectationError(description);
    }
    Name name = Name.parseName(readToken());
    if (Name.isWord(name.text())) {
      names.add(name.text().toUpperCase(Locale.ROOT));
    }
    return name;
  }

  /** Reads {@code [AS] name}, or returns null if the next token is another keyword. */
  @Nullable Name readTableAlias() throws JobFileException {
    int kind = peekToken().kind;
    return acceptKeyword("AS") || kind == S_IDENTIFIER || kind == S_QUOTED_IDENTIFIER
        ? readName("an alias")
        : null;
  }

  /** Parses the longest expression that starts at the next token. */
  Syntax readExpression() throws JobFileException {
    if ((isAtClauseKeyword() && !isAtReference()) || isAtEnd()) {
      throw createExpectationError("an expression");
    }
    Token first = peekToken();
    TokenFeed feed = new TokenFeed();
    // A parser keeps lookahead state after an expression, so each expression gets a new one.
    CCJSqlParser parser = createParser(feed);
    Expression tree;
    try {
      tree = parser.Expression();
    } catch (ParseException | RuntimeException exception) {
      Token next = parser.token.next;
      Token unexpected = next == null ? parser.token : next;
      throw new JobFileException(unexpected, "syntax error at " + describeToken(unexpected));
    }
    index = feed.endIndexes.get(feed.copies.indexOf(parser.token));
    if (peekKeyword().equals("[")) {
      throw createError("a subscript must follow the name of an ARRAY column");
    }
    return new Syntax(tree, first, 0).enterChild(tree);
  }

  /** Returns an error at the next token. */
  JobFileException createError(String reason) {
    return new JobFileException(peekToken(), reason);
  }

  JobFileException createExpectationError(String expected) {
    return createError("expected " + expected + ", but found " + describeToken(peekToken()));
  }

  private static CCJSqlParser createParser(TokenFeed feed) {
    // The parser keeps its settings in a character stream, which CCJSqlParser(feed) would lack.
    CCJSqlParser parser = new CCJSqlParser(new StringProvider(" "));
    parser.ReInit(feed);
    return parser.withAllowComplexParsing(true);
  }

  Token getToken(int tokenIndex) {
    return tokens.get(Math.min(tokenIndex, tokens.size() - 1));
  }

  private static String describeToken(Token token) {
    return token.kind == EOF ? "the end of the file" : quoteText(token.image);
  }

  /** Supplies the tokens from the cursor on, as copies, because the parser modifies them. */
  private final class TokenFeed extends CCJSqlParserTokenManager {
    private final List<Token> copies = new ArrayList<>();

    /** For each copy, the index after the tokens that it stands for. */
    private final List<Integer> endIndexes = new ArrayList<>();

    private int nextIndex = index;
    private boolean isLastTokenReference;

    TokenFeed() {
      super(new SimpleCharStream(new StringProvider(" "), 1, 1, 1));
    }

    @Override
    public Token getNextToken() {
      Token original = getToken(nextIndex);
      int endIndex = SubscriptedName.findEndIndex(TokenCursor.this, nextIndex);
      Token copy;
      if (endIndex > nextIndex) {
        isLastTokenReference = true;
        copy = new SubscriptedName(TokenCursor.this, nextIndex, endIndex);
        nextIndex = endIndex;
      } else {
        isLastTokenReference =
            KeywordContext.isReference(tokens, nextIndex++, names, isLastTokenReference);
        // Any other bracket ends the expression.
        int kind = original.image.equals("[") ? ST_SEMICOLON : original.kind;
        copy = new Token(isLastTokenReference ? S_IDENTIFIER : kind, original.image);
      }
      endIndexes.add(nextIndex);
      copy.beginLine = original.beginLine;
      copy.beginColumn = original.beginColumn;
      copy.endLine = original.endLine;
      copy.endColumn = original.endColumn;
      copy.absoluteBegin = original.absoluteBegin;
      copy.absoluteEnd = original.absoluteEnd;
      copies.add(copy);
      return copy;
    }
  }
}

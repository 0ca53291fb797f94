package dev.braid.sql;

import static net.sf.jsqlparser.parser.CCJSqlParserConstants.S_IDENTIFIER;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/**
 * A reference such as {@code lines[n + 1].item_id} or {@code (lines[1]).item_id}, which the parser
 * gets as one identifier. Its own grammar has several trees for these, and covers only some.
 */
@SuppressWarnings("serial")
final class SubscriptedName extends Token {
  /** The names up to a subscript, or up to the end if {@code subscript} is null. */
  record Segment(List<Name> names, @Nullable Syntax subscript) {}

  /** Stands in for a dot, at which the parser would split the identifier. */
  private static final char DOT_SUBSTITUTE = '\0';

  private final TokenCursor file;
  private final int startIndex;
  private final int endIndex;

  SubscriptedName(TokenCursor file, int startIndex, int endIndex) {

    super(
        S_IDENTIFIER,
        IntStream.range(startIndex, endIndex)
            .mapToObj(index -> file.getToken(index).image)
            .collect(Collectors.joining())
            .replace('.', DOT_SUBSTITUTE));
    this.file = file;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
  }

  /**
   * Returns the index after the reference that starts at {@code startIndex}, or that index if none
   * does.
   */
  static int findEndIndex(TokenCursor file, int startIndex) {
    Token previous = file.getToken(Math.max(0, startIndex - 1));
    boolean isOpen =
        file.getToken(startIndex).image.equals("(") && KeywordContext.precedesOperand(previous);
    int index = isOpen ? startIndex + 1 : startIndex;
    if (previous.image.equals(".") || !Name.isName(file.getToken(index++))) {
      return startIndex;
    }
    boolean hasSubscript = false;
    while (true) {
      String image = file.getToken(index).image;
      Token next = file.getToken(index + 1);
      if (image.equals(".") && Name.isName(next)) {
        index += 2;
      } else if (image.equals("[")) {
        index = skipSubscript(file, index);
        hasSubscript = true;
      } else if (isOpen && image.equals(")") && next.image.equals(".")) {
        index++;
        isOpen = false;
      } else {
        return hasSubscript && !isOpen ? index : startIndex;
      }
    }
  }

  /** Returns the text of a parsed expression as the job file has it. */
  static String restoreDots(String text) {
    return text.replace(DOT_SUBSTITUTE, '.');
  }

  /** Parses the subscripts as children of {@code reference}. */
  List<Segment> parseSegments(Syntax reference) throws JobFileException {
    TokenCursor tokens = file.copyAt(startIndex);
    List<Segment> segments = new ArrayList<>();
    List<Name> names = new ArrayList<>();
    while (tokens.getIndex() < endIndex) {
      Token token = tokens.readToken();
      if (token.image.equals("[")) {
        segments.add(
            new Segment(List.copyOf(names), reference.enterChild(tokens.readExpression().tree())));
        tokens.expectKeyword("]");
        names.clear();
      } else if (Name.isName(token)) {
        names.add(Name.parseName(token));
      }
    }
    segments.add(new Segment(names, null));
    return segments;
  }

  /** The lexer has checked that each bracket is closed. */
  private static int skipSubscript(TokenCursor file, int startIndex) {
    int index = startIndex;
    int depth = 0;
    do {
      String image = file.getToken(index++).image;
      depth += image.equals("[") ? 1 : image.equals("]") ? -1 : 0;
    } while (depth > 0);
    return index;
  }
}

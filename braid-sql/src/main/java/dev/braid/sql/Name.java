package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import java.util.regex.Pattern;
import net.sf.jsqlparser.parser.Token;

/** An identifier without its quotes. It keeps its spelling, and matches in any letter case. */
record Name(String text, Token position) {
  private static final int MAX_LENGTH = 128;
  private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}\\p{M}\\p{N}_]*");
  private static final Pattern PRINTABLE = Pattern.compile("[^\\p{Cc}\\p{Cs}]+");

  static boolean isName(Token token) {
    return isQuoted(token) || isWord(token.image);
  }

  static boolean isWord(String text) {
    return WORD.matcher(text).matches();
  }

  static Name parseName(Token token) throws JobFileException {
    String text = token.image;
    if (isQuoted(token)) {
      String quote = text.substring(0, 1);
      text = text.substring(1, text.length() - 1).replace(quote + quote, quote);
    }
    if (text.length() > MAX_LENGTH || !PRINTABLE.matcher(text).matches()) {
      throw new JobFileException(
          token,
          "name %s must have 1 to %s printable characters".formatted(quoteText(text), MAX_LENGTH));
    }
    return new Name(text, token);
  }

  boolean matchesText(String other) {
    return text.equalsIgnoreCase(other);
  }

  private static boolean isQuoted(Token token) {
    return token.image.length() > 1
        && (token.image.startsWith("\"") || token.image.startsWith("`"));
  }
}

package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Expression.NumberLiteral;
import dev.braid.core.plan.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** DATE_FORMAT, as ranges of a time's ISO 8601 text. The JDK's formatters vary by release (R1). */
final class DatePattern {
  private static final String ISO_LAYOUT = "yyyy-MM-ddTHH:mm:ss.SSS";
  private static final List<String> FIELDS =
      List.of("yyyy", "yy", "MM", "dd", "HH", "mm", "ss", "SSS");

  /** A run of one letter, a quoted text, other literal characters, or an invalid character. */
  private static final Pattern PART =
      Pattern.compile(
          "(?s)([A-Za-z])\\1*+|'(?<quoted>(?:[^']++|'')*+)'|(?<plain>[^A-Za-z'%\\[\\]{}#]++)|.");

  private DatePattern() {}

  static Expression formatTime(
      Expression time, TypedExpression pattern, RepetitionBudget repetitions)
      throws JobFileException {
    Expression isoText = Expression.Call.of(Operation.FORMAT_TIMESTAMP, time);
    List<Expression> parts = new ArrayList<>();
    Matcher part = PART.matcher(pattern.requireTextLiteral());
    while (part.find()) {
      parts.add(
          repetitions.repeatExpression(
              translatePart(part, isoText, pattern.syntax()), pattern.syntax()));
    }
    if (parts.stream().allMatch(Expression.TextLiteral.class::isInstance)) {
      throw pattern.syntax().createError("the pattern of DATE_FORMAT has no field");
    }
    return new Expression.Call(Operation.CONCAT, parts);
  }

  private static Expression translatePart(Matcher part, Expression isoText, Syntax pattern)
      throws JobFileException {
    String quoted = part.group("quoted");
    if (quoted != null) {
      return new Expression.TextLiteral(quoted.isEmpty() ? "'" : quoted.replace("''", "'"));
    }
    String text = part.group();
    if (part.group("plain") != null) {
      return new Expression.TextLiteral(text);
    }
    if (!FIELDS.contains(text)) {
      throw pattern.createError(
          "%s is not supported in the pattern of DATE_FORMAT; its fields are %s"
              .formatted(quoteText(text), String.join(", ", FIELDS)));
    }
    return Expression.Call.of(
        Operation.SUBSTRING,
        isoText,
        new NumberLiteral(ISO_LAYOUT.lastIndexOf(text) + 1L),
        new NumberLiteral(text.length()));
  }
}

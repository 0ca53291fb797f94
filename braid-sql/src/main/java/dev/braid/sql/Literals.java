package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.record.TimestampParser;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.DateTimeLiteralExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/** Translates constants. */
final class Literals {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?([0-9]{1,40}(\\.[0-9]{0,40})?|\\.[0-9]{1,40})([eE][+-]?[0-9]{1,2})?");
  private static final Pattern INTERVAL = Pattern.compile(" *([+-]?[0-9]{1,9}) +([a-zA-Z]+) *");

  private Literals() {}

  /** Returns null if {@code syntax} is no literal. */
  static @Nullable TypedExpression translateLiteral(Syntax syntax, JobParameters parameters)
      throws JobFileException {
    var tree = syntax.tree();
    if (tree instanceof NullValue) {
      return new TypedExpression(new Expression.NullLiteral(), null, syntax);
    }
    if (tree instanceof BooleanValue value) {
      return new TypedExpression(
          value.getValue() ? Expression.TRUE : Expression.FALSE, ColumnType.BOOLEAN, syntax);
    }
    var unsigned = tree instanceof SignedExpression signed ? signed.getExpression() : tree;
    if (unsigned instanceof LongValue || unsigned instanceof DoubleValue) {
      return parseNumber(tree.toString(), syntax);
    }
    if (tree instanceof StringValue) {
      String text = parameters.expandLiteral(tree.toString(), syntax.position());
      return new TypedExpression(new Expression.TextLiteral(text), ColumnType.VARCHAR, syntax);
    }
    if (tree instanceof DateTimeLiteralExpression literal
        && literal.getType() == DateTimeLiteralExpression.DateTime.TIMESTAMP) {
      String text = parameters.expandLiteral(literal.getValue(), syntax.position());
      return new TypedExpression(parseTimestamp(text, syntax), ColumnType.TIMESTAMP, syntax);
    }
    return null;
  }

  /** Parses a BIGINT or, if it has a point or an exponent, a DECIMAL. */
  static TypedExpression parseNumber(String text, Syntax syntax) throws JobFileException {
    if (INTEGER.matcher(text).matches()) {
      return new TypedExpression(parseInteger(text, syntax), ColumnType.BIGINT, syntax);
    }
    if (!DECIMAL.matcher(text).matches()) {
      throw syntax.createError(quoteText(text) + " is not a number");
    }
    BigDecimal written = new BigDecimal(text);
    BigDecimal number = written.setScale(Math.max(0, written.scale()));
    if (Math.max(number.precision(), number.scale()) > DeclaredType.MAX_PRECISION) {
      throw syntax.createError(
          quoteText(text) + " has more than " + DeclaredType.MAX_PRECISION + " digits");
    }
    Expression unscaled = new Expression.NumberLiteral(number.unscaledValue().longValueExact());
    return new TypedExpression(unscaled, ColumnType.DECIMAL, number.scale(), syntax);
  }

  static Expression parseInteger(String text, Syntax syntax) throws JobFileException {
    try {
      return new Expression.NumberLiteral(Long.parseLong(text));
    } catch (NumberFormatException exception) {
      throw syntax.createError(quoteText(text) + " is not a 64-bit integer");
    }
  }

  static Expression parseTimestamp(String text, Syntax syntax) throws JobFileException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    long epochMillis = TimestampParser.parseEpochMillis(bytes, 0, bytes.length);
    if (epochMillis == TimestampParser.INVALID) {
      throw syntax.createError(quoteText(text) + " is not an ISO 8601 timestamp");
    }
    return new Expression.NumberLiteral(epochMillis);
  }

  /** Returns the length of {@code INTERVAL '5' MINUTE} or {@code INTERVAL '5 minutes'}. */
  static long parseIntervalMillis(Syntax syntax, JobParameters parameters) throws JobFileException {
    StringBuilder text = new StringBuilder();
    for (Token token : syntax.listTokens().stream().skip(1).toList()) {
      boolean isString = token.image.startsWith("'");
      text.append(' ')
          .append(isString ? parameters.expandLiteral(token.image, token) : token.image);
    }
    Long millis = findIntervalMillis(text);
    if (millis == null) {
      throw syntax.createError(
          "an INTERVAL has up to 9 digits and a unit from MILLISECOND to WEEK, as in INTERVAL '5'"
              + " MINUTE; months and years have no fixed length");
    }
    return millis;
  }

  /** Returns the length of a text such as {@code 5 minutes}, or null if it has another form. */
  static @Nullable Long findIntervalMillis(CharSequence text) {
    Matcher matcher = INTERVAL.matcher(text);
    long unitMillis = matcher.matches() ? TimeFunctions.findUnitMillis(matcher.group(2)) : 0;
    return unitMillis == 0 ? null : Long.parseLong(matcher.group(1)) * unitMillis;
  }
}

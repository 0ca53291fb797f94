package dev.braid.sql;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.WindowPlan;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.IntervalExpression;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/**
 * A call of TUMBLE or HOP in FROM, before names and types are checked.
 *
 * @param slide for TUMBLE, the same as {@code size}
 */
record WindowClause(
    Name table,
    Syntax time,
    Syntax slide,
    Syntax size,
    @Nullable Syntax offset,
    long retentionMillis) {
  static final String START = "window_start";
  static final String END = "window_end";
  static final String USAGE =
      "write FROM TUMBLE(source, time, size) or FROM HOP(source, time, slide, size), and GROUP BY window_start";

  /** The grouping functions with which some dialects declare windows. */
  static final Pattern GROUPING_FUNCTION = Pattern.compile("(TUMBLE|HOP)(_START|_END)?|WINDOW");

  private static final int MAX_WINDOWS_PER_EVENT = 1440;
  private static final int MAX_INTERVAL_DAYS = 3660;

  /** Reads the value of a view's option {@code retention}. */
  static long readRetention(TokenCursor tokens, JobParameters parameters) throws JobFileException {
    Token value = tokens.readToken();
    Long millis =
        value.image.startsWith("'")
            ? Literals.findIntervalMillis(parameters.expandLiteral(value.image, value))
            : null;
    if (millis == null || !isValidLength(millis)) {
      throw new JobFileException(
          value,
          "option retention must be a duration such as '2 hours', from 1 millisecond to %s days"
              .formatted(MAX_INTERVAL_DAYS));
    }
    return millis;
  }

  /** Reads the clause, or returns null if the next tokens are no function call. */
  static @Nullable WindowClause readClause(TokenCursor tokens, long retentionMillis)
      throws JobFileException {
    if (!tokens.isAtCall()) {
      if (retentionMillis > 0) {
        throw tokens.createError("a view with a retention needs a window; " + USAGE);
      }
      return null;
    }
    boolean isWrapped = tokens.acceptKeyword("TABLE") && tokens.acceptKeyword("(");
    boolean isHopping = tokens.acceptKeyword("HOP");
    if (!isHopping && !tokens.acceptKeyword("TUMBLE")) {
      throw tokens.createExpectationError("TUMBLE or HOP, the only table functions");
    }
    tokens.expectKeyword("(");
    tokens.acceptKeyword("TABLE");
    Name table = tokens.readName("the source's name");
    tokens.expectKeyword(",");
    // What remains of DESCRIPTOR(time) is an expression in parentheses.
    if (tokens.isAtCall()) {
      tokens.acceptKeyword("DESCRIPTOR");
    }
    Syntax time = tokens.readExpression();
    Syntax slide = readInterval(tokens);
    Syntax size = isHopping ? readInterval(tokens) : slide;
    Syntax offset = tokens.peekKeyword().equals(",") ? readInterval(tokens) : null;
    tokens.expectKeyword(")");
    if (isWrapped) {
      tokens.expectKeyword(")");
    }
    return new WindowClause(table, time, slide, size, offset, retentionMillis);
  }

  WindowPlan buildPlan(ExpressionTranslator translator, JobParameters parameters)
      throws JobFileException {
    Expression timeValue = translator.translateValue(time).convertTo(ColumnType.TIMESTAMP);
    long slideMillis = parseLength(slide, parameters);
    long sizeMillis = parseLength(size, parameters);
    if (sizeMillis % slideMillis != 0) {
      throw size.createError(
          "in HOP(source, time, slide, size), the size of %s ms must be a multiple of the slide of %s ms"
              .formatted(sizeMillis, slideMillis));
    }
    if (sizeMillis / slideMillis > MAX_WINDOWS_PER_EVENT) {
      throw size.createError(
          "each event would update %s windows, and the limit is %s; choose a longer slide"
              .formatted(sizeMillis / slideMillis, MAX_WINDOWS_PER_EVENT));
    }
    long offsetMillis = offset == null ? 0 : Literals.parseIntervalMillis(offset, parameters);
    return new WindowPlan(
        timeValue,
        sizeMillis,
        slideMillis,
        Math.floorMod(offsetMillis, slideMillis),
        retentionMillis);
  }

  private static Syntax readInterval(TokenCursor tokens) throws JobFileException {
    Token position = tokens.peekToken();
    Syntax interval = tokens.acceptKeyword(",") ? tokens.readExpression() : null;
    if (interval == null || !(interval.tree() instanceof IntervalExpression)) {
      throw new JobFileException(
          interval == null ? position : interval.position(),
          "expected an interval such as INTERVAL '5' MINUTE; " + USAGE);
    }
    return interval;
  }

  private static boolean isValidLength(long millis) {
    return millis > 0 && millis <= TimeUnit.DAYS.toMillis(MAX_INTERVAL_DAYS);
  }

  private static long parseLength(Syntax interval, JobParameters parameters)
      throws JobFileException {
    long millis = Literals.parseIntervalMillis(interval, parameters);
    if (!isValidLength(millis)) {
      throw interval.createError(
          "a window's size and slide must be from 1 millisecond to " + MAX_INTERVAL_DAYS + " days");
    }
    return millis;
  }
}

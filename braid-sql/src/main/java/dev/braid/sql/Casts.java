package dev.braid.sql;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.BOOLEAN;
import static dev.braid.core.plan.ColumnType.DECIMAL;
import static dev.braid.core.plan.ColumnType.TIMESTAMP;
import static dev.braid.core.plan.ColumnType.VARCHAR;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Expression.NumberLiteral;
import dev.braid.core.plan.Operation;
import java.util.List;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.operators.arithmetic.Multiplication;

/** {@code CAST(value AS type)} and {@code value::type}. */
final class Casts {
  private static final List<Integer> MILLIS_BY_PRECISION = List.of(1000, 100, 10);

  /** 2000-01-01. PostgreSQL rounds a half away from this time. */
  private static final long POSTGRES_EPOCH_MILLIS = 946_684_800_000L;

  private Casts() {}

  static TypedExpression translateCast(
      Syntax syntax, CastExpression cast, TypedExpression value, Dialect dialect)
      throws JobFileException {
    String typeText = String.valueOf(cast.getColDataType());
    syntax.checkForm(
        (cast.keyword == null
                ? "%s::%s"
                : isTryCast(cast) ? "TRY_CAST(%s AS %s)" : "CAST(%s AS %s)")
            .formatted(cast.getLeftExpression(), typeText));
    DeclaredType target = parseType(typeText, syntax);
    if (dialect.hasPostgresConversions() && DeclaredType.isSingleCharacter(typeText)) {
      target = new DeclaredType(VARCHAR, 0, 0, 1);
    }
    Expression converted =
        applyLimit(convertValue(value, target, syntax, dialect), target, dialect);
    return new TypedExpression(converted, target.type(), target.scale(), syntax)
        .withPostgresType(PostgresType.parseName(typeText));
  }

  static boolean isTryCast(CastExpression cast) {
    return "TRY_CAST".equalsIgnoreCase(cast.keyword);
  }

  /** Returns any value as a VARCHAR. */
  static Expression formatValue(TypedExpression value) {
    Expression source = value.expression();
    return switch (value.resolveType()) {
      case VARCHAR -> source;
      case ARRAY -> throw new IllegalArgumentException("an ARRAY is not a value of an expression");
      case TIMESTAMP -> Expression.Call.of(Operation.FORMAT_TIMESTAMP, source);
      case BIGINT, DECIMAL ->
          Expression.Call.of(Operation.FORMAT_NUMBER, source, new NumberLiteral(value.scale()));
      // Selects from one text, because a CASE would repeat the operand.
      case BOOLEAN ->
          Expression.Call.of(
              Operation.SPLIT_PART,
              new Expression.TextLiteral("false true"),
              new Expression.TextLiteral(" "),
              Expression.Call.of(Operation.ADD, source, new NumberLiteral(1)));
    };
  }

  private static DeclaredType parseType(String typeText, Syntax syntax) throws JobFileException {
    try {
      TokenCursor tokens = new TokenCursor(JobLexer.readTokens(typeText));
      DeclaredType type = DeclaredType.readType(tokens);
      if (!tokens.isAtEnd()) {
        throw tokens.createExpectationError("the end of the type");
      }
      return type;
    } catch (JobFileException mistake) {
      throw syntax.createError(mistake.getReason());
    }
  }

  private static Expression convertValue(
      TypedExpression value, DeclaredType target, Syntax syntax, Dialect dialect)
      throws JobFileException {
    ColumnType from = value.type();
    ColumnType to = target.type();
    Expression source = value.expression();
    if (from == null || to == VARCHAR) {
      return formatValue(value);
    }
    if (from == VARCHAR) {
      return parseText(source, target, dialect);
    }
    if ((from == BIGINT || from == DECIMAL) && (to == BIGINT || to == DECIMAL)) {
      return checkRange(
          Decimals.roundNumber(value, target.scale(), Operation.DIVIDE_HALF_UP), target);
    }
    if (from == BIGINT && to == BOOLEAN) {
      return new Expression.Comparison(
          ComparisonOperator.NOT_EQUAL, BIGINT, source, new NumberLiteral(0));
    }
    if (from == BIGINT && to == TIMESTAMP && dialect.detectsEpochUnit() && !statesMillis(value)) {
      return Expression.Call.of(Operation.CONVERT_EPOCH, source);
    }
    if (from == to || to == BIGINT || (from == BIGINT && to == TIMESTAMP)) {
      return source;
    }
    throw syntax.createError("there is no CAST from %s to %s".formatted(from, to));
  }

  /** Returns whether {@code number} is a literal or {@code seconds * 1000}, whose unit is known. */
  private static boolean statesMillis(TypedExpression number) {
    // Rounding to -3 digits also compiles to a product with 1000, so the syntax must be one too.
    return number.expression() instanceof NumberLiteral
        || (number.syntax().tree() instanceof Multiplication
            && number.expression() instanceof Expression.Call call
            && call.operation() == Operation.MULTIPLY
            && call.listOperands().contains(new NumberLiteral(1000)));
  }

  /** As in PostgreSQL, text is truncated to its length, and a time is rounded to its precision. */
  private static Expression applyLimit(Expression value, DeclaredType target, Dialect dialect) {
    int limit = target.castLimit();
    if (target.type() == VARCHAR && limit != DeclaredType.UNLIMITED) {
      return Expression.Call.of(Operation.LEFT, value, new NumberLiteral(limit));
    }
    if (target.type() == TIMESTAMP && limit < MILLIS_BY_PRECISION.size()) {
      Expression unit = new NumberLiteral(MILLIS_BY_PRECISION.get(limit));
      if (!dialect.hasPostgresTimeRounding()) {
        return roundToMultiple(value, unit);
      }
      Expression epoch = new NumberLiteral(POSTGRES_EPOCH_MILLIS);
      Expression sinceEpoch = Expression.Call.of(Operation.SUBTRACT, value, epoch);
      return Expression.Call.of(Operation.ADD, roundToMultiple(sinceEpoch, unit), epoch);
    }
    return value;
  }

  private static Expression roundToMultiple(Expression value, Expression unit) {
    return Expression.Call.of(
        Operation.MULTIPLY, Expression.Call.of(Operation.DIVIDE_HALF_UP, value, unit), unit);
  }

  private static Expression parseText(Expression text, DeclaredType target, Dialect dialect) {
    boolean isPostgres = dialect.hasPostgresConversions();
    Expression trimmed =
        isPostgres
            ? Expression.Call.of(Operation.TRIM_WHITESPACE, text)
            : Expression.Call.of(Operation.LTRIM, Expression.Call.of(Operation.RTRIM, text));
    return switch (target.type()) {
      case VARCHAR -> text;
      case ARRAY -> throw new IllegalArgumentException("ARRAY is not a type of a CAST");
      case BIGINT ->
          Expression.Call.of(
              isPostgres ? Operation.PARSE_SIGNED_INTEGER : Operation.PARSE_INTEGER, trimmed);
      case TIMESTAMP -> Expression.Call.of(Operation.PARSE_TIMESTAMP, trimmed);
      case BOOLEAN ->
          Expression.Call.of(
              isPostgres ? Operation.PARSE_BOOLEAN_PREFIX : Operation.PARSE_BOOLEAN,
              Expression.Call.of(Operation.LOWER, trimmed));
      case DECIMAL ->
          checkRange(
              new Expression.Call(
                  Operation.PARSE_DECIMAL, List.of(trimmed, new NumberLiteral(target.scale()))),
              target);
    };
  }

  /** A number that derives from an aggregate has no record to reject, and stays exact instead. */
  private static Expression checkRange(Expression number, DeclaredType target) {
    if (Expression.containsPart(number, Expression.RowValue.class::isInstance)) {
      return number;
    }
    return target.type() == BIGINT
        ? Expression.Call.of(Operation.CHECK_64_BITS, number)
        : Expression.Call.of(
            Operation.CHECK_PRECISION, number, new NumberLiteral(target.precision()));
  }
}

package dev.braid.sql;

import static dev.braid.core.plan.ColumnType.BOOLEAN;
import static dev.braid.core.plan.ColumnType.TIMESTAMP;
import static dev.braid.core.plan.ColumnType.VARCHAR;
import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Operation;
import dev.braid.sql.TypedExpression.Operands;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.ExtractExpression;
import net.sf.jsqlparser.expression.IntervalExpression;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.TimezoneExpression;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.arithmetic.Concat;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/** Checks the names and types of an expression, and translates it for the plan. */
final class ExpressionTranslator {
  private final ColumnScope scope;
  private final Dialect dialect;
  private final JobParameters parameters;
  private final Map<String, DeclaredFunction> functions;
  private final RepetitionBudget repetitions;
  private final PredicateTranslator predicates;

  /** Null where an expression is a function of one record. */
  private final @Nullable AggregateTranslator aggregates;

  ExpressionTranslator(
      ColumnScope scope,
      Dialect dialect,
      JobParameters parameters,
      Map<String, DeclaredFunction> functions,
      RepetitionBudget repetitions,
      @Nullable AggregateTranslator aggregates) {
    this.scope = scope;
    this.dialect = dialect;
    this.parameters = parameters;
    this.functions = functions;
    this.repetitions = repetitions;
    this.aggregates = aggregates;
    this.predicates = new PredicateTranslator(this, repetitions);
  }

  /** Translates a condition. An absent one is true. */
  Expression translateCondition(@Nullable Syntax syntax) throws JobFileException {
    return syntax == null ? Expression.TRUE : translateValue(syntax).convertTo(BOOLEAN);
  }

  List<TypedExpression> translateValues(List<Syntax> syntaxes) throws JobFileException {
    List<TypedExpression> values = new ArrayList<>();
    for (Syntax syntax : syntaxes) {
      values.add(translateValue(syntax));
    }
    return values;
  }

  TypedExpression translateValue(Syntax syntax) throws JobFileException {
    var tree = syntax.tree();
    if (tree instanceof Column) {
      ColumnBinding column = resolveColumn(syntax);
      if (column.type() == ColumnType.ARRAY) {
        throw syntax.createError(
            syntax.quoteText() + " is an ARRAY; use a subscript, CARDINALITY or CROSS JOIN UNNEST");
      }
      return new TypedExpression(column.expression(), column.type(), column.scale(), syntax)
          .withPostgresType(column.postgresType());
    }
    Call call = Call.parseCall(syntax);
    if (call != null) {
      return translateCall(call);
    }
    TypedExpression literal = Literals.translateLiteral(syntax, parameters);
    if (literal != null) {
      return literal;
    }
    if (tree instanceof CaseExpression choice) {
      return translateCase(syntax, choice);
    }
    if (tree instanceof CastExpression cast) {
      TypedExpression operand = translateChild(syntax, cast.getLeftExpression());
      TypedExpression result = Casts.translateCast(syntax, cast, operand, dialect);
      return Casts.isTryCast(cast)
          ? new TypedExpression(
                  new Expression.TryCast(
                      result.expression(),
                      repetitions.repeatExpression(operand.expression(), syntax)),
                  result.type(),
                  result.scale(),
                  syntax)
              .withPostgresType(result.postgresType())
          : result;
    }
    if (tree instanceof TimezoneExpression zoned && zoned.getTimezoneExpressions().size() == 1) {
      Expression localTime =
          dialect
              .timeZones()
              .convertTime(
                  translateChild(syntax, zoned.getLeftExpression()),
                  translateChild(syntax, zoned.getTimezoneExpressions().get(0)));
      return new TypedExpression(
          repetitions.repeatExpression(localTime, syntax), TIMESTAMP, syntax);
    }
    if (tree instanceof ExtractExpression extract) {
      Expression time = translateChild(syntax, extract.getExpression()).convertTo(TIMESTAMP);
      return TimeFunctions.extractField(extract.getName(), time, syntax);
    }
    if (tree instanceof SignedExpression signed && signed.getSign() != '~') {
      return Decimals.applyOperator(
          signed.getSign() == '-' ? Operation.SUBTRACT : Operation.ADD,
          new TypedExpression(new Expression.NumberLiteral(0), ColumnType.BIGINT, syntax),
          translateChild(syntax, signed.getExpression()),
          syntax);
    }
    if (tree instanceof Concat concat) {
      // The parser binds this NOT more tightly than SQL does.
      if (dialect.refusesNotAfterConcatenation() && hasNotOperand(concat)) {
        throw syntax.createError("NOT after || needs parentheses");
      }
      List<Expression> parts =
          translateValues(syntax.flattenChain()).stream().map(Casts::formatValue).toList();
      return new TypedExpression(new Expression.Call(Operation.CONCAT, parts), VARCHAR, syntax);
    }
    TypedExpression arithmetic =
        tree instanceof BinaryExpression binary ? translateArithmetic(syntax, binary) : null;
    return arithmetic != null
        ? arithmetic
        : new TypedExpression(predicates.translatePredicate(syntax), BOOLEAN, syntax);
  }

  ColumnBinding resolveColumn(Syntax syntax) throws JobFileException {
    ColumnBinding column = scope.resolveColumn(syntax, this);
    repetitions.inlineColumn(column.expression(), syntax);
    return column;
  }

  ColumnBinding resolveArray(Syntax syntax) throws JobFileException {
    ColumnBinding column = syntax.tree() instanceof Column ? resolveColumn(syntax) : null;
    if (column == null || column.type() != ColumnType.ARRAY) {
      throw syntax.createError("expected an ARRAY column, but found " + syntax.quoteText());
    }
    return column;
  }

  /** Translates the operand of IS NULL, which can also be an ARRAY. */
  Expression translateAnyType(Syntax syntax) throws JobFileException {
    return syntax.tree() instanceof Column
        ? resolveColumn(syntax).expression()
        : translateValue(syntax).expression();
  }

  TypedExpression translateChild(Syntax parent, net.sf.jsqlparser.expression.Expression child)
      throws JobFileException {
    return translateValue(parent.enterChild(child));
  }

  /** Returns the value of an integer literal, or of a string that holds one, and otherwise null. */
  @Nullable Long findIntegerLiteral(Syntax syntax) throws JobFileException {
    TypedExpression literal = Literals.translateLiteral(syntax, parameters);
    return literal != null
            && literal.type() != null
            && literal.requireNumber().type() == ColumnType.BIGINT
        ? literal.requireIntegerLiteral()
        : null;
  }

  private static boolean hasNotOperand(Concat chain) {
    net.sf.jsqlparser.expression.Expression remainder = chain;
    while (remainder instanceof Concat link) {
      if (link.getRightExpression() instanceof NotExpression) {
        return true;
      }
      remainder = link.getLeftExpression();
    }
    return false;
  }

  private TypedExpression translateCall(Call call) throws JobFileException {
    TypedExpression aggregate = aggregates == null ? null : aggregates.translateAggregate(call);
    if (aggregate != null) {
      return aggregate;
    }
    Syntax syntax = call.syntax();
    DeclaredFunction declared = functions.get(call.name());
    if (declared != null ? declared.isAggregate() : AggregateTranslator.isBuiltIn(call.name())) {
      throw syntax.createError(
          call.name() + " is allowed only in an output column, and not in another aggregate");
    }
    if (declared == null && !BuiltInFunctions.isBuiltIn(call.name())) {
      String advice =
          WindowClause.GROUPING_FUNCTION.matcher(call.name()).matches()
              ? " here; " + WindowClause.USAGE
              : "";
      throw syntax.createError("function " + quoteText(call.name()) + " is not supported" + advice);
    }
    if (call.filter() != null) {
      throw syntax.createError(call.name() + " is no aggregate, and takes no FILTER");
    }
    if (declared == null && call.name().equals("CARDINALITY")) {
      call.checkArgumentCount(1, 1);
      Expression array = resolveArray(call.arguments().get(0)).expression();
      return new TypedExpression(
              Expression.Call.of(Operation.CARDINALITY, array), ColumnType.BIGINT, syntax)
          .withPostgresType(PostgresType.INTEGER);
    }
    List<TypedExpression> arguments = translateValues(call.arguments());
    return declared != null
        ? declared.translateCall(call, arguments)
        : new BuiltInFunctions(call, arguments, repetitions, dialect).translateCall();
  }

  /** Returns null if the operator is not arithmetic. */
  private @Nullable TypedExpression translateArithmetic(Syntax syntax, BinaryExpression binary)
      throws JobFileException {
    Operation operation =
        switch (binary.getStringExpression()) {
          case "+" -> Operation.ADD;
          case "-" -> Operation.SUBTRACT;
          case "*" -> Operation.MULTIPLY;
          case "/" -> Operation.DIVIDE;
          case "%" -> Operation.REMAINDER;
          default -> null;
        };
    if (operation == null) {
      return null;
    }
    // The parser gives || the precedence of + and -, and SQL gives it a lower one.
    if (binary.getLeftExpression() instanceof Concat) {
      throw syntax.createError("a sum or difference after || needs parentheses");
    }
    TypedExpression left = translateChild(syntax, binary.getLeftExpression());
    Syntax right = syntax.enterChild(binary.getRightExpression());
    if (right.tree() instanceof IntervalExpression
        && (operation == Operation.ADD || operation == Operation.SUBTRACT)) {
      Expression millis =
          new Expression.NumberLiteral(Literals.parseIntervalMillis(right, parameters));
      return new TypedExpression(
          Expression.Call.of(operation, left.convertTo(TIMESTAMP), millis), TIMESTAMP, syntax);
    }
    TypedExpression rightValue = translateValue(right);
    if (operation == Operation.DIVIDE && dialect.hasPostgresConversions()) {
      return Decimals.applyOperator(
          operation, left.widenNumeric(), rightValue.widenNumeric(), syntax);
    }
    return Decimals.applyOperator(operation, left, rightValue, syntax);
  }

  private TypedExpression translateCase(Syntax syntax, CaseExpression choice)
      throws JobFileException {
    TypedExpression subject =
        choice.getSwitchExpression() == null
            ? null
            : translateChild(syntax, choice.getSwitchExpression());
    List<Expression> conditions = new ArrayList<>();
    List<TypedExpression> results = new ArrayList<>();
    for (WhenClause clause : choice.getWhenClauses()) {
      TypedExpression test = translateChild(syntax, clause.getWhenExpression());
      if (subject == null) {
        conditions.add(test.convertTo(BOOLEAN));
      } else {
        repetitions.repeatExpression(subject.expression(), syntax);
        conditions.add(
            TypedExpression.unifyOperands(List.of(subject, test))
                .compareFirstWith(ComparisonOperator.EQUAL, 1));
      }
      results.add(translateChild(syntax, clause.getThenExpression()));
    }
    results.add(
        choice.getElseExpression() == null
            ? new TypedExpression(new Expression.NullLiteral(), null, syntax)
            : translateChild(syntax, choice.getElseExpression()));
    Operands values = TypedExpression.unifyOperands(results);
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < results.size(); index++) {
      if (index < conditions.size()) {
        operands.add(conditions.get(index));
      }
      operands.add(values.values().get(index));
    }
    return values.assignType(new Expression.Case(operands), syntax);
  }
}

package dev.braid.core.record;

import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.ViewPlan;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rejects an erasure that names no key, which would otherwise erase the row of other events. */
final class ErasureKeyCheck {
  private final Value condition;
  private final String reason;

  /** The columns and elements from which the key is computed. */
  private final Value[] inputs;

  private ErasureKeyCheck(ViewPlan view, Expression condition, ExpressionProgram program) {
    this.condition = program.addExpression(condition).value;
    reason =
        "in view %s: the record meets delete_when, but lacks a column of the key, or all are null"
            .formatted(view.name());
    inputs =
        view.listKeyInputs().stream()
            .flatMap(ErasureKeyCheck::streamInputs)
            .map(input -> program.addExpression(input).value)
            .toArray(Value[]::new);
  }

  /** Returns null unless {@code view} has {@code delete_when}. */
  static @Nullable ErasureKeyCheck tryCreate(ViewPlan view, ExpressionProgram program) {
    return view.aggregates().stream()
        .filter(aggregate -> aggregate.function() == Aggregate.Function.ERASURE)
        .map(erasure -> new ErasureKeyCheck(view, erasure.filter(), program))
        .findFirst()
        .orElse(null);
  }

  /** Returns null, or the reason to reject the current record. */
  @Nullable String findFailure() {
    if (!condition.isTrue()) {
      return null;
    }
    boolean hasValue = inputs.length == 0;
    for (Value input : inputs) {
      if (input.isNull && input.isMissing) {
        return reason;
      }
      hasValue |= !input.isNull;
    }
    return hasValue ? null : reason;
  }

  private static Stream<Expression> streamInputs(Expression expression) {
    return expression instanceof Expression.ColumnReference
            || expression instanceof Expression.ArrayElement
        ? Stream.of(expression)
        : expression.listOperands().stream().flatMap(ErasureKeyCheck::streamInputs);
  }
}

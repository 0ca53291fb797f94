package dev.braid.core.record;

import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.ViewPlan;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rejects an erasure that names no key, which would otherwise erase the row of other events. */
final class ErasureKeyCheck {
  /** A grouping column, and the source columns from which it is computed. */
  private record KeyPart(Value value, List<Value> inputs) {
    /** A fallback, as in COALESCE, needs only one of its inputs. */
    boolean lacksInput() {
      long missingCount = inputs.stream().filter(input -> input.isNull && input.isMissing).count();
      return missingCount > 0 && (value.isNull || missingCount == inputs.size());
    }

    boolean isNamed() {
      return !value.isNull
          && (inputs.isEmpty() || inputs.stream().anyMatch(input -> !input.isNull));
    }
  }

  private final Value condition;
  private final String reason;
  private final List<KeyPart> parts;

  private ErasureKeyCheck(ViewPlan view, Expression condition, ExpressionProgram program) {
    this.condition = program.addExpression(condition).value;
    reason =
        "in view %s: the record meets delete_when, but lacks a column of the key, or all are null"
            .formatted(view.name());
    parts =
        view.listKeyInputs().stream()
            .map(
                key ->
                    new KeyPart(
                        program.addStoredValue(key).value,
                        streamInputs(key)
                            .map(input -> program.addExpression(input).value)
                            .toList()))
            .toList();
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
    boolean namesKey =
        parts.stream().noneMatch(KeyPart::lacksInput) && parts.stream().anyMatch(KeyPart::isNamed);
    return namesKey ? null : reason;
  }

  private static Stream<Expression> streamInputs(Expression expression) {
    return expression instanceof Expression.ColumnReference
        ? Stream.of(expression)
        : expression.listOperands().stream().flatMap(ErasureKeyCheck::streamInputs);
  }
}

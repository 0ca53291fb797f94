package dev.braid.core.record;

import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;

/** Builds a record's delta from the results of an {@link ExpressionProgram}. */
final class DeltaEvaluator {
  private record Input(Value argument, Value filter, int word, boolean isSum) {}

  private final Input[] inputs;
  private final long[] delta;

  DeltaEvaluator(ViewPlan view, ExpressionProgram program) {
    inputs =
        view.aggregates().stream()
            .map(
                aggregate ->
                    new Input(
                        program.addExpression(aggregate.argument()),
                        program.addExpression(aggregate.filter()),
                        aggregate.word(),
                        aggregate.function() == Aggregate.Function.SUM))
            .toArray(Input[]::new);
    delta = new long[view.layout().getWidth()];
    delta[RowLayout.VERSION] = 1;
  }

  /** Returns the array in which {@link #evaluateDelta} leaves its result. */
  long[] getDelta() {
    return delta;
  }

  void evaluateDelta() {
    for (Input input : inputs) {
      long amount = input.isSum ? input.argument.number : 1;
      // A BOOLEAN is 0 or 1, and a product spares a branch that the processor could not predict.
      delta[input.word] =
          input.filter.isNull || input.argument.isNull ? 0 : amount * input.filter.number;
    }
  }
}

package dev.braid.core.plan;

import dev.braid.core.accumulator.Accumulator;
import dev.braid.core.accumulator.UserAccumulator;
import dev.braid.core.function.FunctionReference;
import java.util.ArrayList;
import java.util.List;

/**
 * A keyed aggregation of the source.
 *
 * @param filter the WHERE clause; a record belongs to the view if it is true
 * @param aggregates define the words of {@code layout} that follow the version
 */
public record ViewPlan(
    String name,
    RowLayout layout,
    Expression filter,
    List<KeyColumn> keyColumns,
    List<Aggregate> aggregates,
    List<OutputColumn> outputColumns) {
  public ViewPlan {
    keyColumns = List.copyOf(keyColumns);
    aggregates = List.copyOf(aggregates);
    outputColumns = List.copyOf(outputColumns);
  }

  /** Returns every reference to a user-defined function. */
  public List<FunctionReference> listFunctions() {
    List<FunctionReference> functions = new ArrayList<>();
    collectFunctions(filter, functions);
    keyColumns.forEach(column -> collectFunctions(column.value(), functions));
    for (Aggregate aggregate : aggregates) {
      collectFunctions(aggregate.filter(), functions);
      aggregate.listArguments().forEach(argument -> collectFunctions(argument, functions));
    }
    for (Accumulator accumulator : layout.accumulators()) {
      if (accumulator instanceof UserAccumulator user) {
        functions.add(user.function());
      }
    }
    return functions;
  }

  private static void collectFunctions(Expression expression, List<FunctionReference> target) {
    if (expression instanceof Expression.UserCall call) {
      target.add(call.function());
    }
    expression.listOperands().forEach(operand -> collectFunctions(operand, target));
  }
}

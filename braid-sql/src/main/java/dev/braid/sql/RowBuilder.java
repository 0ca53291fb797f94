package dev.braid.sql;

import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Assigns the words of a view's row to its output columns. Equal aggregates share their words. */
final class RowBuilder {
  private record Input(Expression argument, Expression filter) {}

  /** The first counter is the version, which is {@code COUNT(*)}. */
  private final List<Input> counters =
      new ArrayList<>(List.of(new Input(Expression.TRUE, Expression.TRUE)));

  private final List<Input> sums = new ArrayList<>();

  /** Deferred, because a sum's word depends on the final number of counters. */
  private final List<Supplier<OutputColumn>> outputColumns = new ArrayList<>();

  private final ColumnScope scope;

  RowBuilder(ColumnScope scope) {
    this.scope = scope;
  }

  void addKey(String name, int index) {
    outputColumns.add(() -> new OutputColumn.Key(name, index));
  }

  void addCount(String name, Expression argument, Expression filter) {
    int word = addCounter(argument, filter);
    outputColumns.add(() -> new OutputColumn.Count(name, word));
  }

  void addSum(String name, Expression argument, Expression filter, @Nullable Long emptyValue) {
    int sum = addDistinct(sums, new Input(argument, filter));
    boolean isEmptyValueZero = emptyValue != null && emptyValue == 0;
    int countWord = isEmptyValueZero ? RowLayout.VERSION : addCounter(argument, filter);
    outputColumns.add(() -> new OutputColumn.Sum(name, getSumWord(sum), countWord, emptyValue));
  }

  RowLayout buildLayout() {
    return new RowLayout(counters.size(), sums.size());
  }

  List<Aggregate> buildAggregates() {
    List<Aggregate> aggregates = new ArrayList<>();
    for (int word = RowLayout.VERSION + 1; word < counters.size(); word++) {
      Input input = counters.get(word);
      aggregates.add(new Aggregate(Aggregate.Function.COUNT, input.argument, input.filter, word));
    }
    for (int sum = 0; sum < sums.size(); sum++) {
      Input input = sums.get(sum);
      aggregates.add(
          new Aggregate(Aggregate.Function.SUM, input.argument, input.filter, getSumWord(sum)));
    }
    return aggregates;
  }

  List<OutputColumn> buildOutputColumns() {
    return outputColumns.stream().map(Supplier::get).toList();
  }

  private int addCounter(Expression argument, Expression filter) {
    return addDistinct(
        counters, new Input(scope.isNullable(argument) ? argument : Expression.TRUE, filter));
  }

  private int getSumWord(int sum) {
    return counters.size() + 2 * sum;
  }

  private static int addDistinct(List<Input> inputs, Input input) {
    if (!inputs.contains(input)) {
      inputs.add(input);
    }
    return inputs.indexOf(input);
  }
}

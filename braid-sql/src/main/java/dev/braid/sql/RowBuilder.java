package dev.braid.sql;

import dev.braid.core.accumulator.Accumulator;
import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.Aggregate.Function;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Expression.RowValue;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the words of a view's row to its aggregates. Equal aggregates share their words. Each
 * {@code add} method returns the expression that reads the aggregate's result.
 */
final class RowBuilder {
  private record Input(
      Function function, Expression argument, @Nullable Expression time, Expression filter) {}

  private record BlobInput(Accumulator accumulator, Input input) {}

  private record SumResult(int sum, int countWord, @Nullable Long emptyValue) {}

  /** The first counter is the version, which is {@code COUNT(*)}. */
  private final List<Input> counters =
      new ArrayList<>(List.of(new Input(Function.COUNT, Expression.TRUE, null, Expression.TRUE)));

  private final List<Input> sums = new ArrayList<>();
  private final List<Input> extrema = new ArrayList<>();
  private final List<Input> latestValues = new ArrayList<>();
  private final List<BlobInput> blobs = new ArrayList<>();
  private final Map<Expression, SumResult> sumResults = new HashMap<>();
  private final ColumnScope scope;

  RowBuilder(ColumnScope scope) {
    this.scope = scope;
  }

  RowValue addCount(Expression argument, Expression filter) {
    Expression counted = scope.isNullable(argument) ? argument : Expression.TRUE;
    return new RowValue(
        RowValue.Part.COUNT,
        addDistinct(counters, new Input(Function.COUNT, counted, null, filter)));
  }

  /** The sum of no values is {@code emptyValue}, where null stands for NULL. */
  Expression addSum(Expression argument, Expression filter, @Nullable Long emptyValue) {
    int sum = addDistinct(sums, new Input(Function.SUM, argument, null, filter));
    Expression result = new RowValue(RowValue.Part.SUM, sum);
    int countWord = RowLayout.VERSION;
    if (emptyValue == null || emptyValue != 0) {
      RowValue count = addCount(argument, filter);
      countWord = count.index();
      Expression hasValues =
          new Expression.Comparison(
              ComparisonOperator.GREATER,
              ColumnType.BIGINT,
              count,
              new Expression.NumberLiteral(0));
      Expression empty =
          emptyValue == null
              ? new Expression.NullLiteral()
              : new Expression.NumberLiteral(emptyValue);
      result = new Expression.Case(List.of(hasValues, result, empty));
    }
    sumResults.put(result, new SumResult(sum, countWord, emptyValue));
    return result;
  }

  /** Adds MIN, MAX or, with a {@code time}, LATEST. */
  Expression addSelection(
      Function function, Expression argument, @Nullable Expression time, Expression filter) {
    Input input = new Input(function, argument, time, filter);
    return new RowValue(
        RowValue.Part.valueOf(function.name()),
        addDistinct(function == Function.LATEST ? latestValues : extrema, input));
  }

  /** Adds an aggregate with a blob, of which {@code blob} computes that of one record. */
  Expression addBlob(
      Accumulator accumulator, Expression blob, Expression filter, ColumnType resultType) {
    int index =
        addDistinct(
            blobs, new BlobInput(accumulator, new Input(Function.BLOB, blob, null, filter)));
    return new RowValue(
        resultType == ColumnType.VARCHAR ? RowValue.Part.TEXT_BLOB : RowValue.Part.NUMBER_BLOB,
        index);
  }

  RowLayout buildLayout() {
    return new RowLayout(
        counters.size(),
        sums.size(),
        extrema.size(),
        latestValues.size(),
        blobs.stream().map(BlobInput::accumulator).toList());
  }

  List<Aggregate> buildAggregates() {
    RowLayout layout = buildLayout();
    List<Aggregate> aggregates = new ArrayList<>();
    appendAggregates(counters.subList(1, counters.size()), counter -> counter + 1, aggregates);
    appendAggregates(sums, layout::getSumWord, aggregates);
    appendAggregates(extrema, layout::getExtremumWord, aggregates);
    appendAggregates(latestValues, layout::getLatestWord, aggregates);
    appendAggregates(blobs.stream().map(BlobInput::input).toList(), blob -> blob, aggregates);
    return aggregates;
  }

  /** Returns the cheapest kind of column for {@code value}. All aggregates must have been added. */
  OutputColumn buildOutputColumn(String name, TypedExpression value) {
    if (value.type() == ColumnType.BIGINT) {
      if (value.expression() instanceof RowValue count && count.part() == RowValue.Part.COUNT) {
        return new OutputColumn.Count(name, count.index());
      }
      SumResult sum = sumResults.get(value.expression());
      if (sum != null) {
        return new OutputColumn.Sum(
            name, buildLayout().getSumWord(sum.sum), sum.countWord, sum.emptyValue);
      }
    }
    return new OutputColumn.Computed(name, value.resolveType(), value.scale(), value.expression());
  }

  private static void appendAggregates(
      List<Input> inputs, IntUnaryOperator wordFinder, List<Aggregate> target) {
    for (int index = 0; index < inputs.size(); index++) {
      Input input = inputs.get(index);
      target.add(
          new Aggregate(
              input.function,
              input.argument,
              input.filter,
              wordFinder.applyAsInt(index),
              input.time));
    }
  }

  private static <T> int addDistinct(List<T> inputs, T input) {
    if (!inputs.contains(input)) {
      inputs.add(input);
    }
    return inputs.indexOf(input);
  }
}

package dev.braid.sql;

import dev.braid.core.accumulator.Accumulator;
import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.Aggregate.Function;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Expression.RowValue;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowGeneration;
import dev.braid.core.plan.RowLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the words of a view's row to its aggregates. Equal aggregates share their words. Each
 * {@code add} method returns the expression that reads the aggregate's result.
 *
 * <p>Aggregates of different generations cover different events, so they share nothing.
 */
final class RowBuilder {
  private record Input(
      Function function, Expression argument, @Nullable Expression time, Expression filter) {}

  private record BlobInput(Accumulator accumulator, Input input) {}

  private record SumResult(int sum, int countWord, @Nullable Long emptyValue) {}

  private static final class Generation {
    final int firstColumn;
    final List<Input> counters = new ArrayList<>();
    final List<Input> sums = new ArrayList<>();
    final List<Input> extrema = new ArrayList<>();
    final List<Input> latestValues = new ArrayList<>();
    final List<BlobInput> blobs = new ArrayList<>();

    Generation(int firstColumn) {
      this.firstColumn = firstColumn;
    }

    RowGeneration describeLayout() {
      return new RowGeneration(
          firstColumn,
          counters.size(),
          sums.size(),
          extrema.size(),
          latestValues.size(),
          blobs.size());
    }
  }

  /** Only the last one takes new aggregates. */
  private final List<Generation> generations = new ArrayList<>(List.of(new Generation(0)));

  private int selectedGeneration;
  private boolean lacksAggregate;
  private boolean lacksSumCounter;
  private int originalColumnCount = Integer.MAX_VALUE;
  private final Map<Expression, SumResult> sumResults = new HashMap<>();
  private final ColumnScope scope;
  private @Nullable Expression erasureCondition;

  RowBuilder(ColumnScope scope) {
    this.scope = scope;
    // The first counter is the version, which is COUNT(*).
    getSelected().counters.add(new Input(Function.COUNT, Expression.TRUE, null, Expression.TRUE));
  }

  RowValue addCount(Expression argument, Expression filter) {
    // Records from before the update that has appended a source column lack it, despite NOT NULL.
    boolean readsAppendedColumn =
        Expression.containsPart(
            argument,
            part ->
                part instanceof Expression.ColumnReference column
                    && column.index() >= originalColumnCount);
    Expression counted =
        readsAppendedColumn || scope.isNullable(argument) ? argument : Expression.TRUE;
    return new RowValue(
        RowValue.Part.COUNT,
        addDistinct(
            getSelected().counters,
            RowGeneration::getWidth,
            new Input(Function.COUNT, counted, null, filter)));
  }

  /** The sum of no values is {@code emptyValue}, where null stands for NULL. */
  Expression addSum(Expression argument, Expression filter, @Nullable Long emptyValue) {
    int sum =
        addDistinct(
            getSelected().sums,
            RowGeneration::sumCount,
            new Input(Function.SUM, argument, null, filter));
    Expression result = new RowValue(RowValue.Part.SUM, sum);
    int countWord = RowLayout.VERSION;
    if (emptyValue == null || emptyValue != 0) {
      boolean hadAllAggregates = !lacksAggregate;
      RowValue count = addCount(argument, filter);
      if (hadAllAggregates && lacksAggregate) {
        lacksAggregate = false;
        lacksSumCounter = true;
      }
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
    if (!lacksAggregate) {
      sumResults.put(result, new SumResult(sum, countWord, emptyValue));
    }
    return result;
  }

  /** Adds MIN, MAX or, with a {@code time}, LATEST. */
  Expression addSelection(
      Function function, Expression argument, @Nullable Expression time, Expression filter) {
    Input input = new Input(function, argument, time, filter);
    return new RowValue(
        RowValue.Part.valueOf(function.name()),
        function == Function.LATEST
            ? addDistinct(getSelected().latestValues, RowGeneration::latestCount, input)
            : addDistinct(getSelected().extrema, RowGeneration::extremumCount, input));
  }

  /** Adds an aggregate with a blob, of which {@code blob} computes that of one record. */
  Expression addBlob(
      Accumulator accumulator, Expression blob, Expression filter, ColumnType resultType) {
    int index =
        addDistinct(
            getSelected().blobs,
            RowGeneration::blobCount,
            new BlobInput(accumulator, new Input(Function.BLOB, blob, null, filter)));
    return new RowValue(
        resultType == ColumnType.VARCHAR ? RowValue.Part.TEXT_BLOB : RowValue.Part.NUMBER_BLOB,
        index);
  }

  /** See {@link StoredView#originalColumnCount}. */
  void setOriginalColumnCount(int columnCount) {
    originalColumnCount = columnCount;
  }

  void setErasureCondition(Expression condition) {
    erasureCondition = condition;
  }

  /** Closes the last generation. The next one is for the columns from {@code firstColumn} on. */
  void startGeneration(int firstColumn) {
    removeEmptyGeneration();
    generations.add(new Generation(firstColumn));
  }

  /** Removes the last generation if no column has needed it. */
  void removeEmptyGeneration() {
    RowGeneration last = generations.get(getLastGeneration()).describeLayout();
    if (last.getWidth() + last.blobCount() == 0) {
      generations.remove(getLastGeneration());
    }
  }

  private int getLastGeneration() {
    return generations.size() - 1;
  }

  /** Makes the {@code add} methods use {@code generation}. */
  void selectGeneration(int generation) {
    selectedGeneration = generation;
    lacksSumCounter = false;
    lacksAggregate = false;
  }

  /** Returns whether the selected generation is closed, and an {@code add} method has failed. */
  boolean lacksAggregate() {
    return lacksAggregate;
  }

  /** Returns whether the selected generation has a sum, but cannot tell if that has no values. */
  boolean lacksSumCounter() {
    return lacksSumCounter;
  }

  RowLayout buildLayout() {
    Generation first = generations.get(0);
    return new RowLayout(
        first.counters.size(),
        first.sums.size(),
        first.extrema.size(),
        first.latestValues.size(),
        generations.stream()
            .flatMap(each -> each.blobs.stream())
            .map(BlobInput::accumulator)
            .toList(),
        erasureCondition != null,
        generations.stream().skip(1).map(Generation::describeLayout).toList());
  }

  List<Aggregate> buildAggregates() {
    RowLayout layout = buildLayout();
    List<Aggregate> aggregates = new ArrayList<>();
    for (int number = 0; number <= layout.getGeneration(); number++) {
      Generation generation = generations.get(number);
      // The version needs no aggregate.
      int firstCounter = number == 0 ? 1 : 0;
      appendAggregates(
          generation.counters.subList(firstCounter, generation.counters.size()),
          sumEarlier(number, RowGeneration::getWidth) + firstCounter,
          word -> word,
          aggregates);
      appendAggregates(
          generation.sums,
          sumEarlier(number, RowGeneration::sumCount),
          layout::getSumWord,
          aggregates);
      appendAggregates(
          generation.extrema,
          sumEarlier(number, RowGeneration::extremumCount),
          layout::getExtremumWord,
          aggregates);
      appendAggregates(
          generation.latestValues,
          sumEarlier(number, RowGeneration::latestCount),
          layout::getLatestWord,
          aggregates);
      appendAggregates(
          generation.blobs.stream().map(BlobInput::input).toList(),
          sumEarlier(number, RowGeneration::blobCount),
          blob -> blob,
          aggregates);
    }
    if (erasureCondition != null) {
      aggregates.add(
          new Aggregate(Function.ERASURE, Expression.TRUE, erasureCondition, RowLayout.VERSION));
    }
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
      List<Input> inputs, int firstIndex, IntUnaryOperator wordFinder, List<Aggregate> target) {
    for (int index = 0; index < inputs.size(); index++) {
      Input input = inputs.get(index);
      target.add(
          new Aggregate(
              input.function,
              input.argument,
              input.filter,
              wordFinder.applyAsInt(firstIndex + index),
              input.time));
    }
  }

  private Generation getSelected() {
    return generations.get(selectedGeneration);
  }

  private int sumEarlier(int generation, ToIntFunction<RowGeneration> countGetter) {
    return generations.stream()
        .limit(generation)
        .map(Generation::describeLayout)
        .mapToInt(countGetter)
        .sum();
  }

  /**
   * Returns the index of {@code input}, after those that {@code countGetter} finds in earlier
   * generations.
   */
  private <T> int addDistinct(List<T> inputs, ToIntFunction<RowGeneration> countGetter, T input) {
    if (!inputs.contains(input)) {
      if (selectedGeneration < getLastGeneration()) {
        lacksAggregate = true;
        return 0;
      }
      inputs.add(input);
    }
    return sumEarlier(selectedGeneration, countGetter) + inputs.indexOf(input);
  }
}

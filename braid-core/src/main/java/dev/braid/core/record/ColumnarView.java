package dev.braid.core.record;

import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One view of a {@link ColumnarEvaluator}. It has one text column as its key, only counts and sums
 * of columns, and filters that are conjunctions of comparisons of a column with a literal. None of
 * these can fail.
 */
public final class ColumnarView {
  /** A selection takes 1 KiB in each source task, and one stack frame for each filter before it. */
  private static final int MAX_SELECTIONS = 256;

  /** A counter, or the sum of {@code summedColumn}. */
  private record Addend(RowSelection selection, int word, @Nullable RangeColumn summedColumn) {}

  private final RowSelection selection;

  /** The records that meet {@code delete_when}. If there can be any, the view has no WHERE. */
  private final RowSelection erasures;

  private final RangeColumn keyColumn;
  private final Addend[] addends;
  private final int[] valueOffsetsByRow = new int[ColumnarEvaluator.CAPACITY];

  private ColumnarView(
      RowSelection selection, RowSelection erasures, RangeColumn keyColumn, List<Addend> addends) {
    this.erasures = erasures;
    this.selection = selection;
    this.keyColumn = keyColumn;
    this.addends = addends.toArray(Addend[]::new);
  }

  /**
   * Returns null if {@code view} needs the general path.
   *
   * @param columns returns the VARCHAR or BIGINT column with an index, and null for another type
   */
  static @Nullable ColumnarView tryCompile(
      ViewPlan view, RowSelection allRows, IntFunction<@Nullable RangeColumn> columns) {
    if (view.window() != null
        || view.distribution() != null
        || !view.unnests().isEmpty()
        || view.keyColumns().size() != 1) {
      return null;
    }
    RangeColumn keyColumn = findColumn(view.keyColumns().get(0).value(), columns);
    RowSelection selection = addCondition(allRows, view.filter(), columns);
    if (keyColumn == null || !keyColumn.isText() || selection == null) {
      return null;
    }
    keyColumn.markAsKey();
    List<Addend> addends = new ArrayList<>();
    RowSelection erasures = new RowSelection();
    for (Aggregate aggregate : view.aggregates()) {
      if (aggregate.function() == Aggregate.Function.ERASURE) {
        erasures = addCondition(allRows, aggregate.filter(), columns);
        if (erasures == null || !view.filter().equals(Expression.TRUE)) {
          return null;
        }
        continue;
      }
      Addend addend = tryCompileAddend(aggregate, selection, columns);
      if (addend == null) {
        return null;
      }
      addends.add(addend);
    }
    return new ColumnarView(selection, erasures, keyColumn, addends);
  }

  private static @Nullable Addend tryCompileAddend(
      Aggregate aggregate, RowSelection viewRows, IntFunction<@Nullable RangeColumn> columns) {
    RowSelection selection = addCondition(viewRows, aggregate.filter(), columns);
    RangeColumn argument = findColumn(aggregate.argument(), columns);
    if (selection == null) {
      return null;
    }
    if (aggregate.function() == Aggregate.Function.COUNT) {
      if (aggregate.argument() instanceof Expression.NumberLiteral) {
        return new Addend(selection, aggregate.word(), null);
      }
      return argument == null
          ? null
          : new Addend(selectPresent(selection, argument), aggregate.word(), null);
    }
    return aggregate.function() == Aggregate.Function.SUM && argument != null && !argument.isText()
        ? new Addend(selectPresent(selection, argument), aggregate.word(), argument)
        : null;
  }

  /** Returns the subset of {@code rows} for which {@code condition} is true, or null. */
  private static @Nullable RowSelection addCondition(
      RowSelection rows, Expression condition, IntFunction<@Nullable RangeColumn> columns) {
    if (rows.countSelections() >= MAX_SELECTIONS) {
      return null;
    }
    if (condition.equals(Expression.TRUE)) {
      return rows;
    }
    if (condition instanceof Expression.And conjunction) {
      RowSelection subset = rows;
      for (Expression operand : conjunction.operands()) {
        subset = subset == null ? null : addCondition(subset, operand, columns);
      }
      return subset;
    }
    return condition instanceof Expression.Comparison comparison
        ? addComparison(rows, comparison, columns)
        : null;
  }

  private static @Nullable RowSelection addComparison(
      RowSelection rows,
      Expression.Comparison comparison,
      IntFunction<@Nullable RangeColumn> columns) {
    RangeColumn column = findColumn(comparison.left(), columns);
    ComparisonOperator operator = comparison.operator();
    if (column == null) {
      return null;
    }
    if (column.isText()
        && comparison.right() instanceof Expression.TextLiteral text
        && (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_EQUAL)) {
      boolean isNegated = operator == ComparisonOperator.NOT_EQUAL;
      return selectPresent(rows, column)
          .addFilter(new RowFilter.TextEquality(column, text.value(), isNegated));
    }
    return !column.isText()
            && comparison.operandType() != ColumnType.VARCHAR
            && comparison.right() instanceof Expression.NumberLiteral number
        ? selectPresent(rows, column)
            .addFilter(new RowFilter.NumberComparison(column, operator, number.value()))
        : null;
  }

  private static RowSelection selectPresent(RowSelection rows, RangeColumn column) {
    return column.isRequired() ? rows : rows.addFilter(new RowFilter.Presence(column));
  }

  private static @Nullable RangeColumn findColumn(
      Expression expression, IntFunction<@Nullable RangeColumn> columns) {
    return expression instanceof Expression.ColumnReference reference
        ? columns.apply(reference.index())
        : null;
  }

  /** Returns the number of the group's records that belong to the view. Each has one delta. */
  public int getDeltaCount() {
    return selection.count;
  }

  /** Returns the index in the group of the record that has the delta at {@code index}. */
  public int getRow(int index) {
    return selection.rows[index];
  }

  public int getErasureCount() {
    return erasures.count;
  }

  /** Returns the index of a delta that erases its key. {@link #mergeDeltas} only counts it. */
  public int getErasureIndex(int position) {
    return erasures.rows[position];
  }

  /** Returns where the key of the record at {@code row} starts in the group's array. */
  public int getKeyOffset(int row) {
    return keyColumn.getStart(row);
  }

  public int getKeyLength(int row) {
    return keyColumn.getLength(row);
  }

  /**
   * Merges the delta at each index {@code i} into the row of {@code words} at {@code
   * valueOffsets[i]}. It visits only the words that a record changes.
   */
  public void mergeDeltas(byte[] bytes, int[] valueOffsets, long[] words) {
    int[] offsets = valueOffsetsByRow;
    for (int index = 0; index < selection.count; index++) {
      offsets[selection.rows[index]] = valueOffsets[index];
      words[valueOffsets[index] + RowLayout.VERSION]++;
    }
    for (Addend addend : addends) {
      int[] rows = addend.selection.rows;
      RangeColumn summedColumn = addend.summedColumn;
      for (int index = 0; index < addend.selection.count; index++) {
        int word = offsets[rows[index]] + addend.word;
        if (summedColumn == null) {
          words[word]++;
        } else {
          RowLayout.addToSum(words, word, summedColumn.parseNumber(bytes, rows[index]));
        }
      }
    }
  }
}

package dev.braid.core.record;

import dev.braid.core.accumulator.TextSelection;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the output columns from which an import can restore each accumulator of a view. */
public final class ImportedColumns {
  static final String VERSION_NAME = "version";

  /** How a column's value is stored. */
  enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX,
    TEXT
  }

  /**
   * An output column whose value is that of an accumulator.
   *
   * @param word the accumulator's first word, or for TEXT its blob
   * @param countWord for a SUM, the counter at whose zero the column has {@code emptyValue}
   */
  record Column(
      String name,
      Kind kind,
      ColumnType type,
      int scale,
      int word,
      int countWord,
      @Nullable Long emptyValue) {}

  private ImportedColumns() {}

  /**
   * Returns the version and the other columns that hold an accumulator, with the counters first.
   *
   * @throws IllegalArgumentException if they do not determine all accumulators of {@code view}
   */
  static List<Column> listColumns(ViewPlan view) {
    if (view.deduplicates()) {
      throw new IllegalArgumentException(
          "cannot import view %s, because it has DISTINCT ON".formatted(view.name()));
    }
    List<Column> columns = findColumns(view.layout(), view.outputColumns());
    for (OutputColumn output : view.outputColumns()) {
      Expression.RowValue input = findMissingInput(view.layout(), columns, output);
      if (input != null) {
        throw new IllegalArgumentException(
            "cannot import view %s, because column %s %s"
                .formatted(view.name(), output.name(), explainMissingInput(view.layout(), input)));
      }
    }
    columns.add(0, createCounter(VERSION_NAME, RowLayout.VERSION));
    columns.sort(Comparator.comparing(Column::kind));
    return columns;
  }

  /** Returns whether the values of {@code importedOutputs} determine that of {@code output}. */
  public static boolean isDetermined(
      RowLayout layout, List<OutputColumn> importedOutputs, OutputColumn output) {
    return findMissingInput(layout, findColumns(layout, importedOutputs), output) == null;
  }

  private static List<Column> findColumns(RowLayout layout, List<OutputColumn> outputs) {
    List<Column> columns = new ArrayList<>();
    outputs.forEach(output -> findColumn(layout, output).ifPresent(columns::add));
    return columns;
  }

  /** {@code columns} lack {@code version}, which a file may estimate and so is no COUNT(*). */
  private static Expression.@Nullable RowValue findMissingInput(
      RowLayout layout, List<Column> columns, OutputColumn output) {
    if (output instanceof OutputColumn.Computed computed) {
      return findMissingInput(layout, columns, computed.value());
    }
    if (output instanceof OutputColumn.Count count) {
      return findMissingInput(
          layout, columns, new Expression.RowValue(Expression.RowValue.Part.COUNT, count.word()));
    }
    if (!(output instanceof OutputColumn.Sum sum)) {
      return null;
    }
    return isZeroKnown(columns, sum.countWord())
        ? findMissingInput(
            layout,
            columns,
            new Expression.RowValue(
                Expression.RowValue.Part.SUM, (sum.word() - layout.getSumWord(0)) / 2))
        : new Expression.RowValue(Expression.RowValue.Part.COUNT, sum.countWord());
  }

  private static Expression.@Nullable RowValue findMissingInput(
      RowLayout layout, List<Column> columns, Expression expression) {
    if (expression instanceof Expression.RowValue input) {
      return columns.stream().anyMatch(column -> holdsValue(layout, column, input)) ? null : input;
    }
    Expression.RowValue counter = findTestedCounter(expression);
    if (counter != null) {
      return isZeroKnown(columns, counter.index()) ? null : counter;
    }
    return expression.listOperands().stream()
        .map(operand -> findMissingInput(layout, columns, operand))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code columns} tell if the counter at {@code word} is zero. */
  private static boolean isZeroKnown(List<Column> columns, int word) {
    return word == RowLayout.VERSION
        || columns.stream()
            .anyMatch(
                column ->
                    column.kind() == Kind.COUNT
                        ? column.word() == word
                        : column.kind() == Kind.SUM && column.countWord() == word);
  }

  private static Optional<Column> findColumn(RowLayout layout, OutputColumn output) {
    if (output instanceof OutputColumn.Count count) {
      return Optional.of(createCounter(count.name(), count.word()));
    }
    if (output instanceof OutputColumn.Sum sum) {
      return Optional.of(
          new Column(
              sum.name(),
              Kind.SUM,
              ColumnType.BIGINT,
              0,
              sum.word(),
              sum.countWord(),
              sum.emptyValue()));
    }
    if (!(output instanceof OutputColumn.Computed computed)) {
      return Optional.empty();
    }
    Expression.RowValue counter = findSumCounter(computed.value());
    Expression value = counter == null ? computed.value() : computed.value().listOperands().get(1);
    if (!(value instanceof Expression.RowValue input)) {
      return Optional.empty();
    }
    Kind kind = findKind(layout, input);
    return kind == null
        ? Optional.empty()
        : Optional.of(
            new Column(
                computed.name(),
                kind,
                computed.type(),
                computed.scale(),
                findWord(layout, input),
                counter == null ? RowLayout.VERSION : counter.index(),
                counter == null ? Long.valueOf(0) : null));
  }

  /** Returns the counter if {@code expression} is a sum that is NULL without values. */
  private static Expression.@Nullable RowValue findSumCounter(Expression expression) {
    List<Expression> operands = expression.listOperands();
    return expression instanceof Expression.Case
            && operands.size() == 3
            && operands.get(1) instanceof Expression.RowValue sum
            && sum.part() == Expression.RowValue.Part.SUM
            && operands.get(2) instanceof Expression.NullLiteral
        ? findTestedCounter(operands.get(0))
        : null;
  }

  /** Returns the counter if {@code expression} is {@code counter > 0}. */
  private static Expression.@Nullable RowValue findTestedCounter(Expression expression) {
    return expression instanceof Expression.Comparison comparison
            && comparison.listOperands().get(0) instanceof Expression.RowValue counter
            && counter.part() == Expression.RowValue.Part.COUNT
            && comparison.equals(
                new Expression.Comparison(
                    ComparisonOperator.GREATER,
                    ColumnType.BIGINT,
                    counter,
                    new Expression.NumberLiteral(0)))
        ? counter
        : null;
  }

  private static @Nullable Kind findKind(RowLayout layout, Expression.RowValue input) {
    return switch (input.part()) {
      case COUNT -> Kind.COUNT;
      case SUM -> Kind.SUM;
      case MIN -> Kind.MIN;
      case MAX -> Kind.MAX;
      case TEXT_BLOB ->
          layout.accumulators().get(input.index()) instanceof TextSelection selection
                  && selection.order() != TextSelection.Order.LATEST
              ? Kind.TEXT
              : null;
      case LATEST, NUMBER_BLOB -> null;
    };
  }

  private static int findWord(RowLayout layout, Expression.RowValue input) {
    return switch (input.part()) {
      case SUM -> layout.getSumWord(input.index());
      case MIN, MAX -> layout.getExtremumWord(input.index());
      case LATEST -> layout.getLatestWord(input.index());
      case COUNT, TEXT_BLOB, NUMBER_BLOB -> input.index();
    };
  }

  private static boolean holdsValue(RowLayout layout, Column column, Expression.RowValue input) {
    return column.kind() == findKind(layout, input) && column.word() == findWord(layout, input);
  }

  private static String explainMissingInput(RowLayout layout, Expression.RowValue input) {
    if (findKind(layout, input) != null) {
      return "depends on a %s that is no column of the view; add that aggregate as a column"
          .formatted(
              input.part() == Expression.RowValue.Part.TEXT_BLOB ? "MIN or MAX" : input.part());
    }
    boolean isSelection =
        input.part() == Expression.RowValue.Part.LATEST
            || layout.accumulators().get(input.index()) instanceof TextSelection;
    return isSelection
        ? "needs the time or the order of its value, which the column does not hold; move it to a view that is not imported"
        : "needs the state of a sketch or a user-defined aggregate, which its result does not determine; move it to a view that is not imported";
  }

  private static Column createCounter(String name, int word) {
    return new Column(name, Kind.COUNT, ColumnType.BIGINT, 0, word, RowLayout.VERSION, null);
  }
}

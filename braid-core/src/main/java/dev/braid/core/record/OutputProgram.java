package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a view's {@link OutputColumn.Computed} columns, one row at a time. */
final class OutputProgram {
  private record RowInput(Expression.RowValue source, Value value) {}

  private final ViewPlan view;
  private final KeyCodec keyCodec;
  private final ExpressionProgram program;
  private final List<RowInput> rowInputs = new ArrayList<>();

  private final @Nullable Value windowEnd;
  private final Value[] keyValues;
  private final Value[] results;
  private boolean needsKey;

  /** {@code windowEnd}, unless null, replaces the value of {@code window_end}. */
  OutputProgram(ViewPlan view, KeyCodec keyCodec, @Nullable Value windowEnd) {
    this.windowEnd = windowEnd;
    this.view = view;
    program = new ExpressionProgram(this::findInput, view.selectOutputRules());
    this.keyCodec = keyCodec;
    keyValues = new Value[view.keyColumns().size()];
    Arrays.setAll(keyValues, index -> new Value());
    results = new Value[view.outputColumns().size()];
    for (int index = 0; index < results.length; index++) {
      if (view.outputColumns().get(index) instanceof OutputColumn.Computed column) {

        results[index] = program.addExpression(column.value()).value;
      }
    }
  }

  void evaluateRow(byte[] key, int offset, int length, long[] row, byte[][] blobs) {
    if (needsKey) {
      keyCodec.readValues(Arrays.copyOfRange(key, offset, offset + length), keyValues);
    }
    for (int index = 0; index < rowInputs.size(); index++) {
      readInput(rowInputs.get(index).source, row, blobs, rowInputs.get(index).value);
    }
    program.evaluateExpressions();
  }

  /** Returns the last row's value of the computed output column at {@code index}. */
  Value getResult(int index) {
    return results[index];
  }

  /** Writes the JSON of the output column at {@code index}, which is {@code column}. */
  void writeColumn(int index, OutputColumn.Computed column, ByteWriter json) {
    Value value = results[index];
    if (value.isNull) {
      JsonText.writeRaw(JsonText.NULL, json);
    } else if (column.type() == ColumnType.VARCHAR) {
      JsonText.writeString(value.bytes, value.offset, value.length, json);
    } else {
      KeyCodec.writeNumber(column.type(), column.scale(), value, json);
    }
  }

  private @Nullable Value findInput(Expression expression) {
    if (expression instanceof Expression.RowValue source) {
      RowInput input = new RowInput(source, new Value());
      rowInputs.add(input);
      return input.value;
    }
    WindowPlan window = view.window();
    if (windowEnd != null
        && window != null
        && expression.equals(window.createEndExpression(view.languageVersion()))) {
      return windowEnd;
    }
    // A literal needs no key, even if it is one, and must have its value from the start.
    if (expression instanceof Expression.Leaf
        && !(expression instanceof Expression.ColumnReference)
        && !(expression instanceof Expression.Ordinal)
        && !(expression instanceof Expression.WindowStart)) {
      return null;
    }
    int index = view.keyColumns().stream().map(KeyColumn::value).toList().indexOf(expression);
    needsKey |= index >= 0;
    return index >= 0 ? keyValues[index] : null;
  }

  private void readInput(Expression.RowValue source, long[] row, byte[][] blobs, Value target) {
    RowLayout layout = view.layout();
    switch (source.part()) {
      case COUNT -> target.setNumber(row[source.index()]);
      case SUM -> {
        int word = layout.getSumWord(source.index());
        target.setSum(row[word], row[word + 1]);
      }
      case MIN, MAX -> {
        int word = layout.getExtremumWord(source.index());
        boolean isMinimum = source.part() == Expression.RowValue.Part.MIN;
        target.setNumber(isMinimum ? ~row[word + 1] : row[word + 1]);
        target.isNull = row[word] == 0;
      }
      case TEXT_BLOB, NUMBER_BLOB -> {
        byte[] result = blobs[source.index()];
        if (result == null) {
          target.isNull = true;
        } else if (source.part() == Expression.RowValue.Part.TEXT_BLOB) {
          target.setText(result, 0, result.length);
        } else {
          target.setNumber(ByteWords.readWord(result, 0));
        }
      }
      case LATEST -> {
        int word = layout.getLatestWord(source.index());
        target.setNumber(row[word + 2]);
        target.isNull = row[word] == 0;
      }
    }
  }
}

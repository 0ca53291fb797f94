package dev.braid.core.record;

import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.RowOrder;
import dev.braid.core.plan.ViewPlan;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Computes the positions of a view's rows in one order. An instance is not thread-safe. */
public final class RowScorer {
  private final RowLayout layout;
  private final OutputColumn column;
  private final int columnIndex;
  private final boolean isDescending;
  private final Value sumValue = new Value();

  /** Null unless the column is computed. */
  private final @Nullable OutputProgram program;

  /** The column of {@code order} must be among {@link RowOrder#listColumns}. */
  public RowScorer(ViewPlan view, RowOrder order) {
    layout = view.layout();
    isDescending = order.descending();
    columnIndex =
        view.outputColumns().stream().map(OutputColumn::name).toList().indexOf(order.column());
    column =
        order.column().equals(RowOrder.VERSION)
            ? new OutputColumn.Count(RowOrder.VERSION, RowLayout.VERSION)
            : view.outputColumns().get(columnIndex);
    program =
        column instanceof OutputColumn.Computed
            ? new OutputProgram(view, new KeyCodec(view), null)
            : null;
  }

  /** {@code blobs} are those after {@link RowLayout#computeResults}. */
  public RankedKey scoreRow(byte[] key, long[] row, byte[][] blobs) {
    BigInteger value = computeValue(key, layout.padWords(row), layout.padBlobs(blobs));
    return new RankedKey(key, value == null || isDescending ? value : value.negate());
  }

  private @Nullable BigInteger computeValue(byte[] key, long[] row, byte[][] blobs) {
    if (program != null) {
      program.evaluateRow(key, 0, key.length, row, blobs);
      Value result = program.getResult(columnIndex);
      return result.isNull ? null : result.toBigInteger();
    }
    if (column instanceof OutputColumn.Sum sum) {
      if (row[sum.countWord()] == 0) {
        Long emptyValue = sum.emptyValue();
        return emptyValue == null ? null : BigInteger.valueOf(emptyValue);
      }
      sumValue.setSum(row[sum.word()], row[sum.word() + 1]);
      return sumValue.toBigInteger();
    }
    return BigInteger.valueOf(row[((OutputColumn.Count) column).word()]);
  }
}

package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
import dev.braid.core.plan.ComparisonOperator;
import java.util.Arrays;

/**
 * One condition on a {@link RangeColumn}. Equal conditions are equal objects, so views share their
 * results. No loop branches on the outcome, which the processor could not predict.
 */
sealed interface RowFilter {
  /** Copies those of the first {@code count} {@code rows} that pass, and returns their number. */
  int selectRows(byte[] bytes, int[] rows, int count, int[] selectedRows);

  /** Passes the records that have the field. */
  record Presence(RangeColumn column) implements RowFilter {
    @Override
    public int selectRows(byte[] bytes, int[] rows, int count, int[] selectedRows) {
      int selectedCount = 0;
      for (int index = 0; index < count; index++) {
        selectedRows[selectedCount] = rows[index];
        selectedCount += ~column.getLength(rows[index]) >>> 31;
      }
      return selectedCount;
    }
  }

  /** Compares a text that is present with {@code literal}. */
  record TextEquality(RangeColumn column, String literal, boolean isNegated) implements RowFilter {
    @Override
    public int selectRows(byte[] bytes, int[] rows, int count, int[] selectedRows) {
      byte[] expected = JsonText.encodeUtf8(literal);
      int length = expected.length;
      long mask = ByteWords.createByteMask(length);
      long word = ByteWords.readPrefix(expected, 0, length);
      int negation = isNegated ? 1 : 0;
      int selectedCount = 0;
      for (int index = 0; index < count; index++) {
        int row = rows[index];
        int start = column.getStart(row);
        long difference =
            ((ByteWords.readWholeWord(bytes, start) & mask) ^ word)
                | (column.getLength(row) ^ length);
        if (length > Long.BYTES && difference == 0) {
          difference = Arrays.equals(bytes, start, start + length, expected, 0, length) ? 0 : 1;
        }
        selectedRows[selectedCount] = row;
        selectedCount += (int) (((difference - 1) & ~difference) >>> (Long.SIZE - 1)) ^ negation;
      }
      return selectedCount;
    }
  }

  /** Compares an integer that is present with {@code literal}. */
  record NumberComparison(RangeColumn column, ComparisonOperator operator, long literal)
      implements RowFilter {
    @Override
    public int selectRows(byte[] bytes, int[] rows, int count, int[] selectedRows) {
      int selectedCount = 0;
      for (int index = 0; index < count; index++) {
        int order = Long.compare(column.parseNumber(bytes, rows[index]), literal);
        selectedRows[selectedCount] = rows[index];
        selectedCount += operator.acceptsOrder(order) ? 1 : 0;
      }
      return selectedCount;
    }
  }
}

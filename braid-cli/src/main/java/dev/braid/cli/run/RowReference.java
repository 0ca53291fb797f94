package dev.braid.cli.run;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A row, ordered by its encoded key. The key's first 16 bytes spare most visits to the table. */
record RowReference(long firstKeyWord, long secondKeyWord, ViewRows rows, int row)
    implements Comparable<RowReference> {
  RowReference(ViewRows rows, int row) {
    this(rows.getKeyWord(row, 0), rows.getKeyWord(row, 1), rows, row);
  }

  static Stream<RowReference> streamRows(ViewRows rows) {
    return IntStream.range(0, rows.getRowCount()).mapToObj(row -> new RowReference(rows, row));
  }

  @Override
  public int compareTo(RowReference other) {
    if (firstKeyWord != other.firstKeyWord) {
      return Long.compareUnsigned(firstKeyWord, other.firstKeyWord);
    }
    return secondKeyWord != other.secondKeyWord
        ? Long.compareUnsigned(secondKeyWord, other.secondKeyWord)
        : rows.compareKeys(row, other.rows, other.row);
  }
}

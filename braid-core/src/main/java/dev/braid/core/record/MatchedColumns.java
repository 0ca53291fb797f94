package dev.braid.core.record;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.SourceColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Records which columns have had a field in a sample of records, or in the elements of an array.
 */
final class MatchedColumns {
  private record Elements(Value array, ElementDecoder decoder, MatchedColumns matches) {}

  private final List<SourceColumn> columns;
  private final RecordDecoder decoder;
  private final Map<Integer, Elements> elementsByColumn = new HashMap<>();
  private final BitSet matchedColumns = new BitSet();
  private boolean hasRow;

  MatchedColumns(List<SourceColumn> columns, RecordDecoder decoder) {
    this.columns = columns;
    this.decoder = decoder;
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).type() == ColumnType.ARRAY) {
        Value array = decoder.getColumnValue(column);
        ElementDecoder elements = Objects.requireNonNull(array.array).createDecoder();
        MatchedColumns matches =
            new MatchedColumns(columns.get(column).elementColumns(), elements.getColumns());
        elementsByColumn.put(column, new Elements(array, elements, matches));
      }
    }
  }

  /**
   * Adds the decoder's last record or element. Its arrays are indexed only if it {@code isValid}.
   */
  void addRow(boolean isValid) {
    hasRow = true;
    for (int column = 0; column < columns.size(); column++) {
      if (decoder.hasField(column)) {
        matchedColumns.set(column);
      }
    }
    if (isValid) {
      elementsByColumn.values().forEach(MatchedColumns::addElements);
    }
  }

  /** Returns the columns without a field. An array that has had no element contributes none. */
  List<String> listMissingNames() {
    List<String> names = new ArrayList<>();
    for (int column = 0; hasRow && column < columns.size(); column++) {
      Elements elements = elementsByColumn.get(column);
      if (!matchedColumns.get(column)) {
        names.add(columns.get(column).name());
      } else if (elements != null) {
        names.addAll(elements.matches.listMissingNames());
      }
    }
    return names;
  }

  private static void addElements(Elements elements) {
    JsonArray array = Objects.requireNonNull(elements.array.array);
    long length = elements.array.isNull ? 0 : elements.array.number;
    for (long subscript = 1; subscript <= length; subscript++) {
      elements.matches.addRow(array.decodeElement(subscript, elements.decoder) == null);
    }
    elements.decoder.getColumns().clearValues();
  }
}

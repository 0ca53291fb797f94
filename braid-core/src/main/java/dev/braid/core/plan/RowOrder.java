package dev.braid.core.plan;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * An order of a view's rows by one numeric output column. NULL is last in both directions, and rows
 * with equal values are in the order of their encoded keys.
 *
 * @param column the exact name of an output column, or {@link #VERSION}
 */
public record RowOrder(String column, boolean descending) {
  public static final String VERSION = "version";

  public static RowOrder readFrom(ByteReader reader) {
    return new RowOrder(reader.readString(), reader.readBoolean());
  }

  /** Returns the names of the columns by which the rows of {@code view} can be ordered. */
  public static List<String> listColumns(ViewPlan view) {
    return Stream.concat(
            view.outputColumns().stream().filter(RowOrder::isOrderable).map(OutputColumn::name),
            Stream.of(VERSION))
        .toList();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(column);
    writer.writeBoolean(descending);
  }

  private static boolean isOrderable(OutputColumn column) {
    return column instanceof OutputColumn.Computed computed
        ? computed.type() != ColumnType.VARCHAR && computed.type() != ColumnType.BOOLEAN
        : !(column instanceof OutputColumn.Key);
  }
}

package dev.braid.server.imports;

import dev.braid.core.record.ImportedRowParser;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Refuses the cells of a CSV file that have two readings. An instance is immutable. */
final class CsvCellCheck {
  /** What databases write for NULL. */
  private static final Set<String> NULL_SPELLINGS = Set.of("\\N", "NULL", "null");

  private record TextColumn(String name, int position, boolean isNullable, boolean isPadded) {}

  private final List<TextColumn> textColumns;
  private final char separator;
  private final int headerSize;

  /** {@code positions} has the index in {@code header} of each column of {@code parser}. */
  CsvCellCheck(ImportedRowParser parser, List<String> header, int[] positions, char separator) {
    this.separator = separator;
    headerSize = header.size();
    List<String> names = parser.listColumnNames();
    textColumns =
        IntStream.range(0, names.size())
            .filter(parser::isText)
            .mapToObj(
                index ->
                    new TextColumn(
                        names.get(index),
                        positions[index],
                        !parser.isRequiredKey(index),
                        isPadded(header.get(positions[index]))))
            .toList();
  }

  /** Throws {@link IllegalArgumentException} if a cell is ambiguous. */
  void checkCells(List<@Nullable String> cells) {
    for (TextColumn column : textColumns) {
      String text = cells.get(column.position());
      if (text != null && column.isNullable() && NULL_SPELLINGS.contains(text)) {
        throw new IllegalArgumentException(
            "%s is '%s', which may be text or NULL; leave the cell empty for NULL, or use JSON Lines"
                .formatted(column.name(), text));
      }
      if (text != null && column.isPadded() && isPadded(text)) {
        throw new IllegalArgumentException(
            "%s is '%.64s', whose spaces may be padding, as those in the header are; remove the padding"
                .formatted(column.name(), text));
      }
    }
    // Writers of these formats often quote nothing, so a quote can be a part of the text.
    if (separator == '\t' || separator == '|') {
      cells.forEach(this::checkNoRowIsQuoted);
    }
  }

  private void checkNoRowIsQuoted(@Nullable String text) {
    if (text != null
        && (text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0)
        && text.chars().filter(character -> character == separator).count() >= headerSize - 1) {
      throw new IllegalArgumentException(
          "a quote in this row is closed only in a later row; quote such cells as CSV does, or use JSON Lines");
    }
  }

  private static boolean isPadded(String text) {
    return text.strip().length() != text.length();
  }
}

package dev.braid.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Left-aligned columns for people. Control characters in cells are escaped. */
public final class Table {
  private static final String MISSING_VALUE = "-";
  private static final int COLUMN_GAP = 2;

  private final List<String[]> rows = new ArrayList<>();
  private final int[] columnWidths;

  public Table(String... headers) {
    columnWidths = new int[headers.length];
    addRow((Object[]) headers);
  }

  /** Returns a table with a row for each of {@code objects}, and a column for each field. */
  public static Table ofObjects(Iterable<JsonNode> objects, String... fields) {
    Table table =
        new Table(
            Arrays.stream(fields)
                .map(field -> field.toUpperCase(Locale.ROOT))
                .toArray(String[]::new));
    for (JsonNode object : objects) {
      table.addRow(Arrays.stream(fields).map(object::path).toArray());
    }
    return table;
  }

  /** Prints the rows of a view, which all have the same fields. */
  public static void printRows(Iterable<JsonNode> rows, PrintWriter output) {
    if (!rows.iterator().hasNext()) {
      output.println("No rows");
      return;
    }
    List<String> fields = new ArrayList<>();
    rows.iterator().next().fieldNames().forEachRemaining(fields::add);
    ofObjects(rows, fields.toArray(String[]::new)).print(output);
  }

  /** Adds one cell for each header. A null, in Java or in JSON, is shown as a dash. */
  public Table addRow(@Nullable Object... cells) {
    if (cells.length != columnWidths.length) {
      throw new IllegalArgumentException(
          "the row has " + cells.length + " cells, expected " + columnWidths.length);
    }
    String[] row = Arrays.stream(cells).map(Table::formatCell).toArray(String[]::new);
    for (int column = 0; column < row.length; column++) {
      columnWidths[column] = Math.max(columnWidths[column], row[column].length());
    }
    rows.add(row);
    return this;
  }

  public void print(PrintWriter output) {
    for (String[] row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.length; column++) {
        int padding = columnWidths[column] - row[column].length() + COLUMN_GAP;
        line.append(row[column]).append(" ".repeat(padding));
      }
      output.println(line.toString().stripTrailing());
    }
  }

  private static String formatCell(@Nullable Object cell) {
    if (cell instanceof JsonNode node) {
      return formatCell(node.isContainerNode() ? node.toString() : getScalarText(node));
    }
    return cell == null ? MISSING_VALUE : TerminalText.escapeControls(cell.toString());
  }

  private static @Nullable String getScalarText(JsonNode node) {
    if (node.isBigDecimal()) {
      return node.decimalValue().toPlainString();
    }
    return node.isNull() || node.isMissingNode() ? null : node.asText();
  }
}

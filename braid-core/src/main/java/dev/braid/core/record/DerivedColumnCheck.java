package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.ViewPlan;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares the derived values that a file states with those that its imported row gives. They
 * differ if the other columns cover different events, as appended aggregates do. An instance is not
 * thread-safe.
 */
public final class DerivedColumnCheck {
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,40}(\\.[0-9]{1,40})?");

  /** The other system may have computed with 32-bit floating-point numbers. */
  private static final BigDecimal RELATIVE_TOLERANCE = new BigDecimal("1e-6");

  private final List<OutputColumn.Computed> columns;
  private final OutputProgram program;
  private final int firstIndex;
  private final ByteWriter json = new ByteWriter();

  public DerivedColumnCheck(ViewPlan view, ImportedRowParser parser) {
    columns = listColumns(view, parser.listColumnNames());
    program =
        new OutputProgram(view.withOutputColumns(List.copyOf(columns)), new KeyCodec(view), null);
    firstIndex = parser.listColumnNames().size();
  }

  /** Returns the outputs that read an aggregate and are not among {@code importedNames}. */
  static List<OutputColumn.Computed> listColumns(ViewPlan view, List<String> importedNames) {
    return view.outputColumns().stream()
        .filter(OutputColumn.Computed.class::isInstance)
        .map(OutputColumn.Computed.class::cast)
        .filter(
            column ->
                Expression.containsPart(column.value(), Expression.RowValue.class::isInstance))
        .filter(column -> !importedNames.contains(column.name()))
        .toList();
  }

  /**
   * {@code values} end with those of {@link ImportedRowParser#listDerivedNames}.
   *
   * @throws IllegalArgumentException if a value differs by more than rounding
   */
  public void checkRow(ImportedRow row, @Nullable String[] values, boolean permitsDecimalComma) {
    boolean isEvaluated = false;
    for (int index = 0; index < columns.size(); index++) {
      String text = values[firstIndex + index];
      if (text == null) {
        continue;
      }
      if (!isEvaluated) {
        program.evaluateRow(row.key(), 0, row.key().length, row.words(), row.blobs());
        isEvaluated = true;
      }
      if (program.getResult(index).isNull) {
        continue;
      }
      String computed = formatResult(index);
      if (contradicts(columns.get(index).type(), text, computed, permitsDecimalComma)) {
        throw new IllegalArgumentException(
            "%s is '%.64s', but the row's other columns give %.64s; remove the column from the file if that is right"
                .formatted(columns.get(index).name(), text, computed));
      }
    }
  }

  private String formatResult(int index) {
    if (columns.get(index).type() == ColumnType.VARCHAR) {
      Value value = program.getResult(index);
      return new String(value.bytes, value.offset, value.length, StandardCharsets.UTF_8);
    }
    json.clear();
    program.writeColumn(index, columns.get(index), json);
    return new String(json.toByteArray(), StandardCharsets.UTF_8);
  }

  /** A spelling that the import does not read exactly contradicts nothing. */
  private static boolean contradicts(
      ColumnType type, String text, String computed, boolean permitsDecimalComma) {
    if (type == ColumnType.VARCHAR) {
      return !text.strip().equals(computed.strip());
    }
    if (type == ColumnType.BOOLEAN) {
      return text.strip().equalsIgnoreCase(computed.equals("true") ? "false" : "true");
    }
    if (permitsDecimalComma && ImportedNumbers.mayBeGrouped(text)) {
      return false;
    }
    String number = permitsDecimalComma ? text.replace(',', '.') : text;
    return NUMBER.matcher(number).matches()
        && (type == ColumnType.TIMESTAMP
            ? !number.equals(computed)
            : !isClose(new BigDecimal(number), new BigDecimal(computed)));
  }

  private static boolean isClose(BigDecimal stated, BigDecimal computed) {
    BigDecimal tolerance =
        stated.ulp().max(computed.ulp()).max(computed.abs().multiply(RELATIVE_TOLERANCE));
    return stated.subtract(computed).abs().compareTo(tolerance) < 0;
  }
}

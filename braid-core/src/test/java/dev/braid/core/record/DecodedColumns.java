package dev.braid.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.TimestampUnit;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * Decodes records, by default under the rules of a new view, and formats the columns' values as
 * text.
 */
final class DecodedColumns {
  static final String INVALID = "invalid";

  private final List<SourceColumn> columns;
  private final RecordDecoder decoder;
  private final List<Value> values;

  DecodedColumns(boolean strictTypes, TimestampUnit unit, SourceColumn... columns) {
    this(InputRules.V4, strictTypes, unit, columns);
  }

  DecodedColumns(
      InputRules rules, boolean strictTypes, TimestampUnit unit, SourceColumn... columns) {
    this.columns = List.of(columns);
    decoder =
        new RecordDecoder(
            new JobPlan(
                new SourcePlan("s", "k", "t", this.columns, strictTypes, 0, unit),
                List.of(),
                List.of()),
            rules);
    values = IntStream.range(0, columns.length).mapToObj(decoder::getColumnValue).toList();
  }

  DecodedColumns(SourceColumn... columns) {
    this(false, null, columns);
  }

  /** Creates a nullable column, whose {@code name} may be a path. A DECIMAL has the scale 2. */
  static SourceColumn createColumn(String name, ColumnType type) {
    List<String> path = name.contains(".") ? List.of(name.split("\\.", -1)) : List.of();
    boolean isDecimal = type == ColumnType.DECIMAL;
    return new SourceColumn(name, type, true, path, isDecimal ? 18 : 0, isDecimal ? 2 : 0);
  }

  /** Decodes twice, since the second pass uses what the first has cached. A ' stands for a ". */
  String decodeRecord(String record) {
    String result = decodeOnce(record);
    assertThat(decodeOnce(record)).isEqualTo(result);
    return result;
  }

  String decodeOnce(String record) {
    byte[] bytes = record.replace('\'', '"').getBytes(UTF_8);
    String reason = decoder.decodeRecord(Arrays.copyOf(bytes, bytes.length + 32), 0, bytes.length);
    if (reason != null) {
      return "rejected: " + reason;
    }
    StringJoiner texts = new StringJoiner(" ", decoder.isUnmatched() ? "unmatched: " : "", "");
    for (int index = 0; index < values.size(); index++) {
      texts.add(formatValue(columns.get(index), values.get(index)));
    }
    return texts.toString();
  }

  String getFailure(int column) {
    return values.get(column).failure;
  }

  static String formatValue(SourceColumn column, Value value) {
    if (value.isNull) {
      return value.failure == null ? "NULL" : INVALID;
    }
    return switch (column.type()) {
      case VARCHAR -> value.decodeText();
      case TIMESTAMP -> Instant.ofEpochMilli(value.number).toString();
      default -> BigDecimal.valueOf(value.number, column.scale()).toPlainString();
    };
  }
}

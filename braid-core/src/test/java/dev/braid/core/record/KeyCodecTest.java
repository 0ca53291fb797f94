package dev.braid.core.record;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.BOOLEAN;
import static dev.braid.core.plan.ColumnType.TIMESTAMP;
import static dev.braid.core.plan.ColumnType.VARCHAR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The expected bytes are golden: keys are stored, and decide routing (R1). */
class KeyCodecTest {
  @Test
  void oneTextColumnIsItsUtf8AndNullIsAByteThatNoTextHas() {
    KeyCodec codec = createCodec(VARCHAR);

    assertEncoding(codec, "é\"/\n".getBytes(UTF_8), "é\"/\n");
    assertEncoding(codec, new byte[0], "");
    assertEncoding(codec, "null".getBytes(UTF_8), "null");
    assertEncoding(codec, new byte[] {(byte) 0xFF}, (String) null);
  }

  @Test
  void oneColumnOfAnotherTypeIsItsJson() {
    assertEncoding(createCodec(BIGINT), "-7".getBytes(UTF_8), "-7");
    assertEncoding(createCodec(BIGINT), "null".getBytes(UTF_8), (String) null);
    assertEncoding(createCodec(BOOLEAN), "false".getBytes(UTF_8), "false");
    assertThat(createCodec(BIGINT).encodeKey(List.of("007"))).asString(UTF_8).isEqualTo("7");
    assertThat(createCodec(TIMESTAMP).encodeKey(List.of("1970-01-01T00:00:01Z")))
        .asString(UTF_8)
        .isEqualTo("1000");
  }

  @Test
  void severalColumnsAreAJsonArray() {
    byte[] expected = "[\"\\\",\\\\\\u000a😀\",42,null]".getBytes(UTF_8);

    assertEncoding(createCodec(VARCHAR, BIGINT, VARCHAR), expected, "\",\\\n😀", "42", null);
  }

  @Test
  void keyThatNoRecordCanHaveIsRefused() {
    assertRefusal(VARCHAR, "column count is 2", "a", "b");
    assertRefusal(VARCHAR, "key column c is VARCHAR", "\uD800");
    assertRefusal(VARCHAR, "limit of 16384 bytes", "é".repeat(8193));
    assertRefusal(BIGINT, "key column c is BIGINT, but got '1.5'", "1.5");
    assertRefusal(BOOLEAN, "key column c is BOOLEAN, but got 'yes'", "yes");
  }

  private static void assertEncoding(KeyCodec codec, byte[] expected, String... columns) {
    assertThat(codec.encodeKey(Arrays.asList(columns))).isEqualTo(expected);
    assertThat(codec.decodeKey(expected)).containsExactly(columns);
  }

  private static void assertRefusal(ColumnType type, String message, String... columns) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createCodec(type).encodeKey(List.of(columns)))
        .withMessageContaining(message);
  }

  private static KeyCodec createCodec(ColumnType... types) {
    List<KeyColumn> columns =
        Arrays.stream(types).map(type -> new KeyColumn("c", type, Expression.TRUE, 0)).toList();
    return new KeyCodec(
        new ViewPlan(
            "v", new RowLayout(1, 0), Expression.TRUE, columns, List.of(), List.of(), null, 0));
  }
}

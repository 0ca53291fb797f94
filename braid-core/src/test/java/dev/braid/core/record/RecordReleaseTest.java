package dev.braid.core.record;

import static dev.braid.core.record.DecodedColumns.createColumn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.Operation;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.WindowPlan;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each partition has its own decoders, so they must retain no array of a record's size. */
class RecordReleaseTest {
  private static final long TIME_MILLIS = 1_800_000_000_000L;
  private static final JobPlan PLAN =
      new JobPlan(
          new SourcePlan(
              "s",
              "k",
              "t",
              List.of(
                  createColumn("time", ColumnType.TIMESTAMP),
                  createColumn("text", ColumnType.VARCHAR)),
              false,
              0,
              null),
          List.of(),
          List.of());

  @Test
  void eventTimeDecoderRetainsNoRecord() {
    WindowPlan window = new WindowPlan(new Expression.ColumnReference(0), 1000, 1000, 0, 1000);
    EventTimeDecoder decoder = new EventTimeDecoder(PLAN, window, InputRules.V2);

    WeakReference<byte[]> record = decodeTime(decoder);
    System.gc();

    assertThat(record.refersTo(null)).isTrue();
    // This use keeps the decoder reachable during the collection.
    decodeTime(decoder);
  }

  @Test
  void largeUnescapedAndComputedTextsAreReleased() {
    RecordDecoder decoder = new RecordDecoder(PLAN, InputRules.V2);
    ExpressionProgram program = new ExpressionProgram(decoder);
    Expression column = new Expression.ColumnReference(1);
    Value text = program.addStoredValue(column).value;
    Value upperCase =
        program.addStoredValue(new Expression.Call(Operation.UPPER, List.of(column))).value;
    byte[] record = createRecord("a\\n".repeat(100_000));

    for (int round = 0; round < 2; round++) {
      assertThat(decoder.decodeRecord(record, 0, record.length)).isNull();
      program.evaluateExpressions();
      assertThat(upperCase.decodeText()).isEqualTo("A\n".repeat(100_000));
      List<WeakReference<byte[]>> buffers =
          List.of(new WeakReference<>(text.bytes), new WeakReference<>(upperCase.bytes));
      decoder.clearValues();
      program.clearComputedValues();
      System.gc();

      assertThat(buffers).allMatch(buffer -> buffer.refersTo(null));
    }
  }

  private static WeakReference<byte[]> decodeTime(EventTimeDecoder decoder) {
    byte[] record = createRecord("a");
    assertThat(decoder.decodeTime(record, 0, record.length)).isEqualTo(TIME_MILLIS);
    return new WeakReference<>(record);
  }

  private static byte[] createRecord(String text) {
    return "{\"time\":%s,\"text\":\"%s\"}".formatted(TIME_MILLIS, text).getBytes(UTF_8);
  }
}

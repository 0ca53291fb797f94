package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.accumulator.DistinctSketch;
import dev.braid.core.accumulator.PercentileSketch;
import dev.braid.core.accumulator.TextSelection;
import dev.braid.core.plan.Operation;
import org.jspecify.annotations.Nullable;

/** Builds the blob of one record for a built-in aggregate, and returns it like text. */
final class BlobOperator implements Operator {
  private static final String OVERSIZED =
      "the text in MIN, MAX or LATEST exceeds the limit of "
          + RecordLimits.MAX_STORED_TEXT_BYTES
          + " bytes";

  private static final String OVERSIZED_RECORD =
      "the record exceeds the limit of "
          + RecordLimits.MAX_COPIED_RECORD_BYTES
          + " bytes for DISTINCT ON";

  private final Operation operation;
  private final Value value;
  private final Value time;
  private final Value result;
  private final ByteWriter word = new ByteWriter(Long.BYTES);
  private final ByteWriter blob = new ByteWriter(0);

  BlobOperator(Operation operation, Value[] arguments, Value result) {
    this.operation = operation;
    this.value = arguments[0];
    this.time = arguments[arguments.length - 1];
    this.result = result;
  }

  @Override
  public @Nullable String computeResult() {
    if (value.wide != null || time.wide != null) {
      return Value.TOO_WIDE;
    }
    if (operation == Operation.STORE_RECORD) {
      result.setText(value.bytes, value.offset, value.length);
      return value.length > RecordLimits.MAX_COPIED_RECORD_BYTES ? OVERSIZED_RECORD : null;
    }
    blob.clear();
    if (operation == Operation.SKETCH_TEXT) {
      DistinctSketch.writeSketch(value.bytes, value.offset, value.length, blob);
    } else if (operation == Operation.SKETCH_NUMBER) {
      word.clear();
      word.writeLong(value.number);
      DistinctSketch.writeSketch(word.getArray(), 0, Long.BYTES, blob);
    } else if (operation == Operation.SKETCH_PERCENTILE) {
      PercentileSketch.writeSketch(value.number, blob);
    } else if (value.length > RecordLimits.MAX_STORED_TEXT_BYTES) {
      return OVERSIZED;
    } else {
      if (operation == Operation.STORE_TIMED_TEXT) {
        TextSelection.writeTime(time.number, blob);
      }
      blob.writeBytes(value.bytes, value.offset, value.length);
    }
    result.setText(blob.getArray(), 0, blob.size());
    return null;
  }
}

package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.Operation;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Functions of text. A result is a range of the first argument, or of a reused buffer. */
final class TextOperator implements Operator {
  private static final String OVERSIZED =
      "computed text exceeds the limit of " + RecordLimits.MAX_COMPUTED_TEXT_BYTES + " bytes";

  private static final long BUFFER_WORK_FACTOR = 8;

  private final Operation operation;
  private final Node node;
  private final Value[] arguments;
  private final Value text;
  private final Value result;
  private final ByteWriter buffer = new ByteWriter(0);

  private final LongPredicate workCounter;
  private final RecordWork work;

  /** The longest result in the record with {@link #recordNumber}. */
  private int maxResultBytes;

  private long recordNumber;

  TextOperator(Operation operation, Value[] arguments, Node node, RecordWork work) {
    this.node = node;
    this.work = work;
    this.workCounter = byteCount -> work.tryAddBytes(node.getViews(), byteCount);
    this.operation = operation;
    this.arguments = arguments;
    this.text = arguments[0];
    this.result = node.value;
  }

  @Override
  public @Nullable String computeResult() {
    switch (operation) {
      case LENGTH -> result.setNumber(countCodePointsBefore(text.getEnd()));
      case STRPOS -> {
        int position = Utf8Text.findText(text, text.offset, arguments[1], workCounter);
        result.setNumber(position < 0 ? 0 : 1 + countCodePointsBefore(position));
      }
      case STARTS_WITH -> result.setBoolean(Utf8Text.matchesAt(text, text.offset, arguments[1]));
      case LIKE -> result.setBoolean(Utf8Text.matchesPattern(text, arguments[1], workCounter));
      case LTRIM, RTRIM -> trimSpaces(operation == Operation.LTRIM);
      case LEFT -> {
        long count = getCount(1);
        selectRange(text.offset, count >= 0 ? skipFromStart(count) : skipFromEnd(-count));
      }
      case RIGHT -> {
        long count = getCount(1);
        selectRange(count >= 0 ? skipFromEnd(count) : skipFromStart(-count), text.getEnd());
      }
      case SUBSTRING -> {
        return selectSubstring();
      }
      case SPLIT_PART -> {
        return selectPart(arguments[1], getCount(2));
      }
      default -> {
        buffer.clear();
        boolean isWithinLimit = buildText();
        result.setText(buffer.getArray(), 0, buffer.size());
        countBufferGrowth();
        return isWithinLimit ? null : OVERSIZED;
      }
    }
    return null;
  }

  void releaseBuffer() {
    buffer.releaseArray();
  }

  /** All results of a record are in memory together, so they count for more than their time. */
  private void countBufferGrowth() {
    int previousBytes = recordNumber == work.getRecordNumber() ? maxResultBytes : 0;
    if (buffer.size() > previousBytes) {
      work.tryAddBytes(node.getViews(), BUFFER_WORK_FACTOR * (buffer.size() - previousBytes));
      maxResultBytes = buffer.size();
      recordNumber = work.getRecordNumber();
    }
  }

  /** Fills the buffer, and returns false if the result exceeds the limit. */
  private boolean buildText() {
    if (operation == Operation.CONCAT) {
      for (Value argument : arguments) {
        if (!appendRange(argument, argument.offset, argument.getEnd())) {
          return false;
        }
      }
      return true;
    }
    if (operation == Operation.REPLACE) {
      return replaceText(arguments[1], arguments[2]);
    }
    if (text.length > RecordLimits.MAX_COMPUTED_TEXT_BYTES) {
      return false;
    }
    Utf8Text.writeInCase(text, operation == Operation.UPPER, buffer);
    return true;
  }

  private boolean replaceText(Value search, Value replacement) {
    int start = text.offset;
    for (int found; (found = findDelimiter(start, search)) >= 0; start = found + search.length) {
      if (!appendRange(text, start, found)
          || !appendRange(replacement, replacement.offset, replacement.getEnd())) {
        return false;
      }
    }
    return appendRange(text, start, text.getEnd());
  }

  private boolean appendRange(Value source, int start, int end) {
    boolean fits = buffer.size() + end - start <= RecordLimits.MAX_COMPUTED_TEXT_BYTES;
    if (fits) {
      buffer.writeBytes(source.bytes, start, end - start);
    }
    return fits;
  }

  private void trimSpaces(boolean isLeading) {
    int start = text.offset;
    int end = text.getEnd();
    while (start < end && text.bytes[isLeading ? start : end - 1] == ' ') {
      start += isLeading ? 1 : 0;
      end -= isLeading ? 0 : 1;
    }
    selectRange(start, end);
  }

  private @Nullable String selectSubstring() {
    long skippedCount = getCount(1) - 1;
    if (arguments.length > 2 && getCount(2) < 0) {
      return "the length of a SUBSTRING is negative";
    }
    selectRange(
        skipFromStart(skippedCount),
        arguments.length > 2 ? skipFromStart(skippedCount + getCount(2)) : text.getEnd());
    return null;
  }

  /** Selects the part with {@code number}, which counts from 1, or from -1 at the end. */
  private @Nullable String selectPart(Value delimiter, long number) {
    if (number == 0) {
      return "the part number of SPLIT_PART is zero";
    }
    long remainingCount = number > 0 ? number - 1 : number + countParts(delimiter);
    int start = text.offset;
    int end = findDelimiter(start, delimiter);
    for (; remainingCount > 0 && end >= 0; remainingCount--) {
      start = end + delimiter.length;
      end = findDelimiter(start, delimiter);
    }
    selectRange(start, remainingCount != 0 ? start : end < 0 ? text.getEnd() : end);
    return null;
  }

  private int countParts(Value delimiter) {
    int partCount = 1;
    for (int start = text.offset; (start = findDelimiter(start, delimiter)) >= 0; partCount++) {
      start += delimiter.length;
    }
    return partCount;
  }

  /** An empty delimiter occurs nowhere. */
  private int findDelimiter(int start, Value delimiter) {
    return delimiter.length == 0 ? -1 : Utf8Text.findText(text, start, delimiter, workCounter);
  }

  /** Returns an integer argument, clamped so that the sum of two cannot overflow. */
  private long getCount(int argument) {
    return Math.max(Long.MIN_VALUE / 4, Math.min(Long.MAX_VALUE / 4, arguments[argument].number));
  }

  private int countCodePointsBefore(int position) {
    return Utf8Text.countCodePoints(text.bytes, text.offset, position);
  }

  private int skipFromStart(long count) {
    return Utf8Text.skipCodePoints(text, text.offset, count);
  }

  private int skipFromEnd(long count) {
    return skipFromStart(countCodePointsBefore(text.getEnd()) - count);
  }

  private void selectRange(int start, int end) {
    result.setText(text.bytes, start, end - start);
  }
}

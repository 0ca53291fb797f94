package dev.braid.core.avro;

import dev.braid.base.bytes.ByteWords;
import java.util.ArrayDeque;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads Avro's binary encoding in place, without allocation. Every read may throw {@link
 * MalformedAvroException}. Its limits are part of the stored format, because they reject records.
 */
public final class AvroCursor {
  /** The limit on nested records, unions, arrays and maps. It bounds the recursion. */
  public static final int MAX_DEPTH = 200;

  /** A null or an empty record takes no bytes, so a record's length does not bound its values. */
  private static final int BASE_VALUE_COUNT = 1 << 16;

  private static final int VALUES_PER_BYTE = 16;
  private static final int EXCESSIVE_DEPTH = 1 << 18;
  private static final int EXCESSIVE_VALUE_COUNT = 1 << 26;
  private static final byte[] NO_BYTES = {};

  private static final class OpenContainer {
    final AvroType type;

    /** The passed fields of a record, or the remaining entries in the block of an array or map. */
    long count;

    OpenContainer(AvroType type) {
      this.type = type;
    }
  }

  private byte[] bytes = NO_BYTES;
  private int start;
  private int position;
  private int end;
  private long remainingValueCount;

  /** Starts to read a record in {@code [newStart, newEnd)}. */
  public void startRecord(byte[] newBytes, int newStart, int newEnd) {
    // Storing a reference runs the garbage collector's write barrier, and the array rarely changes.
    if (bytes != newBytes) {
      bytes = newBytes;
    }
    start = newStart;
    position = newStart;
    end = newEnd;
    remainingValueCount = BASE_VALUE_COUNT + (long) VALUES_PER_BYTE * (newEnd - newStart);
  }

  /** Starts to read a part of a record that {@link #skipValue} has accepted. */
  public void startValidatedValue(byte[] newBytes, int newStart, int newEnd) {
    startRecord(newBytes, newStart, newEnd);
    remainingValueCount = Long.MAX_VALUE;
  }

  public void releaseBytes() {
    bytes = NO_BYTES;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  /** Returns to an earlier result of {@link #getPosition}. */
  public void rewindTo(int earlierPosition) {
    position = earlierPosition;
  }

  public void checkEnd() {
    if (position != end) {
      throw createFailure("more content after the value");
    }
  }

  public boolean readBoolean() {
    int value = bytes[skipBytes(1)];
    if (value != 0 && value != 1) {
      throw createFailure("a boolean other than 0 and 1");
    }
    return value == 1;
  }

  public long readLong() {
    long zigzag = 0;
    for (int shift = 0; position < end; shift += 7) {
      int next = bytes[position++];
      if (shift == Long.SIZE - 1 && (next & ~1) != 0) {
        throw createFailure("a long beyond 64 bits");
      }
      zigzag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw createFailure("the record ends inside a value");
  }

  public int readInt() {
    long value = readLong();
    if (value != (int) value) {
      throw createFailure("an int beyond 32 bits");
    }
    return (int) value;
  }

  public float readFloat() {
    return Float.intBitsToFloat((int) ByteWords.readWord(bytes, skipBytes(Float.BYTES)));
  }

  public double readDouble() {
    return Double.longBitsToDouble(ByteWords.readWord(bytes, skipBytes(Double.BYTES)));
  }

  /** Reads the index of a union's branch or of an enum's symbol. */
  public int readIndex(int count) {
    long index = readLong();
    if (index < 0 || index >= count) {
      throw createFailure("an index that the union or enum does not have");
    }
    return (int) index;
  }

  /** Passes a string or a value of type bytes, and returns the start of its content. */
  public int skipSizedBytes() {
    return skipBytes(readLong());
  }

  /** Returns the position before the skipped bytes. */
  public int skipBytes(long count) {
    if (count < 0 || count > end - position) {
      throw createFailure(count < 0 ? "a negative length" : "the record ends inside a value");
    }
    int first = position;
    position += (int) count;
    return first;
  }

  /** Returns the number of entries in the next block of an array or a map, or 0 after the last. */
  public long readBlockCount(int depth) {
    long count = readLong();
    if (count < 0) {
      // The block's size in bytes follows. Trusting it would skip the validation of the entries.
      if (readLong() < 0) {
        throw createFailure("a negative length");
      }
      count = count == Long.MIN_VALUE ? Long.MAX_VALUE : -count;
    }
    countValues(count, depth);
    return count;
  }

  /** Charges the {@code count} values of a container at {@code depth} to the record's limits. */
  public void countValues(long count, int depth) {
    if (depth > MAX_DEPTH) {
      throw createFailure("nesting beyond " + MAX_DEPTH + " levels");
    }
    if (count > remainingValueCount) {
      throw createFailure("more values than the record's length permits");
    }
    remainingValueCount -= count;
  }

  /** Validates and passes one value, whose container is at {@code depth - 1}. */
  public void skipValue(AvroType type, int depth) {
    switch (type.getKind()) {
      case NULL -> {}
      case BOOLEAN -> readBoolean();
      case INT -> readInt();
      case LONG -> readLong();
      case FLOAT -> skipBytes(Float.BYTES);
      case DOUBLE -> skipBytes(Double.BYTES);
      case STRING, BYTES -> skipSizedBytes();
      case FIXED -> skipBytes(type.getFixedSize());
      case ENUM -> readIndex(type.listSymbols().size());
      case UNION -> skipValue(type.getChild(readIndex(type.getChildCount())), depth + 1);
      case RECORD -> skipFields(type, depth);
      case ARRAY -> skipEntries(type.getChild(0), /* hasKeys= */ false, depth);
      case MAP -> skipEntries(type.getChild(0), /* hasKeys= */ true, depth);
    }
  }

  /**
   * Passes a value that may exceed the limits on a record, because a file has to find the record
   * after it. It needs no recursion, and its own limits only bound its time and memory.
   */
  public void skipExcessiveValue(AvroType type) {
    remainingValueCount += EXCESSIVE_VALUE_COUNT;
    ArrayDeque<OpenContainer> containers = new ArrayDeque<>();
    for (AvroType next = type; next != null; next = findNextMember(containers)) {
      while (next.getKind() == Schema.Type.UNION) {
        next = next.getChild(readIndex(next.getChildCount()));
      }
      switch (next.getKind()) {
        case RECORD, ARRAY, MAP -> containers.push(new OpenContainer(next));
        default -> skipValue(next, 1);
      }
      if (containers.size() > EXCESSIVE_DEPTH) {
        throw createFailure("nesting beyond " + EXCESSIVE_DEPTH + " levels");
      }
    }
  }

  /** Closes the containers that have ended, and returns the type of the next value in the rest. */
  private @Nullable AvroType findNextMember(ArrayDeque<OpenContainer> containers) {
    for (OpenContainer open; (open = containers.peek()) != null; containers.pop()) {
      AvroType type = open.type;
      if (type.getKind() == Schema.Type.RECORD) {
        if (open.count < type.getChildCount()) {
          countValues(1, 1);
          return type.getChild((int) open.count++);
        }
      } else if (open.count > 0 || (open.count = readBlockCount(1)) > 0) {
        open.count--;
        if (type.getKind() == Schema.Type.MAP) {
          skipSizedBytes();
        }
        return type.getChild(0);
      }
    }
    return null;
  }

  private void skipFields(AvroType type, int depth) {
    countValues(type.getChildCount(), depth);
    for (int index = 0; index < type.getChildCount(); index++) {
      skipValue(type.getChild(index), depth + 1);
    }
  }

  private void skipEntries(AvroType valueType, boolean hasKeys, int depth) {
    for (long count = readBlockCount(depth); count > 0; count = readBlockCount(depth)) {
      for (; count > 0; count--) {
        if (hasKeys) {
          skipSizedBytes();
        }
        skipValue(valueType, depth + 1);
      }
    }
  }

  private MalformedAvroException createFailure(String cause) {
    return new MalformedAvroException(cause + " at byte " + (position - start));
  }
}

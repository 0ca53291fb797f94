package dev.braid.core.placement;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encodings of lists and enums that the stored state and the control messages share. */
public final class FieldCodec {
  private FieldCodec() {}

  public static <T> void writeList(
      ByteWriter writer, List<T> elements, BiConsumer<ByteWriter, T> writeElement) {
    writer.writeVarLong(elements.size());
    elements.forEach(element -> writeElement.accept(writer, element));
  }

  public static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> readElement) {
    int count = reader.readCount();
    if (count == 0) {
      return List.of();
    }
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(readElement.apply(reader));
    }
    return Collections.unmodifiableList(elements);
  }

  public static void writeIntegers(ByteWriter writer, List<Integer> values) {
    writeList(writer, values, (target, value) -> target.writeVarLong(value));
  }

  public static List<Integer> readIntegers(ByteReader reader) {
    return readList(reader, ByteReader::readVarInt);
  }

  @SuppressWarnings("EnumOrdinal")
  public static void writeEnum(ByteWriter writer, Enum<?> value) {
    writer.writeByte(value.ordinal());
  }

  public static <T extends Enum<T>> T readEnum(ByteReader reader, Class<T> type) {
    T[] values = type.getEnumConstants();
    int ordinal = reader.readByte();
    if (ordinal >= values.length) {
      throw new FormatException(type.getSimpleName() + " has no value with ordinal " + ordinal);
    }
    return values[ordinal];
  }
}

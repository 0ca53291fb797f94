package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * States that a task has applied input up to {@code offset}, a job offset, and that the record
 * before it had {@code leaderEpoch}. Result topics store the encoded form, so it must not change.
 */
public record InputPosition(int partition, long offset, int leaderEpoch) {
  static InputPosition readFrom(ByteReader reader) {
    return new InputPosition(reader.readVarInt(), reader.readVarLong(), reader.readVarInt());
  }

  public static List<InputPosition> readList(ByteReader reader) {
    return Stream.generate(() -> readFrom(reader)).limit(reader.readCount()).toList();
  }

  public static void writeList(Collection<InputPosition> positions, ByteWriter writer) {
    writer.writeVarLong(positions.size());
    positions.forEach(position -> position.writeTo(writer));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(partition);
    writer.writeVarLong(offset);
    writer.writeVarLong(leaderEpoch);
  }
}

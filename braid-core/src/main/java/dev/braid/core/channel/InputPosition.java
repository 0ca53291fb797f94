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
  public static List<InputPosition> readList(ByteReader reader) {
    return Stream.generate(
            () -> new InputPosition(reader.readVarInt(), reader.readVarLong(), reader.readVarInt()))
        .limit(reader.readCount())
        .toList();
  }

  public static void writeList(Collection<InputPosition> positions, ByteWriter writer) {
    writer.writeVarLong(positions.size());
    for (InputPosition position : positions) {
      writer.writeVarLong(position.partition);
      writer.writeVarLong(position.offset);
      writer.writeVarLong(position.leaderEpoch);
    }
  }
}

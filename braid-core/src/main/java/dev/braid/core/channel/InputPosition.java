package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * States that a task has applied input up to {@code offset}, a job offset, and that the record
 * before it had {@code leaderEpoch}. Result topics store the encoded form, so it must not change.
 */
public record InputPosition(
    int partition, long offset, int leaderEpoch, @Nullable SourceChecksum checksum) {
  /** Release 0.5.0 wrote no checksums, and nothing after its lists. */
  public static List<InputPosition> readList(ByteReader reader) {
    List<InputPosition> positions = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      positions.add(
          new InputPosition(reader.readVarInt(), reader.readVarLong(), reader.readVarInt(), null));
    }
    if (reader.hasRemaining()) {
      positions.replaceAll(
          position ->
              new InputPosition(
                  position.partition,
                  position.offset,
                  position.leaderEpoch,
                  SourceChecksum.readFrom(reader, position.offset)));
    }
    return positions;
  }

  public static void writeList(Collection<InputPosition> positions, ByteWriter writer) {
    writer.writeVarLong(positions.size());
    for (InputPosition position : positions) {
      writer.writeVarLong(position.partition);
      writer.writeVarLong(position.offset);
      writer.writeVarLong(position.leaderEpoch);
    }
    for (InputPosition position : positions) {
      SourceChecksum.writeTo(position.checksum, position.offset, writer);
    }
  }

  /** Returns the epoch of the source that has sent the input, or -1 if it is unknown. */
  public int getSourceEpoch() {
    return checksum == null ? -1 : checksum.sourceEpoch();
  }
}

package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.Payload;
import org.jspecify.annotations.Nullable;

/** The wire form of a {@link PageRequest}. */
record PageQuery(long readId, long fromHash, int maxRowCount, @Nullable RowSelection selection)
    implements Payload {
  static PageQuery readFrom(ByteReader reader) {
    return new PageQuery(
        reader.readLong(),
        reader.readLong(),
        reader.readVarInt(),
        reader.hasRemaining() ? RowSelection.readFrom(reader) : null);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(readId);
    writer.writeLong(fromHash);
    writer.writeVarLong(maxRowCount);
    if (selection != null) {
      selection.writeTo(writer);
    }
  }
}

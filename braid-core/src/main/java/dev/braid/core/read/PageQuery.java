package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.Payload;
import dev.braid.core.routing.Shard;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a {@link PageRequest}.
 *
 * @param shard null for all keys of the target among the job's original aggregate tasks. Any other
 *     one follows a row count of zero.
 */
record PageQuery(
    long readId,
    long fromHash,
    int maxRowCount,
    @Nullable RowSelection selection,
    @Nullable Shard shard)
    implements Payload {
  static PageQuery readFrom(ByteReader reader) {
    long readId = reader.readLong();
    long fromHash = reader.readLong();
    int rowCount = reader.readVarInt();
    Shard shard = rowCount == 0 ? new Shard(reader.readVarInt(), reader.readVarInt()) : null;
    return new PageQuery(
        readId,
        fromHash,
        shard == null ? rowCount : reader.readVarInt(),
        reader.hasRemaining() ? RowSelection.readFrom(reader) : null,
        shard);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(readId);
    writer.writeLong(fromHash);
    if (shard != null) {
      writer.writeVarLong(0);
      writer.writeVarLong(shard.index());
      writer.writeVarLong(shard.modulus());
    }
    writer.writeVarLong(Math.max(1, maxRowCount));
    if (selection != null) {
      selection.writeTo(writer);
    }
  }
}

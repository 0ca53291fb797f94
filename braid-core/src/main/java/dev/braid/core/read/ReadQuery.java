package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.Payload;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of one read that belong to one owner.
 *
 * @param indexes each key's index in the {@link ReadRequest}
 */
public record ReadQuery(long readId, IntList indexes, List<byte[]> keys) implements Payload {
  static ReadQuery readFrom(ByteReader reader) {
    ReadQuery query = new ReadQuery(reader.readLong(), new IntArrayList(), new ArrayList<>());
    while (reader.hasRemaining()) {
      query.indexes.add(reader.readVarInt());
      query.keys.add(reader.readSizedBytes());
    }
    return query;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(readId);
    for (int position = 0; position < keys.size(); position++) {
      writer.writeVarLong(indexes.getInt(position));
      writer.writeSizedBytes(keys.get(position), 0, keys.get(position).length);
    }
  }
}

package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Asks a recovered owner to compare its rows with records of the result topic (R7). It is repeated
 * until a {@link VersionReply} answers it.
 *
 * @param firstIndex the number of entries that the owner has answered on this subscription
 */
public record VersionQuery(Subscription subscription, long firstIndex, List<Entry> entries)
    implements Payload {
  /** The key and the version of a record. */
  public record Entry(byte[] key, long version) {}

  public static VersionQuery readFrom(ByteReader reader) {
    return new VersionQuery(
        Subscription.readFrom(reader),
        reader.readVarLong(),
        Stream.generate(() -> new Entry(reader.readSizedBytes(), reader.readVarLong()))
            .limit(reader.readCount())
            .toList());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    subscription.writeTo(writer);
    writer.writeVarLong(firstIndex);
    writer.writeVarLong(entries.size());
    for (Entry entry : entries) {
      writer.writeSizedBytes(entry.key(), 0, entry.key().length);
      writer.writeVarLong(entry.version());
    }
  }
}

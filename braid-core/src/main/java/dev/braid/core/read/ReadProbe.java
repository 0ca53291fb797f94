package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.Payload;

/**
 * A small message that an owner's event loop returns at once. See {@link PendingQueries}.
 *
 * @param sendNanos by the clock of the asking side
 */
public record ReadProbe(long readId, long sendNanos) implements Payload {
  public static ReadProbe readFrom(ByteReader reader) {
    return new ReadProbe(reader.readLong(), reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(readId);
    writer.writeLong(sendNanos);
  }
}

package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/** The source can never serve the subscription, because the records at its cursor are gone. */
public record ReplayRefusal(long subscription, String cause) implements Payload {
  public static ReplayRefusal readFrom(ByteReader reader) {
    return new ReplayRefusal(reader.readVarLong(), reader.readString());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(subscription);
    writer.writeString(cause);
  }
}

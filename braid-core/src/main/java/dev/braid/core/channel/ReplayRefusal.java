package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Diagnosis;

/** The source can never serve the subscription, because the records at its cursor are gone. */
public record ReplayRefusal(long subscription, String cause, Diagnosis diagnosis)
    implements Payload {
  public static ReplayRefusal readFrom(ByteReader reader) {
    return new ReplayRefusal(reader.readVarLong(), reader.readString(), Diagnosis.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(subscription);
    writer.writeString(cause);
    diagnosis.writeTo(writer);
  }
}

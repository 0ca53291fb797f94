package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Diagnosis;

/**
 * The source can never serve the subscription, because the records at its cursor are gone.
 *
 * @param precedesTrimOffset the receiver's checkpoints had once covered the first refused offset
 */
public record ReplayRefusal(
    long subscription, String cause, Diagnosis diagnosis, boolean precedesTrimOffset)
    implements Payload {
  public static ReplayRefusal readFrom(ByteReader reader) {
    return new ReplayRefusal(
        reader.readVarLong(),
        reader.readString(),
        Diagnosis.readFrom(reader),
        reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(subscription);
    writer.writeString(cause);
    diagnosis.writeTo(writer);
    writer.writeBoolean(precedesTrimOffset);
  }
}

package dev.braid.core.control;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.SourceChecksum;
import org.jspecify.annotations.Nullable;

/**
 * The last Kafka batch whose records a source may have sent (R7). The coordinators keep it in
 * memory for the source's next epoch. See journal/sent-positions.md.
 *
 * @param taskKey the source's {@link dev.braid.core.placement.TaskPlacement#packKey key}
 * @param checksum null in the reply of a coordinator that knows none
 */
public record SentPosition(long taskKey, @Nullable SourceChecksum checksum) {
  static SentPosition readFrom(ByteReader reader) {
    return new SentPosition(reader.readVarLong(), SourceChecksum.readFrom(reader, 0));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(taskKey);
    SourceChecksum.writeTo(checksum, 0, writer);
  }
}

package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A row that a sink has left out, because it exceeds the topic's {@code max.message.bytes}.
 *
 * @param requiredBytes the lowest limit that admits the row
 */
public record RejectedRow(byte[] key, int requiredBytes) {
  static RejectedRow readFrom(ByteReader reader) {
    int keyLength = reader.readVarInt();
    int keyOffset = reader.skipBytes(keyLength);
    return new RejectedRow(
        Arrays.copyOfRange(reader.getArray(), keyOffset, keyOffset + keyLength),
        reader.readVarInt());
  }

  void writeTo(ByteWriter writer) {
    writer.writeSizedBytes(key, 0, key.length);
    writer.writeVarLong(requiredBytes);
  }

  /** Describes this row as one of {@code rowCount} rejected rows of {@code topic}. */
  public String describeRejection(String topic, int rowCount) {
    return "The row of key '%.200s' is too large for topic '%s'%s: set its max.message.bytes to at least %d"
        .formatted(
            new String(key, StandardCharsets.UTF_8),
            topic,
            rowCount > 1 ? ", as are " + (rowCount - 1) + " more" : "",
            requiredBytes);
  }
}

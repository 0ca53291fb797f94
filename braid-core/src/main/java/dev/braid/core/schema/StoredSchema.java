package dev.braid.core.schema;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.avro.WriterSchema;

/**
 * The stored form of a {@link WriterSchema}.
 *
 * <pre>
 * format version (1 byte)
 * isRejection    (1 byte)
 * text           string
 * end - 8        XXH3 of all preceding bytes, seeded with the schema id (8)
 * </pre>
 *
 * @param text self-contained JSON, or a clause that says why the id's records are rejected
 */
public record StoredSchema(boolean isRejection, String text) {
  /** The limit on {@code text}. */
  public static final int MAX_BYTES = 1 << 20;

  private static final int FORMAT_VERSION = 1;

  public static StoredSchema ofSchema(String json) {
    return new StoredSchema(false, json);
  }

  public static StoredSchema ofRejection(String reason) {
    return new StoredSchema(true, reason);
  }

  /** Throws {@link FormatException} unless {@code content} is intact and belongs to {@code id}. */
  static StoredSchema decodeObject(int id, byte[] content) {
    int length = content.length - Long.BYTES;
    if (length <= 0
        || new ByteReader(content, length, Long.BYTES).readLong()
            != computeChecksum(id, content, length)) {
      throw new FormatException("its checksum is wrong");
    }
    ByteReader reader = new ByteReader(content, 0, length);
    reader.checkFormatVersion("the schema", FORMAT_VERSION);
    return readFields(reader);
  }

  public static StoredSchema readFields(ByteReader reader) {
    return new StoredSchema(reader.readBoolean(), reader.readString());
  }

  public void writeFields(ByteWriter writer) {
    writer.writeBoolean(isRejection);
    writer.writeString(text);
  }

  /** Throws {@link IllegalArgumentException} if the text is no schema. */
  public WriterSchema parseSchema() {
    return isRejection ? new WriterSchema.Rejected(text) : WriterSchema.parseSchema(text);
  }

  byte[] encodeObject(int id) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writeFields(writer);
    writer.writeLong(computeChecksum(id, writer.getArray(), writer.size()));
    return writer.toByteArray();
  }

  private static long computeChecksum(int id, byte[] content, int length) {
    return Hashing.xxh3_64(id).hashBytesToLong(content, 0, length);
  }
}

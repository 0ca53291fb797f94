package dev.braid.cli.run;

import dev.braid.core.avro.AvroCursor;
import dev.braid.core.avro.MalformedAvroException;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.record.RegistryPrefix;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Cuts the values of one block into records with the prefix of schema id 0. */
final class AvroRecordReader {
  private static final int INITIAL_BUFFER_BYTES = 64 << 10;

  /** Damage looks like a value that continues, so this also bounds the search for its end. */
  private static final int MAX_BUFFER_BYTES = 32 << 20;

  private final InputStream values;
  private final WriterSchema.Parsed schema;
  private final AvroCursor cursor = new AvroCursor();
  private long remainingRecordCount;
  private byte[] bytes = new byte[INITIAL_BUFFER_BYTES];
  private int start;
  private int position = RegistryPrefix.LENGTH;
  private int end = RegistryPrefix.LENGTH;
  private boolean hasStreamEnded;

  AvroRecordReader(InputStream values, long recordCount, WriterSchema.Parsed schema) {
    this.values = values;
    this.remainingRecordCount = recordCount;
    this.schema = schema;
  }

  WriterSchema.Parsed getSchema() {
    return schema;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getStart() {
    return start;
  }

  int getLength() {
    return position - start;
  }

  /**
   * Overwrites the current record, and returns false after the last one.
   *
   * @throws MalformedAvroException if the values cannot be told apart
   */
  boolean advanceRecord() throws IOException {
    if (remainingRecordCount <= 0) {
      if (position < end || fillBuffer()) {
        throw new IOException("it has more content after its last record");
      }
      return false;
    }
    int valueEnd = findValueEnd();
    if (valueEnd == position) {
      // If one value is empty, all are, so the block's length does not bound their count.
      cursor.countValues(remainingRecordCount, 1);
    }
    start = position - RegistryPrefix.LENGTH;
    Arrays.fill(bytes, start, position, (byte) 0);
    position = valueEnd;
    remainingRecordCount--;
    return true;
  }

  private int findValueEnd() throws IOException {
    while (true) {
      try {
        cursor.startRecord(bytes, position, end);
        cursor.skipValue(schema.type(), 1);
        return cursor.getPosition();
      } catch (MalformedAvroException malformed) {
        // The value may continue after the buffer, or exceed the limits that reject a record.
      }
      try {
        cursor.startRecord(bytes, position, end);
        cursor.skipExcessiveValue(schema.type());
        return cursor.getPosition();
      } catch (MalformedAvroException malformed) {
        if (!fillBuffer()) {
          throw malformed;
        }
      }
    }
  }

  /** Keeps the bytes from the position on, and returns whether it has added any. */
  private boolean fillBuffer() throws IOException {
    int keptCount = end - position;
    boolean isFull = RegistryPrefix.LENGTH + keptCount == bytes.length;
    if (hasStreamEnded) {
      return false;
    }
    if (isFull && bytes.length == MAX_BUFFER_BYTES) {
      throw new IOException("a record does not end within " + MAX_BUFFER_BYTES + " bytes");
    }
    byte[] target = isFull ? new byte[2 * bytes.length] : bytes;
    System.arraycopy(bytes, position, target, RegistryPrefix.LENGTH, keptCount);
    bytes = target;
    position = RegistryPrefix.LENGTH;
    end = position + keptCount;
    int count = values.readNBytes(bytes, end, bytes.length - end);
    end += count;
    hasStreamEnded = end < bytes.length;
    return count > 0;
  }
}

package dev.braid.core.connector;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The records of one result transaction. It is not modified once it was passed to a writer. */
public final class ResultBatch {
  /** Receives a record, whose key and value are ranges of {@code bytes}. */
  public interface RecordConsumer {
    /** {@code partition} is the partition's number in the result topic. */
    void acceptRecord(
        int partition,
        byte[] bytes,
        int keyOffset,
        int keyLength,
        int valueOffset,
        int valueLength);
  }

  /** A large batch grows by chunks, so that it is never copied. */
  private static final int CHUNK_BYTES = 64 << 10;

  private final List<ByteWriter> fullChunks = new ArrayList<>();
  private ByteWriter chunk = new ByteWriter();
  private int recordCount;
  private int sizeBytes;
  private byte[] inputPositions = new byte[0];

  /**
   * Sets the bytes that each of the batch's transactions stores with its last record in each
   * partition, if that has room for them. If they are empty, nothing is stored.
   */
  public void setInputPositions(byte[] inputPositions) {
    this.inputPositions = inputPositions;
  }

  public byte[] getInputPositions() {
    return inputPositions;
  }

  /** An empty {@code value} denotes a tombstone. */
  public void addRecord(int partition, byte[] key, int keyOffset, int keyLength, ByteWriter value) {
    if (chunk.size() >= CHUNK_BYTES) {
      fullChunks.add(chunk);
      chunk = new ByteWriter(CHUNK_BYTES + CHUNK_BYTES / 16);
    }
    chunk.writeVarLong(partition);
    chunk.writeSizedBytes(key, keyOffset, keyLength);
    chunk.writeSizedBytes(value.getArray(), 0, value.size());
    recordCount++;
    sizeBytes += keyLength + value.size();
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the total length of the keys and values. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Passes the records to {@code consumer} in the order in which they were added. */
  public void readRecords(RecordConsumer consumer) {
    for (ByteWriter fullChunk : fullChunks) {
      readChunk(fullChunk, consumer);
    }
    readChunk(chunk, consumer);
  }

  private static void readChunk(ByteWriter source, RecordConsumer consumer) {
    ByteReader reader = new ByteReader(source.getArray(), 0, source.size());
    while (reader.hasRemaining()) {
      int partition = reader.readVarInt();
      int keyLength = reader.readVarInt();
      int keyOffset = reader.skipBytes(keyLength);
      int valueLength = reader.readVarInt();
      int valueOffset = reader.skipBytes(valueLength);
      consumer.acceptRecord(
          partition, reader.getArray(), keyOffset, keyLength, valueOffset, valueLength);
    }
  }
}

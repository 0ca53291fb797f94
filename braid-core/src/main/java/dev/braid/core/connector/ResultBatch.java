package dev.braid.core.connector;

import dev.braid.base.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The records of one result transaction. It is not modified once it was passed to a writer. */
public final class ResultBatch {
  private final ByteWriter bytes = new ByteWriter();
  private final IntArrayList partitions = new IntArrayList();

  /**
   * Record {@code i} has its key from {@code bounds[2i]} and its value from {@code bounds[2i + 1]}.
   */
  private final IntArrayList bounds = IntArrayList.of(0);

  public void addRecord(int partition, byte[] key, int keyOffset, int keyLength, ByteWriter value) {
    partitions.add(partition);
    bytes.writeBytes(key, keyOffset, keyLength);
    bounds.add(bytes.size());
    bytes.writeBytes(value.getArray(), 0, value.size());
    bounds.add(bytes.size());
  }

  public int getRecordCount() {
    return partitions.size();
  }

  public int getSizeBytes() {
    return bytes.size();
  }

  /** Returns the record's partition number in the result topic. */
  public int getPartition(int index) {
    return partitions.getInt(index);
  }

  public byte[] copyKey(int index) {
    return copyField(2 * index);
  }

  public byte[] copyValue(int index) {
    return copyField(2 * index + 1);
  }

  private byte[] copyField(int field) {
    return Arrays.copyOfRange(bytes.getArray(), bounds.getInt(field), bounds.getInt(field + 1));
  }
}

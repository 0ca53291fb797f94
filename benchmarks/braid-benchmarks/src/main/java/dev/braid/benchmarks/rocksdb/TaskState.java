package dev.braid.benchmarks.rocksdb;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** One task's rows in either store. It is opened from its checkpoint, if it has one. */
interface TaskState extends Closeable {
  int ROW_WIDTH = 4;

  /** Adds {@code delta} to each key's row, and returns the sum of the rows' first words. */
  long updateRows(List<byte[]> keys, long[] delta) throws IOException;

  /** Returns the first word of the key's row. */
  long readRow(byte[] key) throws IOException;

  /** Returns once the changes are in the object store. */
  void writeCheckpoint() throws IOException;

  /** Opens the tasks of one worker, which share its memory budget and its disk. */
  interface Opener extends Closeable {
    TaskState openTask(String prefix) throws IOException;
  }
}

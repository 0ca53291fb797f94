package dev.braid.connectors.kafka.fetch;

import dev.braid.core.connector.RecordBatch;
import java.util.Arrays;

/** Keeps a small batch from retaining the large response that its values point into. */
final class ValueArrays {
  private ValueArrays() {}

  /**
   * Replaces the arrays of a new {@code batch} by copies of the parts that it uses, where that
   * halves their size. Returns the size of the arrays that it retains then.
   */
  static long trimArrays(RecordBatch batch) {
    byte[][] arrays = batch.valueArrays();
    int[] starts = batch.valueStarts();
    long retainedBytes = 0;
    int toIndex = 0;
    while (toIndex < batch.recordCount()) {
      int fromIndex = toIndex;
      byte[] array = arrays[fromIndex];
      while (toIndex < batch.recordCount() && arrays[toIndex] == array) {
        toIndex++;
      }
      int start = starts[fromIndex];
      int end = starts[toIndex - 1] + batch.valueLengths()[toIndex - 1];
      if (end - start < array.length / 2) {
        Arrays.fill(arrays, fromIndex, toIndex, Arrays.copyOfRange(array, start, end));
        for (int index = fromIndex; index < toIndex; index++) {
          starts[index] -= start;
        }
      }
      retainedBytes += arrays[fromIndex].length;
    }
    return retainedBytes;
  }
}

package dev.braid.core.aggregate;

import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Reads the keys that an owner's earlier epochs have written to one sink task's partitions. */
final class WrittenKeyScan {
  private static final int REQUEST_OFFSET_COUNT = 16_384;

  private final TaskContext context;
  private final ResultWriter reader;
  private final long[] endOffsets;
  private final Consumer<byte[]> onKey;
  private long[] nextOffsets;
  private boolean isReading;

  WrittenKeyScan(
      TaskContext context,
      TaskId sink,
      long[] startOffsets,
      long[] endOffsets,
      Consumer<byte[]> onKey) {
    this.context = context;
    this.reader = context.getServices().connectors().openResultWriter(context.getTopology(), sink);
    this.nextOffsets = startOffsets;
    this.endOffsets = endOffsets;
    this.onKey = onKey;
  }

  /** Requests the next records, and returns whether {@code onKey} has got all keys. */
  boolean advanceScan() {
    if (ResultPosition.isAtMost(endOffsets, nextOffsets)) {
      close();
      return true;
    }
    if (!isReading) {
      isReading = true;
      long[] toOffsets = new long[endOffsets.length];
      Arrays.setAll(
          toOffsets,
          index ->
              Math.max(
                  nextOffsets[index],
                  Math.min(endOffsets[index], nextOffsets[index] + REQUEST_OFFSET_COUNT)));
      Queue<byte[]> keys = new ConcurrentLinkedQueue<>();
      var router = context.getRouter();
      int ownerIndex = context.getId().index();
      reader.scanRecords(
          nextOffsets,
          toOffsets,
          (key, value) -> {
            if (router.getOwnerIndex(key, 0, key.length) == ownerIndex) {
              keys.add(key.clone());
            }
          },
          context.createCallback(
              recordCount -> {
                keys.forEach(onKey);
                nextOffsets = toOffsets;
                isReading = false;
              },
              failure -> isReading = false));
    }
    return false;
  }

  void close() {
    reader.close();
  }
}

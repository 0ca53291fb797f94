package dev.braid.server.node;

import org.jspecify.annotations.Nullable;

/**
 * The options of a worker.
 *
 * @param rack the failure domain; placement spreads related tasks over racks
 * @param loopCount the number of event loops that run tasks
 * @param maxDiskCacheBytes null for half of the data directory's file system
 */
public record WorkerOptions(
    NodeOptions node, String rack, int loopCount, @Nullable Long maxDiskCacheBytes) {
  private static final int MAX_LOOP_COUNT = 256;

  public WorkerOptions {
    NodeOptions.checkLabel("rack", rack);
    if (loopCount < 1 || loopCount > MAX_LOOP_COUNT) {
      throw new IllegalArgumentException(
          "loop count " + loopCount + " is not between 1 and " + MAX_LOOP_COUNT);
    }
  }

  public WorkerOptions(NodeOptions node, String rack, int loopCount) {
    this(node, rack, loopCount, null);
  }

  /** Returns one loop for each core. */
  public static int getDefaultLoopCount() {
    return Math.min(MAX_LOOP_COUNT, Runtime.getRuntime().availableProcessors());
  }
}

package dev.braid.server.node;

/**
 * The options of a worker.
 *
 * @param rack the failure domain; placement spreads related tasks over racks
 * @param loopCount the number of event loops that run tasks
 */
public record WorkerOptions(NodeOptions node, String rack, int loopCount) {
  private static final int MAX_LOOP_COUNT = 256;

  public WorkerOptions {
    NodeOptions.checkLabel("rack", rack);
    if (loopCount < 1 || loopCount > MAX_LOOP_COUNT) {
      throw new IllegalArgumentException(
          "loop count " + loopCount + " is not between 1 and " + MAX_LOOP_COUNT);
    }
  }

  /** Returns one loop for each core. */
  public static int getDefaultLoopCount() {
    return Math.min(MAX_LOOP_COUNT, Runtime.getRuntime().availableProcessors());
  }
}

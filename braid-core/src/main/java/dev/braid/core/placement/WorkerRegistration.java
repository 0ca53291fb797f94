package dev.braid.core.placement;

/**
 * What a worker declares when it asks for a session.
 *
 * @param leaseNanos the worker's lease period, which coordinators wait out whatever their own
 *     settings are
 * @param nonce a random value by which the worker recognizes the session that it asked for
 * @param isDrained whether an earlier session of this process was drained
 */
public record WorkerRegistration(
    NodeInfo node, int loopCount, long leaseNanos, long nonce, boolean isDrained) {
  public static final int MAX_LOOP_COUNT = 1024;

  public WorkerRegistration {
    if (loopCount < 1 || loopCount > MAX_LOOP_COUNT) {
      throw new IllegalArgumentException(
          "loopCount is " + loopCount + ", but must be from 1 to " + MAX_LOOP_COUNT);
    }
  }
}

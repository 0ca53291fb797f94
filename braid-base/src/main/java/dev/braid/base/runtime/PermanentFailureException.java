package dev.braid.base.runtime;

/**
 * An assumption that exactness rests on has failed, and a restart would not help: input offsets
 * were deleted, a topic was recreated, or every checkpoint is corrupt. The task stops, and the
 * operator sees the message.
 */
public final class PermanentFailureException extends RuntimeException {
  public PermanentFailureException(String message) {
    super(message);
  }

  public PermanentFailureException(String message, Throwable cause) {
    super(message, cause);
  }
}

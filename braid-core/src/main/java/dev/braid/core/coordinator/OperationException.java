package dev.braid.core.coordinator;

/** An operation was refused, or did not complete in time. */
public final class OperationException extends RuntimeException {
  /** Why the operation failed. */
  public enum Reason {
    /** The job, task or worker does not exist. */
    NOT_FOUND,
    /** The cluster's state does not permit the operation. */
    CONFLICT,
    /** The outcome is unknown: the operation may still take effect, and is safe to repeat. */
    UNAVAILABLE
  }

  private final Reason reason;

  public OperationException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}

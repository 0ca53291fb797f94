package dev.braid.state;

/**
 * A segment that the loaded checkpoint references is missing or corrupt. That is not permanent,
 * since the next load skips the checkpoints that reference it.
 */
public final class UnreadableSegmentException extends IllegalStateException {
  public UnreadableSegmentException(String message) {
    super(message);
  }
}

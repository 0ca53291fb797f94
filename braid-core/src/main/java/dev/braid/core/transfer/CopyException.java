package dev.braid.core.transfer;

/** A copy cannot be written or read. The message is for the operator. */
public final class CopyException extends RuntimeException {
  CopyException(String message) {
    super(message);
  }
}

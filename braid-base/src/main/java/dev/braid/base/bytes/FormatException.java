package dev.braid.base.bytes;

/** Bytes do not follow the stored or wire format that the reader expects. */
public final class FormatException extends RuntimeException {
  public FormatException(String message) {
    super(message);
  }
}

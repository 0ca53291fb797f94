package dev.braid.core.avro;

/**
 * Bytes that are no value of their schema. It has no stack trace, since every record may throw it.
 */
public final class MalformedAvroException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MalformedAvroException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}

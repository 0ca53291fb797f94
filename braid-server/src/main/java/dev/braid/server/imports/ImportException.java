package dev.braid.server.imports;

/** A file has invalid rows. The message names their lines. */
public final class ImportException extends RuntimeException {
  ImportException(String message) {
    super(message);
  }
}

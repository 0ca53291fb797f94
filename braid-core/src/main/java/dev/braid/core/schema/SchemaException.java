package dev.braid.core.schema;

/** Why a schema is unavailable. The message is for people, and holds no secret. */
public final class SchemaException extends Exception {
  private static final long serialVersionUID = 1;

  public SchemaException(String message) {
    super(message);
  }

  /** Also describes a failure of the object store. */
  public static String describeFailure(Exception failure) {
    return failure instanceof SchemaException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }
}

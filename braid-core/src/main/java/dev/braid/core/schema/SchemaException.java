package dev.braid.core.schema;

/** Why a schema is unavailable. The message is for people, and holds no secret. */
public final class SchemaException extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean isRefusal;

  public SchemaException(String message) {
    this(message, /* isRefusal= */ false);
  }

  public SchemaException(String message, boolean isRefusal) {
    super(message);
    this.isRefusal = isRefusal;
  }

  /** Returns whether the registry has answered that it lacks the resource or forbids its use. */
  public boolean isRefusal() {
    return isRefusal;
  }

  /** Also describes a failure of the object store. */
  public static String describeFailure(Exception failure) {
    return failure instanceof SchemaException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }
}

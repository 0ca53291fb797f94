package dev.braid.core.schema;

/** Why a schema is unavailable. The message is for people, and holds no secret. */
public final class SchemaException extends Exception {
  private static final long serialVersionUID = 1;

  /** The HTTP status of the registry's response, or 0 if that is not the cause. */
  private final int status;

  public SchemaException(String message) {
    this(message, /* status= */ 0);
  }

  public SchemaException(String message, int status) {
    super(message);
    this.status = status;
  }

  /** Returns whether the registry has answered that it lacks the resource or forbids its use. */
  public boolean isRefusal() {
    return isNotFound() || status == 403;
  }

  public boolean isNotFound() {
    return status == 404;
  }

  /** Returns whether the registry is up, but denies the credentials or limits the request rate. */
  public boolean isDenial() {
    return status == 401 || status == 403 || status == 429;
  }

  /** Also describes a failure of the object store. */
  public static String describeFailure(Exception failure) {
    return failure instanceof SchemaException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }
}

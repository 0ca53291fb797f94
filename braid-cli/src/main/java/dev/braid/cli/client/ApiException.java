package dev.braid.cli.client;

import dev.braid.cli.CommandException;

/** A request that no node answered, or that a node answered with an error. */
public final class ApiException extends CommandException {
  /** The status code of a request that got no response. */
  public static final int UNREACHABLE = 0;

  private final int statusCode;

  ApiException(int statusCode, String message) {
    super(message);
    this.statusCode = statusCode;
  }

  public int getStatusCode() {
    return statusCode;
  }
}

package dev.braid.state.object;

import java.io.IOException;

/** The object store has answered that it is overloaded, which shows that it is reachable. */
public final class ThrottledException extends IOException {
  private static final long serialVersionUID = 1;

  public ThrottledException(String message, Throwable cause) {
    super(message, cause);
  }
}

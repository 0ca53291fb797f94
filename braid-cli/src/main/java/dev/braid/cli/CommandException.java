package dev.braid.cli;

import org.jspecify.annotations.Nullable;

/** A failure that ends a command with exit code 1. Its message is written for the user. */
public class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}

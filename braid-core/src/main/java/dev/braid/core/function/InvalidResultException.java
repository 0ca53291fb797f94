package dev.braid.core.function;

/** A function has returned a value that Braid cannot store. The message quotes no input. */
public final class InvalidResultException extends IllegalArgumentException {
  public InvalidResultException(String message) {
    super(message);
  }
}

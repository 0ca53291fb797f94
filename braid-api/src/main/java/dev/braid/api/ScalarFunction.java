package dev.braid.api;

import org.jspecify.annotations.Nullable;

/** A function of one record's values. If an argument is NULL, so is the result, without a call. */
public non-sealed interface ScalarFunction extends UserFunction {
  /**
   * Returns a value of the result type, or null for NULL. An exception rejects the record, and an
   * {@link Error} stops the task.
   */
  @Nullable Object computeResult(Arguments arguments);
}

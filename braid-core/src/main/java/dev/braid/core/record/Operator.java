package dev.braid.core.record;

import org.jspecify.annotations.Nullable;

/** A function that is bound to the holders of its arguments and of its result. */
@FunctionalInterface
interface Operator {
  /**
   * Sets the result from arguments of which none is NULL.
   *
   * @return null, or the reason for a failure, which never quotes an argument
   */
  @Nullable String computeResult();
}

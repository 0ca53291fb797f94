package dev.braid.api;

import org.jspecify.annotations.Nullable;

/**
 * An aggregate whose records can be combined in any order and grouping. Records with a NULL
 * argument are skipped, and the result of no records is NULL.
 *
 * <p>An exception in {@link #createAccumulator} rejects the record. One that arises later, when the
 * record has become part of a row, stops the task.
 *
 * @param <A> the accumulator, which represents one or more records
 */
public non-sealed interface AggregateFunction<A> extends UserFunction {
  /** The limit on the result of {@link #encodeAccumulator}. */
  int MAX_ACCUMULATOR_BYTES = 64 << 10;

  /** Returns the accumulator of one record. */
  A createAccumulator(Arguments arguments);

  /**
   * Returns the accumulator of the records of both parameters, either of which it may modify. The
   * operation must be associative and commutative, which floating-point addition is not.
   */
  A mergeAccumulators(A left, A right);

  /** Returns a value of the result type, or null for NULL. */
  @Nullable Object computeResult(A accumulator);

  /** Returns the accumulator's form in messages and checkpoints, in a new array. */
  byte[] encodeAccumulator(A accumulator);

  A decodeAccumulator(byte[] bytes);
}

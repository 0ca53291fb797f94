package dev.braid.cli.pollenfeed;

/** Receives rows as they arrive, on several threads. */
@FunctionalInterface
public interface RowListener {
  RowListener NONE = (view, key, row, arrivalNanos) -> {};

  void acceptRow(View view, int key, Row row, long arrivalNanos);

  /** Takes a row whose {@code key} stands for no number, and returns whether the input has it. */
  default boolean acceptUnnumberedRow(View view, String key, Row row) {
    return false;
  }

  /**
   * Gets as {@code arrivalNanos} the time at which the reader learned that the row was committed.
   */
  interface AtCommit extends RowListener {}
}

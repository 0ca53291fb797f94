package dev.braid.core.task;

/**
 * Stored state shows that the task's epoch number was used before, as in a copy of a running
 * cluster's store whose cluster state is older than its checkpoints. The task needs a higher one.
 */
public final class ReusedEpochException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ReusedEpochException(int storedEpoch) {
    super("the store already has state of the task's epoch " + storedEpoch);
  }
}

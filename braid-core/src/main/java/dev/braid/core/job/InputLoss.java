package dev.braid.core.job;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;

/**
 * A task's finding that Kafka has lost input which the job had read. The cluster state holds it
 * until a repair accepts it, because a later epoch may no longer find the evidence.
 *
 * @param epoch the epoch of {@code task} that has failed with {@code cause}
 */
public record InputLoss(TaskId task, int epoch, String cause, Diagnosis diagnosis) {
  /** Returns whether a failure of {@code task} with {@code diagnosis} reports such a loss. */
  public static boolean isInputLoss(TaskId task, Diagnosis diagnosis) {
    return (task.kind() == TaskKind.SOURCE || task.kind() == TaskKind.SINK)
        && (diagnosis.kind() == Diagnosis.Kind.TRUNCATED
            || diagnosis.kind() == Diagnosis.Kind.DIVERGED);
  }

  public PermanentFailureException createFailure() {
    return new PermanentFailureException(cause, diagnosis);
  }
}

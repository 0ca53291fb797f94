package dev.braid.core.job;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import java.util.OptionalLong;

/**
 * A task's finding that input is lost or unreadable. The cluster state holds it until a repair
 * skips that input or the task can read it again, because a later epoch may find neither the
 * evidence nor the source's head. A job that starts from this one's state needs it too.
 *
 * @param epoch the epoch of {@code task} that has failed with {@code cause}
 */
public record InputLoss(TaskId task, int epoch, String cause, Diagnosis diagnosis) {
  /** Returns whether a failure of {@code task} with {@code diagnosis} reports such a loss. */
  public static boolean isInputLoss(TaskId task, Diagnosis diagnosis) {
    return switch (diagnosis.kind()) {
      case DIVERGED -> true;
      case TRUNCATED -> task.kind() == TaskKind.SOURCE || task.kind() == TaskKind.SINK;
      case UNREADABLE -> task.kind() != TaskKind.SINK;
      case DELETED, TOPIC_CHANGED -> task.kind() == TaskKind.SOURCE;
      default -> false;
    };
  }

  public PermanentFailureException createFailure() {
    return new PermanentFailureException(cause, diagnosis);
  }

  /** Returns the offset that no epoch of the source reads past while this loss is stored (R14). */
  public OptionalLong findHead() {
    return diagnosis.headStatus() == Diagnosis.HeadStatus.UNKNOWN
        ? OptionalLong.empty()
        : OptionalLong.of(diagnosis.sentOffset());
  }
}

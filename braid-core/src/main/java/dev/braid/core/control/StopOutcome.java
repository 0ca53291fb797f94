package dev.braid.core.control;

/** The result of the stop of a job or of the cluster. The order is from worst to best. */
public enum StopOutcome {
  /** The stop has not ended. */
  PENDING,
  INCOMPLETE_CHECKPOINTS,
  /** The checkpoints cover all that was published, but a result topic may lack some of it. */
  UNDELIVERED_ROWS,
  COMPLETE;

  /** Returns the message for the operator of a cluster that has stopped with this outcome. */
  public String describeShutdown() {
    return switch (this) {
      case PENDING, INCOMPLETE_CHECKPOINTS ->
          "Not all tasks wrote a final checkpoint. Kafka must keep the records since their last"
              + " checkpoints until the cluster runs again.";
      case UNDELIVERED_ROWS ->
          "All tasks wrote a final checkpoint, but a result topic may lack rows until the cluster runs again.";
      case COMPLETE -> "All published rows are in the checkpoints and in the result topics.";
    };
  }
}

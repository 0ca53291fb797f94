package dev.braid.core.metadata;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;

/** The metadata of one checkpoint. A record shares no mutable state with a running task. */
public sealed interface TaskMetadata permits SourceMetadata, ReceiverMetadata {
  /** Returns the state of {@code task} before it has processed any input. */
  static TaskMetadata createInitial(JobTopology job, TaskId task) {
    return switch (task.kind()) {
      case SOURCE -> SourceMetadata.createInitial(job.selectGroup(task.stage()), task.index());
      case PARTIAL -> PartialMetadata.createInitial(job, task);
      case AGGREGATE -> OwnerMetadata.createInitial(job, task);
      case SINK -> throw new IllegalArgumentException("a sink task has no checkpoint: " + task);
    };
  }
}

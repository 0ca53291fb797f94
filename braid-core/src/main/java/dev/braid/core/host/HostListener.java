package dev.braid.core.host;

import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;

/** Receives an event loop's notifications, on that loop's thread. */
public interface HostListener {
  /** Called once for each state transition of a task. */
  void handleTaskReport(TaskReport report);

  /**
   * Called repeatedly while the input topic has more partitions than the job's metadata lists (R1).
   */
  void handlePartitionCount(int jobId, int topicIndex, int partitionCount);

  /** Called repeatedly while a source's switch to the current input rules is not stored (R1). */
  void handleSwitchProposal(SwitchProposal proposal);

  /** Called whenever a source has fetched a later batch. Only a cluster keeps it (R7). */
  default void handleSentPosition(int jobId, TaskId source, SourceChecksum position) {}

  /** Called after each refresh of a task that is preloaded here, once it is ready to move. */
  void handlePreload(int jobId, TaskId task);
}

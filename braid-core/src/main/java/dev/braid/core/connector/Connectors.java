package dev.braid.core.connector;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;

/**
 * Opens input partitions and result writers for the tasks of one event loop. Nothing here blocks.
 */
public interface Connectors {
  /** {@code partition} is a source index, which {@link JobTopology#locateSource} resolves. */
  InputPartition openInputPartition(JobTopology job, int partition);

  /**
   * Returns a writer that has no effect on the topic or on other writers until it is initialized.
   */
  ResultWriter openResultWriter(JobTopology job, TaskId sinkTask);
}

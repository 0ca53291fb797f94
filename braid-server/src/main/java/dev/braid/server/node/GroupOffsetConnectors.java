package dev.braid.server.node;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Callback;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import java.util.Map;

/**
 * Adds the offsets of consumer groups to {@code connectors}.
 *
 * @param executor runs the blocking requests of {@code topics}
 */
record GroupOffsetConnectors(
    Connectors connectors, TopicAdministrator topics, BackgroundExecutor executor)
    implements Connectors {
  @Override
  public InputPartition openInputPartition(JobTopology job, int partition) {
    return connectors.openInputPartition(job, partition);
  }

  @Override
  public ResultWriter openResultWriter(JobTopology job, TaskId sinkTask) {
    return connectors.openResultWriter(job, sinkTask);
  }

  @Override
  public void requestGroupOffsets(
      JobTopology job, int viewGroup, Callback<Map<Integer, Long>> callback) {
    executor.submit(() -> topics.readGroupOffsetsIfPermitted(job, viewGroup), callback);
  }
}

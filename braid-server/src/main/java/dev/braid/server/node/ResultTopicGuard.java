package dev.braid.server.node;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;

/**
 * Keeps a cluster on a copy of the store from opening a writer for the original's result topics.
 *
 * @param storage the URI of this cluster's store
 */
record ResultTopicGuard(Connectors connectors, String storage) implements Connectors {
  @Override
  public InputPartition openInputPartition(JobTopology job, int partition) {
    return connectors.openInputPartition(job, partition);
  }

  @Override
  public ResultWriter openResultWriter(JobTopology job, TaskId sinkTask) {
    ResultTopic topic = job.results().get(sinkTask.stage());
    if (topic.hasOtherOwner(storage)) {
      throw new PermanentFailureException(
          "Result topic '%s' belongs to the cluster on the store %s, but this cluster runs on a copy at %s"
              .formatted(
                  job.plan().sinks().get(sinkTask.stage()).topic(), topic.ownerStorage(), storage),
          Diagnosis.ofKind(Diagnosis.Kind.TOPIC_IN_USE));
    }
    return connectors.openResultWriter(job, sinkTask);
  }
}

package dev.braid.core.origin;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobTopology;
import java.util.Map;
import java.util.Set;

/** Asks Kafka for the bounds of a job's input partitions, on behalf of a coordinator. */
public interface InputInspector {

  /**
   * A request for the offsets of {@code partition}, and for the end of {@code leaderEpoch} in it.
   */
  record Query(int partition, int leaderEpoch) {}

  /** Completes on the coordinator's thread, with an answer to each of {@code queries}. */
  void requestOffsets(
      JobTopology job, Set<Query> queries, Callback<Map<Query, PartitionOffsets>> callback);
}

package dev.braid.core.connector;

import dev.braid.base.runtime.Callback;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import java.util.Map;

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

  /**
   * Requests the Kafka offsets that were committed for the sources of {@code viewGroup}, by source
   * index. They are empty for an input without consumer groups. Every failure is transient, and
   * {@code callback} may run during the call.
   */
  default void requestGroupOffsets(
      JobTopology job, int viewGroup, Callback<Map<Integer, Long>> callback) {
    callback.handleSuccess(Map.of());
  }

  /**
   * Stores the Avro schemas of the job from which {@code job} starts as its own, and yields their
   * number. Every failure may be retried, and {@code callback} may run during the call.
   */
  default void copyOriginalSchemas(JobTopology job, Callback<Integer> callback) {
    callback.handleFailure(new UnsupportedOperationException("these connectors read no Avro"));
  }
}

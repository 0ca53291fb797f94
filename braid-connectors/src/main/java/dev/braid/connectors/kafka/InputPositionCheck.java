package dev.braid.connectors.kafka;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.LogPosition;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobTopology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Asks where an input partition's leader epoch ends, which Kafka's admin client cannot do. */
final class InputPositionCheck {
  private InputPositionCheck() {}

  /** Blocks until Kafka has answered. Returns false for a topic that was recreated or compacted. */
  static boolean hasPosition(
      List<KafkaSettings> clientSettings, JobTopology job, int partition, LogPosition position)
      throws TopicException {
    if (position.leaderEpoch() < 0) {
      return false;
    }
    try (KafkaConnectors connectors =
        new KafkaConnectors(clientSettings, new MemoryPool(1 << 20))) {
      CompletableFuture<PartitionOffsets> reply = new CompletableFuture<>();
      connectors
          .createConnectors(Runnable::run)
          .openInputPartition(job, partition)
          .requestOffsetsAndEpochEnd(
              position.leaderEpoch(), Callback.of(reply::complete, reply::completeExceptionally));
      PartitionOffsets offsets = reply.join();
      // Without an election since that record, the epoch's end does not reveal a truncation.
      return offsets.leaderEpoch() > position.leaderEpoch()
          && Math.min(offsets.epochEndOffset(), offsets.endOffset()) >= position.offset();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof PermanentFailureException) {
        return false;
      }
      throw new TopicException(
          "cannot check %s for truncated records: %s"
              .formatted(job.describePartition(partition), failure.getCause()),
          /* isTransient= */ true,
          failure);
    }
  }
}

package dev.braid.connectors.kafka;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the producers of all tasks of one sink. Kafka's admin client would wait for ever for a
 * transactional id that is stuck.
 */
final class SinkFence {
  private static final Logger LOG = LoggerFactory.getLogger(SinkFence.class);

  private SinkFence() {}

  /** Blocks until no producer that was initialized before this call can commit. */
  static void fenceProducers(List<KafkaSettings> clientSettings, JobTopology job, int sinkIndex)
      throws TopicException, InterruptedException {
    String topic = job.plan().sinks().get(sinkIndex).topic();
    try (KafkaConnectors connectors =
        new KafkaConnectors(clientSettings, new MemoryPool(1 << 20))) {
      List<CompletableFuture<?>> fences =
          IntStream.range(0, job.results().get(sinkIndex).taskCount())
              .mapToObj(index -> new TaskId(TaskKind.SINK, sinkIndex, index))
              .<CompletableFuture<?>>map(task -> connectors.fenceProducers(job, task))
              .toList();
      for (CompletableFuture<?> fence : fences) {
        waitForFence(fence, topic);
      }
    }
  }

  private static void waitForFence(CompletableFuture<?> fence, String topic)
      throws TopicException, InterruptedException {
    try {
      fence.get();
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof PermanentFailureException)) {
        throw new TopicException(
            "cannot fence the producers of result topic '%s': %s"
                .formatted(topic, failure.getCause()),
            /* isTransient= */ true,
            failure);
      }
      // The sink task fails with the same cause, and reports it, only once its claim is held.
      LOG.warn("Cannot fence a producer of result topic '{}': {}", topic, failure.getMessage());
    }
  }
}

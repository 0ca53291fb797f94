package dev.braid.server.node;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.Callback;
import dev.braid.connectors.kafka.KafkaConnectors;
import dev.braid.connectors.kafka.KafkaSettings;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.origin.ConnectorInspection;
import dev.braid.core.origin.InputInspector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/** Runs each inspection on a thread of {@code pool}, with Kafka clients of its own. */
record KafkaInputInspector(
    List<KafkaSettings> clientSettings, Executor pool, Executor coordinatorLoop)
    implements InputInspector {

  private static final long FETCH_MEMORY_BYTES = 1 << 20;

  @Override
  public void requestOffsets(
      JobTopology job,
      Set<InputInspector.Query> queries,
      Callback<Map<InputInspector.Query, PartitionOffsets>> callback) {
    pool.execute(
        () -> {
          try {
            Map<InputInspector.Query, PartitionOffsets> answers = inspectInput(job, queries);
            coordinatorLoop.execute(() -> callback.handleSuccess(answers));
          } catch (InterruptedException shutdown) {
            Thread.currentThread().interrupt();
          } catch (ExecutionException | RuntimeException failure) {
            coordinatorLoop.execute(() -> callback.handleFailure(failure));
          }
        });
  }

  private Map<InputInspector.Query, PartitionOffsets> inspectInput(
      JobTopology job, Set<InputInspector.Query> queries)
      throws InterruptedException, ExecutionException {
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    CompletableFuture<Map<InputInspector.Query, PartitionOffsets>> answers =
        new CompletableFuture<>();
    try (KafkaConnectors connectors =
        new KafkaConnectors(clientSettings, new MemoryPool(FETCH_MEMORY_BYTES))) {
      new ConnectorInspection(
              connectors.createConnectors(callbacks::add),
              job,
              queries,
              Callback.of(answers::complete, answers::completeExceptionally))
          .sendRequests();
      while (!answers.isDone()) {
        callbacks.take().run();
      }
      return answers.get();
    }
  }
}

package dev.braid.server.node;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.connectors.registry.RegistryClient;
import dev.braid.core.schema.SchemaRegistry;
import dev.braid.server.runtime.FatalErrors;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs a worker's blocking requests to schema registries. Each URL has its own queue and threads,
 * so a registry that does not answer delays no other. It is thread-safe.
 */
final class RegistryRequests implements AutoCloseable {
  private static final int THREADS_PER_REGISTRY = 4;
  private static final long IDLE_TIMEOUT_SECONDS = 30;

  private final RegistryClient client;
  private final ThreadFactory threadFactory;
  private final Map<String, ThreadPoolExecutor> executorsByUrl = new HashMap<>();
  private boolean isClosed;

  RegistryRequests(String threadName, RegistryClient client) {
    this.client = client;
    this.threadFactory = FatalErrors.createThreadFactory(threadName);
  }

  SchemaRegistry bindToLoop(Executor loop) {
    return (topic, id, callback) ->
        submitRequest(
            topic.registryUrl(),
            () ->
                loop.execute(
                    BackgroundExecutor.runWork(() -> client.fetchSchema(topic, id), callback)));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    executorsByUrl.values().forEach(ThreadPoolExecutor::shutdownNow);
  }

  private synchronized void submitRequest(String url, Runnable request) {
    if (!isClosed) {
      executorsByUrl.computeIfAbsent(url, unused -> createExecutor()).execute(request);
    }
  }

  private ThreadPoolExecutor createExecutor() {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            THREADS_PER_REGISTRY,
            THREADS_PER_REGISTRY,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threadFactory);
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}

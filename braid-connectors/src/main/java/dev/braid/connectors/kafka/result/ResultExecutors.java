package dev.braid.connectors.kafka.result;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.utils.internals.ThreadUtils;

/**
 * The threads for a worker's per-record work on result topics. There are two, so that a long scan
 * delays no commit. A writer has a bounded number of actions queued on each.
 */
public record ResultExecutors(ExecutorService encoder, ExecutorService scanner)
    implements AutoCloseable {
  public static ResultExecutors createExecutors() {
    return new ResultExecutors(
        createExecutor("braid-kafka-encoder"), createExecutor("braid-kafka-scanner"));
  }

  @Override
  public void close() {
    encoder.shutdown();
    scanner.shutdown();
  }

  private static ExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(
        ThreadUtils.createThreadFactory(threadName, /* daemon= */ true));
  }
}

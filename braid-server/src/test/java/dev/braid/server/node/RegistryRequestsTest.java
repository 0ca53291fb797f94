package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.connectors.registry.RegistryClient;
import dev.braid.core.schema.RegistryTopic;
import dev.braid.core.schema.SchemaRegistry;
import dev.braid.core.schema.StoredSchema;
import dev.braid.testsupport.StubRegistry;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RegistryRequestsTest {
  private static final int SILENT_REQUEST_COUNT = 100;

  /** In one queue, the request would start only after nearly all earlier ones had timed out. */
  @Test
  void requestDoesNotWaitForThoseToAnotherRegistry() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        StubRegistry healthy = new StubRegistry();
        RegistryRequests requests = new RegistryRequests("test", new RegistryClient(List.of()))) {
      healthy.setSchema(1, "\"long\"");
      SchemaRegistry registry = requests.bindToLoop(Runnable::run);
      AtomicInteger failureCount = new AtomicInteger();
      for (int id = 0; id < SILENT_REQUEST_COUNT; id++) {
        registry.requestSchema(
            new RegistryTopic("http://127.0.0.1:" + silent.getLocalPort(), "clicks"),
            id,
            Callback.of(schema -> {}, failure -> failureCount.incrementAndGet()));
      }
      CompletableFuture<StoredSchema> result = new CompletableFuture<>();

      registry.requestSchema(
          new RegistryTopic(healthy.getUrl(), "carts"),
          1,
          Callback.of(result::complete, result::completeExceptionally));

      assertThat(result.get().text()).isEqualTo("\"long\"");
      assertThat(failureCount).hasValueLessThan(SILENT_REQUEST_COUNT / 2);
    }
  }
}

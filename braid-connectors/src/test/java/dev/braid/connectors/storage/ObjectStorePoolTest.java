package dev.braid.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.state.object.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ObjectStorePoolTest {
  private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
  private final List<Object> outcomes = new ArrayList<>();
  private final Callback<String> callback = Callback.of(outcomes::add, outcomes::add);

  @Test
  void resultsAndFailuresArriveOnTheLoop(@TempDir Path root) throws InterruptedException {
    try (ObjectStorePool pool = openPool(new DirectoryObjectStore(root), Duration.ofMinutes(1))) {
      ObjectStore objects = pool.bindToLoop(loop::add);
      objects.delete("a", callback);
      objects.delete("../a", callback);
      Runnable first = loop.take();
      assertThat(outcomes).isEmpty();

      first.run();
      loop.take().run();
      assertThat(outcomes.get(0)).isEqualTo("a");
      assertThat(outcomes.get(1)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void hangingRequestAndTheOneQueuedBehindItTimeOut() throws InterruptedException {
    BlockingObjectStore hangingStore =
        (BlockingObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlockingObjectStore.class},
                (proxy, method, arguments) -> {
                  new CountDownLatch(1).await();
                  return null;
                });
    try (ObjectStorePool pool = openPool(hangingStore, Duration.ofMillis(50))) {
      ObjectStore objects = pool.bindToLoop(loop::add);
      objects.put("a", new byte[0], callback);
      objects.put("b", new byte[0], callback);
      loop.take().run();
      loop.take().run();
    }
    assertThat(outcomes)
        .map(outcome -> ((IOException) outcome).getMessage())
        .containsExactly("put of 'a' timed out after 50 ms", "put of 'b' timed out after 50 ms");
    assertThat(loop).isEmpty();
  }

  private static ObjectStorePool openPool(BlockingObjectStore store, Duration timeout) {
    return new ObjectStorePool(
        store, 1, timeout, Executors.defaultThreadFactory(), (operation, isSuccess) -> {});
  }
}

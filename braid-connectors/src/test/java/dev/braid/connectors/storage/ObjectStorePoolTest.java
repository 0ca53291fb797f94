package dev.braid.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.state.object.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ObjectStorePoolTest {
  private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
  private final List<Object> outcomes = new ArrayList<>();
  private final Callback<String> callback = Callback.of(outcomes::add, outcomes::add);

  @Test
  void uploadsThatFailTogetherAreRepeatedInTurn() throws InterruptedException {
    int uploadCount = RequestClass.UPLOAD.threadCount;
    CountDownLatch firstAttempts = new CountDownLatch(uploadCount);
    Semaphore repeatedUploads = new Semaphore(0);
    InvocationHandler slowLink =
        (proxy, method, arguments) -> {
          if (!method.getName().equals("put") || arguments[0].equals("other")) {
            return "tag";
          }
          if (arguments[0].equals("repeated")) {
            repeatedUploads.release();
            Thread.sleep(Long.MAX_VALUE);
          }
          firstAttempts.countDown();
          firstAttempts.await();
          throw new IOException("Read timed out");
        };
    Class<?>[] interfaces = {BlockingObjectStore.class};
    Object store = Proxy.newProxyInstance(getClass().getClassLoader(), interfaces, slowLink);
    try (ObjectStorePool pool = openPool((BlockingObjectStore) store, Duration.ofHours(1))) {
      ObjectStore objects = pool.bindToLoop(loop::add);
      byte[] content = new byte[1 << 20];
      IntStream.range(0, uploadCount).forEach(index -> objects.put("first", content, callback));
      for (int index = 0; index < uploadCount; index++) {
        loop.take().run();
      }

      IntStream.range(0, uploadCount).forEach(index -> objects.put("repeated", content, callback));
      objects.put("other", content.clone(), callback);
      repeatedUploads.acquire();
      loop.take().run();

      assertThat(outcomes).endsWith("tag");
      assertThat(repeatedUploads.tryAcquire(200, TimeUnit.MILLISECONDS)).isFalse();
    }
  }

  @Test
  void resultsAndFailuresArriveOnTheLoop(@TempDir Path root) throws InterruptedException {
    try (ObjectStorePool pool = openPool(new DirectoryObjectStore(root), Duration.ofMinutes(1))) {
      ObjectStore objects = pool.bindToLoop(loop::add);
      objects.delete("a", callback);
      Runnable first = loop.take();
      objects.delete("../a", callback);
      assertThat(outcomes).isEmpty();

      first.run();
      loop.take().run();
      assertThat(outcomes.get(0)).isEqualTo("a");
      assertThat(outcomes.get(1)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void hangingRequestsAndTheOneQueuedBehindThemTimeOut() throws InterruptedException {
    int requestCount = RequestClass.WRITE.threadCount + 1;
    try (ObjectStorePool pool = openPool(createHangingStore("put"), Duration.ofMillis(50))) {
      ObjectStore objects = pool.bindToLoop(loop::add);
      for (int index = 0; index < requestCount; index++) {
        objects.put("a", new byte[0], callback);
      }
      for (int index = 0; index < requestCount; index++) {
        loop.take().run();
      }
    }
    assertThat(outcomes)
        .map(outcome -> ((IOException) outcome).getMessage())
        .containsOnly("put of 'a' timed out after 50 ms");
    assertThat(loop).isEmpty();
  }

  @Test
  void hangingDownloadsDelayNeitherWritesNorOtherReads() throws InterruptedException {
    try (ObjectStorePool pool = openPool(createHangingStore("getRange"), Duration.ofHours(1))) {
      ObjectStore objects = pool.bindToLoop(loop::add);
      for (int index = 0; index < 1000; index++) {
        objects.getRange("a", 0, 8 << 20, Callback.of(outcomes::add, outcomes::add));
      }
      objects.put("b", new byte[0], callback);
      objects.get("c", Callback.of(outcomes::add, outcomes::add));
      loop.take().run();
      loop.take().run();
    }
    assertThat(outcomes).containsExactlyInAnyOrder("tag", Optional.empty());
  }

  private static BlockingObjectStore createHangingStore(String hangingMethod) {
    return (BlockingObjectStore)
        Proxy.newProxyInstance(
            ObjectStorePoolTest.class.getClassLoader(),
            new Class<?>[] {BlockingObjectStore.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals(hangingMethod)) {
                new CountDownLatch(1).await();
              }
              return method.getName().equals("put") ? "tag" : Optional.empty();
            });
  }

  private static ObjectStorePool openPool(BlockingObjectStore store, Duration timeout) {
    return new ObjectStorePool(
        store, timeout, Executors.defaultThreadFactory(), (operation, isSuccess) -> {});
  }
}

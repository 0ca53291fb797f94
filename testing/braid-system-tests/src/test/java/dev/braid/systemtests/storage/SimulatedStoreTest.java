package dev.braid.systemtests.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.simulation.runtime.Scheduler;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

class SimulatedStoreTest extends ObjectStoreContract {
  private final SimulationContext context = SimulationContext.createContext(1, null, false);
  private final SimulatedBucket bucket = new SimulatedBucket(context, Scheduler.MILLISECOND);
  private final ObjectStore objects =
      bucket.openClient(
          new SimulatedProcess(context, "machine", 1).startThread("loop"), request -> {});

  @Override
  BlockingObjectStore openClient() {
    return new BlockingObjectStore() {
      @Override
      public Optional<StoredObject> get(String name) {
        return runRequest(reply -> objects.get(name, reply));
      }

      @Override
      public Optional<byte[]> getRange(String name, long offset, int length) {
        return runRequest(reply -> objects.getRange(name, offset, length, reply));
      }

      @Override
      public String put(String name, byte[] content) {
        return runRequest(reply -> objects.put(name, content, reply));
      }

      @Override
      public Optional<String> compareAndSwap(String name, String expectedTag, byte[] content) {
        return runRequest(reply -> objects.compareAndSwap(name, expectedTag, content, reply));
      }

      @Override
      public List<ObjectSummary> list(String prefix) {
        return runRequest(reply -> objects.list(prefix, reply));
      }

      @Override
      public void delete(String name) {
        String deletedName = runRequest(reply -> objects.delete(name, reply));
        assertThat(deletedName).isEqualTo(name);
      }
    };
  }

  /** Advances the simulation, which one thread may do at a time, until the request completes. */
  private synchronized <T> T runRequest(Consumer<Callback<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    request.accept(Callback.of(result::complete, result::completeExceptionally));
    assertThat(context.scheduler().runUntil(result::isDone, 10 * Scheduler.SECOND)).isTrue();
    return result.join();
  }
}

package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.store.StoredState;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** An object store with 30 ms of latency, whose failed writes can take effect later. */
final class TestStore {
  static final long LATENCY_MILLIS = 30;

  final TreeMap<String, StoredObject> objects = new TreeMap<>();
  Predicate<TestProcess> isUnreachable = process -> false;
  ToLongFunction<TestProcess> getLatencyMillis = process -> LATENCY_MILLIS;

  /** The probability with which a request reports a failure and takes effect up to 5 s later. */
  double faultProbability;

  /** A longer listing times out after 30 s. */
  int maxListingSize = Integer.MAX_VALUE;

  /** If positive, each write of the state holds the object's lock for this long. */
  long serialWriteMillis;

  private long lockEndNanos;
  boolean ignoresConditions;
  int stateWriteCount;

  private final TestCluster cluster;
  private int tagCount;

  TestStore(TestCluster cluster) {
    this.cluster = cluster;
  }

  String putObject(String name, byte[] content) {
    String tag = "tag-" + ++tagCount;
    objects.put(name, new StoredObject(content, tag));
    return tag;
  }

  boolean hasQueuedWrites() {
    return cluster.scheduler.getNanos() < lockEndNanos;
  }

  ObjectStore createClient(TestProcess process) {
    return new Client(process);
  }

  private final class Client implements ObjectStore {
    private final TestProcess process;

    Client(TestProcess process) {
      this.process = process;
    }

    @Override
    public void get(String name, Callback<Optional<StoredObject>> callback) {
      runRequest(() -> Optional.ofNullable(objects.get(name)), callback);
    }

    @Override
    public void getRange(
        String name, long offset, int length, Callback<Optional<byte[]>> callback) {
      runRequest(
          () ->
              Optional.ofNullable(objects.get(name))
                  .map(
                      each ->
                          Arrays.copyOfRange(each.content(), (int) offset, (int) offset + length)),
          callback);
    }

    @Override
    public void put(String name, byte[] content, Callback<String> callback) {
      runRequest(() -> putObject(name, content), callback);
    }

    @Override
    public void compareAndSwap(
        String name, String expectedTag, byte[] content, Callback<Optional<String>> callback) {
      stateWriteCount += name.equals(StoredState.OBJECT_NAME) ? 1 : 0;
      if (serialWriteMillis > 0 && name.equals(StoredState.OBJECT_NAME)) {
        long nowNanos = cluster.scheduler.getNanos();
        lockEndNanos = Math.max(lockEndNanos, nowNanos) + TestScheduler.toNanos(serialWriteMillis);
        cluster.scheduler.scheduleEvent(
            lockEndNanos - nowNanos, () -> swapObject(name, expectedTag, content, callback));
      } else {
        swapObject(name, expectedTag, content, callback);
      }
    }

    private void swapObject(
        String name, String expectedTag, byte[] content, Callback<Optional<String>> callback) {
      runRequest(
          () -> {
            String tag = objects.containsKey(name) ? objects.get(name).tag() : null;
            return ignoresConditions || Objects.equals(tag, expectedTag)
                ? Optional.of(putObject(name, content))
                : Optional.empty();
          },
          callback);
    }

    @Override
    public void list(String prefix, Callback<List<ObjectSummary>> callback) {
      if (objects.keySet().stream().filter(name -> name.startsWith(prefix)).count()
          > maxListingSize) {
        process.submitAction(
            TestScheduler.toNanos(30_000),
            () -> callback.handleFailure(new IOException("timeout")));
        return;
      }

      runRequest(
          () ->
              objects.keySet().stream()
                  .filter(name -> name.startsWith(prefix))
                  .map(name -> new ObjectSummary(name, objects.get(name).content().length))
                  .toList(),
          callback);
    }

    @Override
    public void delete(String name, Callback<String> callback) {
      runRequest(
          () -> {
            objects.remove(name);
            return name;
          },
          callback);
    }

    private <T> void runRequest(Supplier<T> request, Callback<T> callback) {
      long halfNanos = TestScheduler.toNanos(getLatencyMillis.applyAsLong(process)) / 2;
      boolean isLate = cluster.random.nextDouble() < faultProbability;
      if (isLate) {
        cluster.scheduler.scheduleEvent(
            cluster.random.nextLong(TestScheduler.toNanos(5000)),
            () -> {
              T unused = request.get();
            });
      }
      if (isLate || isUnreachable.test(process)) {
        process.submitAction(
            2 * halfNanos, () -> callback.handleFailure(new IOException("timeout")));
        return;
      }
      cluster.scheduler.scheduleEvent(
          halfNanos,
          () -> {
            T result = request.get();
            process.submitAction(halfNanos, () -> callback.handleSuccess(result));
          });
    }
  }
}

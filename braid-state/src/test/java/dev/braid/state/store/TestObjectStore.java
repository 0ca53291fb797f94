package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** An object store with latency, failures and late writes, which logs every request. */
final class TestObjectStore implements ObjectStore {
  final NavigableMap<String, byte[]> objects = new TreeMap<>();
  final List<Request> requests = new ArrayList<>();
  long latencyNanos = 2 * TestLoop.MILLISECOND;
  double failureProbability;
  long maxLateWriteNanos = 2 * TestLoop.SECOND;

  /** Matching requests are held until {@link #releaseRequests}. */
  Predicate<Request> holdCondition = request -> false;

  Predicate<Request> failureCondition = request -> false;
  UnaryOperator<byte[]> readFilter = UnaryOperator.identity();
  private final TestLoop loop;
  private final Map<String, Integer> contentHashes = new HashMap<>();
  private final List<Runnable> heldRequests = new ArrayList<>();

  private interface Effect<T> {
    T apply();
  }

  record Request(String method, String name, int byteCount, long nanos) {
    boolean isWrite() {
      return method.equals("PUT") || method.equals("DELETE");
    }
  }

  TestObjectStore(TestLoop loop) {
    this.loop = loop;
  }

  @Override
  public void get(String name, Callback<Optional<StoredObject>> callback) {
    sendRequest(
        "GET",
        name,
        objects.getOrDefault(name, new byte[0]).length,
        () ->
            readObject(name, 0, Integer.MAX_VALUE)
                .map(bytes -> new StoredObject(bytes, findTag(name))),
        callback);
  }

  @Override
  public void getRange(String name, long offset, int length, Callback<Optional<byte[]>> callback) {
    sendRequest("GET", name, length, () -> readObject(name, (int) offset, length), callback);
  }

  @Override
  public void put(String name, byte[] content, Callback<String> callback) {
    int hash = Arrays.hashCode(content);
    assertThat(contentHashes.computeIfAbsent(name, absent -> hash))
        .as("content of %s", name)
        .isEqualTo(hash);
    sendRequest(
        "PUT",
        name,
        content.length,
        () -> {
          objects.put(name, content);
          return "";
        },
        callback);
  }

  @Override
  public void compareAndSwap(
      String name, String expectedTag, byte[] content, Callback<Optional<String>> callback) {
    sendRequest(
        "PUT",
        name,
        content.length,
        () -> {
          if (!Objects.equals(findTag(name), expectedTag)) {
            return Optional.empty();
          }
          objects.put(name, content);
          return Optional.of(findTag(name));
        },
        callback);
  }

  @Override
  public void copy(String source, String target, Callback<Boolean> callback) {
    sendRequest(
        "PUT",
        target,
        0,
        () -> {
          if (objects.containsKey(source)) {
            objects.put(target, objects.get(source));
          }
          return objects.containsKey(source);
        },
        callback);
  }

  @Override
  public void list(String prefix, Callback<List<ObjectSummary>> callback) {
    sendRequest(
        "LIST",
        prefix,
        0,
        () ->
            objects.entrySet().stream()
                .filter(object -> object.getKey().startsWith(prefix))
                .map(object -> new ObjectSummary(object.getKey(), object.getValue().length))
                .toList(),
        callback);
  }

  @Override
  public void delete(String name, Callback<String> callback) {
    sendRequest(
        "DELETE",
        name,
        0,
        () -> {
          objects.remove(name);
          return name;
        },
        callback);
  }

  int getHeldCount() {
    return heldRequests.size();
  }

  void releaseRequests() {
    holdCondition = request -> false;
    heldRequests.forEach(request -> loop.scheduleAction(0, request));
    heldRequests.clear();
  }

  /** Omits the objects of backups. */
  List<String> listNames(String suffix) {
    return objects.keySet().stream()
        .filter(name -> name.endsWith(suffix) && !name.startsWith("backups/"))
        .toList();
  }

  String findNewestCheckpoint() {
    List<String> names = listNames(".checkpoint");
    return names.get(names.size() - 1);
  }

  List<Request> listRequests(String method) {
    return requests.stream().filter(request -> request.method().equals(method)).toList();
  }

  long sumRequestBytes(String method) {
    return listRequests(method).stream().mapToLong(Request::byteCount).sum();
  }

  void corruptObject(String name, int offset) {
    byte[] content = objects.get(name).clone();
    content[offset] ^= 0x10;
    objects.put(name, content);
  }

  private String findTag(String name) {
    return objects.containsKey(name) ? Integer.toString(Arrays.hashCode(objects.get(name))) : null;
  }

  private Optional<byte[]> readObject(String name, int offset, int length) {
    return Optional.ofNullable(objects.get(name))
        .map(content -> readFilter.apply(TestDiskCache.copyRange(content, offset, length)));
  }

  private <T> void sendRequest(
      String method, String name, int byteCount, Effect<T> effect, Callback<T> callback) {
    Request request = new Request(method, name, byteCount, loop.getNanos());
    requests.add(request);
    Runnable execution =
        () -> {
          if (loop.drawChance(failureProbability) || failureCondition.test(request)) {
            if (request.isWrite() && loop.drawChance(0.5)) {
              loop.scheduleAction(loop.random.nextLong(maxLateWriteNanos), effect::apply);
            }
            loop.scheduleAction(
                loop.random.nextLong(10 * latencyNanos),
                () -> callback.handleFailure(new IOException("injected failure")));
          } else {
            T result = effect.apply();
            loop.scheduleAction(drawHalfLatency(), () -> callback.handleSuccess(result));
          }
        };
    if (holdCondition.test(request)) {
      heldRequests.add(execution);
    } else {
      loop.scheduleAction(drawHalfLatency(), execution);
    }
  }

  private long drawHalfLatency() {
    return loop.random.nextLong(latencyNanos / 4, latencyNanos / 2);
  }
}

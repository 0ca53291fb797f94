package dev.braid.core.warmup;

import dev.braid.base.runtime.Callback;
import dev.braid.state.object.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An object store on the heap of one event loop, with the operations that tasks use. */
final class MemoryObjectStore implements ObjectStore {
  private final Consumer<Runnable> loop;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private long writtenByteCount;

  MemoryObjectStore(Consumer<Runnable> loop) {
    this.loop = loop;
  }

  long getWrittenByteCount() {
    return writtenByteCount;
  }

  @Override
  public void get(String name, Callback<Optional<StoredObject>> callback) {
    complete(callback, findContent(name).map(content -> new StoredObject(content, "")));
  }

  @Override
  public void getRange(String name, long offset, int length, Callback<Optional<byte[]>> callback) {
    complete(
        callback,
        findContent(name)
            .map(
                content ->
                    Arrays.copyOfRange(
                        content,
                        (int) Math.min(offset, content.length),
                        (int) Math.min(offset + length, content.length))));
  }

  @Override
  public void put(String name, byte[] content, Callback<String> callback) {
    objects.put(name, content);
    writtenByteCount += content.length;
    complete(callback, "");
  }

  @Override
  public void compareAndSwap(
      String name,
      @Nullable String expectedTag,
      byte[] content,
      Callback<Optional<String>> callback) {
    throw new UnsupportedOperationException("only coordinators write conditionally");
  }

  @Override
  public void list(String prefix, Callback<List<ObjectSummary>> callback) {
    complete(
        callback,
        objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
            .map(object -> new ObjectSummary(object.getKey(), object.getValue().length))
            .toList());
  }

  @Override
  public void delete(String name, Callback<String> callback) {
    objects.remove(name);
    complete(callback, name);
  }

  private Optional<byte[]> findContent(String name) {
    return Optional.ofNullable(objects.get(name));
  }

  private <T> void complete(Callback<T> callback, T result) {
    loop.accept(() -> callback.handleSuccess(result));
  }
}

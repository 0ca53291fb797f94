package dev.braid.core.warmup;

import dev.braid.base.runtime.Callback;
import dev.braid.state.object.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An object store on the heap of one event loop, with the operations that tasks use. */
final class MemoryObjectStore implements ObjectStore {
  private final Consumer<Runnable> loop;
  private final NavigableMap<String, StoredObject> objects = new TreeMap<>();
  private long writtenByteCount;
  private long writeCount;

  MemoryObjectStore(Consumer<Runnable> loop) {
    this.loop = loop;
  }

  long getWrittenByteCount() {
    return writtenByteCount;
  }

  @Override
  public void get(String name, Callback<Optional<StoredObject>> callback) {
    complete(callback, Optional.ofNullable(objects.get(name)));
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
    complete(callback, writeObject(name, content));
  }

  @Override
  public void compareAndSwap(
      String name,
      @Nullable String expectedTag,
      byte[] content,
      Callback<Optional<String>> callback) {
    StoredObject current = objects.get(name);
    boolean hasExpectedTag = Objects.equals(expectedTag, current == null ? null : current.tag());
    complete(callback, hasExpectedTag ? Optional.of(writeObject(name, content)) : Optional.empty());
  }

  @Override
  public void list(String prefix, Callback<List<ObjectSummary>> callback) {
    complete(
        callback,
        objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
            .map(object -> new ObjectSummary(object.getKey(), object.getValue().content().length))
            .toList());
  }

  @Override
  public void delete(String name, Callback<String> callback) {
    objects.remove(name);
    complete(callback, name);
  }

  private Optional<byte[]> findContent(String name) {
    return Optional.ofNullable(objects.get(name)).map(StoredObject::content);
  }

  /** Returns the new tag. */
  private String writeObject(String name, byte[] content) {
    String tag = Long.toString(++writeCount);
    objects.put(name, new StoredObject(content, tag));
    writtenByteCount += content.length;
    return tag;
  }

  private <T> void complete(Callback<T> callback, T result) {
    loop.accept(() -> callback.handleSuccess(result));
  }
}

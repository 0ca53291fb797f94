package dev.braid.simulation;

import dev.braid.core.transfer.CopyStore;
import dev.braid.state.object.ObjectStore;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** The second store of a simulation. */
final class MemoryCopyStore implements CopyStore {
  final NavigableMap<String, ObjectStore.StoredObject> objects = new TreeMap<>();

  /** Runs before each write and deletion, and may throw. */
  Runnable beforeWrite = () -> {};

  private int writeCount;

  @Override
  public Optional<ObjectStore.StoredObject> get(String name) {
    return Optional.ofNullable(objects.get(name));
  }

  @Override
  public void put(String name, byte[] content) {
    beforeWrite.run();
    objects.put(name, new ObjectStore.StoredObject(content, Integer.toString(writeCount++)));
  }

  @Override
  public boolean compareAndSwap(String name, String expectedTag, byte[] content) {
    boolean matches =
        Objects.equals(expectedTag, get(name).map(ObjectStore.StoredObject::tag).orElse(null));
    if (matches) {
      put(name, content);
    }
    return matches;
  }

  @Override
  public List<ObjectStore.ObjectSummary> list(String prefix) {
    return objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
        .map(
            entry ->
                new ObjectStore.ObjectSummary(entry.getKey(), entry.getValue().content().length))
        .toList();
  }

  @Override
  public void delete(String name) {
    beforeWrite.run();
    objects.remove(name);
  }
}

package dev.braid.core.transfer;

import dev.braid.state.object.ObjectStore;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The store that holds a job's copy. The calls block, may come from several threads, and throw an
 * unchecked exception if the store fails. {@link ObjectStore} has their contracts.
 */
public interface CopyStore {
  Optional<ObjectStore.StoredObject> get(String name);

  void put(String name, byte[] content);

  boolean compareAndSwap(String name, @Nullable String expectedTag, byte[] content);

  List<ObjectStore.ObjectSummary> list(String prefix);

  void delete(String name);
}

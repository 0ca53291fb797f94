package dev.braid.connectors.storage;

import dev.braid.core.warmup.WarmUp;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The operations of {@link ObjectStore}, with the same contract, as blocking and thread-safe calls.
 * A store that cannot be reached throws {@link IOException}, and never reports an object as absent.
 */
public interface BlockingObjectStore extends AutoCloseable {
  Optional<StoredObject> get(String name) throws IOException;

  Optional<byte[]> getRange(String name, long offset, int length) throws IOException;

  String put(String name, byte[] content) throws IOException;

  Optional<String> compareAndSwap(String name, @Nullable String expectedTag, byte[] content)
      throws IOException;

  List<ObjectSummary> list(String prefix) throws IOException;

  default List<ObjectSummary> listAfter(String prefix, String startAfter) throws IOException {
    return ObjectSummary.selectAfter(list(prefix), startAfter);
  }

  default boolean copy(String source, String target) throws IOException {
    Optional<StoredObject> stored = get(source);
    if (stored.isPresent()) {
      put(target, stored.get().content());
    }
    return stored.isPresent();
  }

  void delete(String name) throws IOException;

  /** Does the work that would otherwise delay the first request. */
  default void warmUp() {}

  /** Returns the warm-up of the code that reads, if that is slow at first. It sends no request. */
  default Optional<WarmUp> createReadWarmUp() {
    return Optional.empty();
  }

  /** Releases the client's connections and threads. */
  @Override
  default void close() {}
}

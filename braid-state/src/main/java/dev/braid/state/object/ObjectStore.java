package dev.braid.state.object;

import dev.braid.base.runtime.Callback;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous object store with read-after-write consistency for reads and listings.
 *
 * <p>Every request completes, at the latest with a timeout. A write that failed may still take
 * effect, at any later time. Names are paths of segments from {@code [A-Za-z0-9._-]} joined by
 * slashes. Neither side modifies an array after passing it.
 */
public interface ObjectStore {
  /** An object's content, and the tag that {@link #compareAndSwap} compares. */
  record StoredObject(byte[] content, String tag) {}

  /** An entry of a listing. */
  record ObjectSummary(String name, long sizeBytes) {
    public static List<ObjectSummary> selectAfter(List<ObjectSummary> objects, String startAfter) {
      return objects.stream().filter(object -> object.name().compareTo(startAfter) > 0).toList();
    }
  }

  /** Reads a whole object. The result is empty if it does not exist. */
  void get(String name, Callback<Optional<StoredObject>> callback);

  /**
   * Reads up to {@code length} bytes from {@code offset}. The result is empty if the object does
   * not exist.
   */
  void getRange(String name, long offset, int length, Callback<Optional<byte[]>> callback);

  /** Writes an object atomically and durably. The result is its tag. */
  void put(String name, byte[] content, Callback<String> callback);

  /**
   * Writes an object only if its current tag is {@code expectedTag}, or, for null, only if it does
   * not exist. The result is the new tag, or empty if the condition did not hold.
   */
  void compareAndSwap(
      String name,
      @Nullable String expectedTag,
      byte[] content,
      Callback<Optional<String>> callback);

  /**
   * Lists all objects whose name starts with {@code prefix}, which ends with a slash, sorted by
   * name.
   */
  void list(String prefix, Callback<List<ObjectSummary>> callback);

  /** Like {@link #list}, but leaves out the names up to and including {@code startAfter}. */
  default void listAfter(String prefix, String startAfter, Callback<List<ObjectSummary>> callback) {
    list(
        prefix,
        Callback.of(
            objects -> callback.handleSuccess(ObjectSummary.selectAfter(objects, startAfter)),
            callback::handleFailure));
  }

  /**
   * Writes the content of {@code source} to {@code target}, which shares no storage with it. The
   * result is false if {@code source} does not exist.
   */
  default void copy(String source, String target, Callback<Boolean> callback) {
    Callback<String> onWritten =
        Callback.of(tag -> callback.handleSuccess(true), callback::handleFailure);
    get(
        source,
        Callback.of(
            stored ->
                stored.ifPresentOrElse(
                    object -> put(target, object.content(), onWritten),
                    () -> callback.handleSuccess(false)),
            callback::handleFailure));
  }

  /** Deletes an object if it exists. The result is {@code name}. */
  void delete(String name, Callback<String> callback);
}

package dev.braid.simulation.storage;

import dev.braid.base.runtime.Callback;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ObjectStore.ObjectSummary;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread's connection to the {@link SimulatedBucket}. */
final class BucketClient implements ObjectStore {
  private final SimulatedBucket bucket;
  private final SimulatedThread thread;
  private final Consumer<RemoteService.Request> observer;

  BucketClient(
      SimulatedBucket bucket, SimulatedThread thread, Consumer<RemoteService.Request> observer) {
    this.bucket = bucket;
    this.thread = thread;
    this.observer = observer;
  }

  @Override
  public void get(String name, Callback<Optional<StoredObject>> callback) {
    sendRequest("get", name, () -> bucket.findObject(name), callback);
  }

  @Override
  public void getRange(String name, long offset, int length, Callback<Optional<byte[]>> callback) {
    sendRequest(
        "getRange",
        name,
        () -> bucket.findObject(name).map(object -> copyRange(object.content(), offset, length)),
        callback);
  }

  @Override
  public void put(String name, byte[] content, Callback<String> callback) {
    sendRequest("put", name, () -> bucket.putObject(name, content), callback);
  }

  @Override
  public void compareAndSwap(
      String name,
      @Nullable String expectedTag,
      byte[] content,
      Callback<Optional<String>> callback) {
    sendRequest(
        "compareAndSwap",
        name,
        () ->
            bucket.findObject(name).map(StoredObject::tag).equals(Optional.ofNullable(expectedTag))
                ? Optional.of(bucket.putObject(name, content))
                : Optional.empty(),
        callback);
  }

  @Override
  public void list(String prefix, Callback<List<ObjectSummary>> callback) {
    listPages(prefix, new ArrayList<>(), callback);
  }

  @Override
  public void copy(String source, String target, Callback<Boolean> callback) {
    sendRequest(
        "copy",
        target,
        () -> {
          Optional<StoredObject> stored = bucket.findObject(source);
          stored.ifPresent(object -> bucket.putObject(target, object.content()));
          return stored.isPresent();
        },
        callback);
  }

  @Override
  public void delete(String name, Callback<String> callback) {
    sendRequest(
        "delete",
        name,
        () -> {
          bucket.deleteObject(name);
          return name;
        },
        callback);
  }

  /** A listing may take several requests, so it is not a snapshot. */
  private void listPages(
      String prefix, List<ObjectSummary> listed, Callback<List<ObjectSummary>> callback) {
    String lastName = listed.isEmpty() ? "" : listed.get(listed.size() - 1).name();
    int pageSize = bucket.drawPageSize();
    Callable<List<ObjectSummary>> listPage =
        () ->
            bucket.listObjects(prefix).stream()
                .filter(object -> object.name().compareTo(lastName) > 0)
                .limit(pageSize)
                .toList();
    Consumer<List<ObjectSummary>> onPage =
        page -> {
          listed.addAll(page);
          if (page.size() < pageSize) {
            callback.handleSuccess(listed);
          } else {
            listPages(prefix, listed, callback);
          }
        };
    sendRequest("list", prefix, listPage, Callback.of(onPage, callback::handleFailure));
  }

  private <T> void sendRequest(
      String operation, String name, Callable<T> action, Callback<T> callback) {
    if (thread.getProcess().isAlive()) {
      observer.accept(new RemoteService.Request(thread, operation, name));
      bucket.getService().sendRequest(thread, operation, name, action, callback);
    }
  }

  static byte[] copyRange(byte[] content, long offset, int length) {
    return Arrays.copyOfRange(
        content,
        (int) Math.min(offset, content.length),
        (int) Math.min(offset + length, content.length));
  }
}

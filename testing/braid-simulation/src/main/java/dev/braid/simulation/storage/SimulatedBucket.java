package dev.braid.simulation.storage;

import static java.util.Objects.requireNonNull;

import dev.braid.simulation.runtime.InterruptionPoint;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.table.KeyHash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The content of the object store, and the log of the requests that it was sent. */
public final class SimulatedBucket {
  private final SimulationContext context;
  private final RemoteService service;
  private final NavigableMap<String, ObjectStore.StoredObject> objects = new TreeMap<>();
  private final List<RemoteService.Request> requestLog = new ArrayList<>();

  private Consumer<String> putListener = name -> {};

  public SimulatedBucket(SimulationContext context, long maxLatencyNanos) {
    this.context = context;
    this.service =
        new RemoteService(
            context, "store", InterruptionPoint.BEFORE_STORE_REQUEST, maxLatencyNanos);
  }

  public RemoteService getService() {
    return service;
  }

  /** Passes the name of every object that is written from now on to {@code listener}. */
  public void addPutListener(Consumer<String> listener) {
    putListener = putListener.andThen(listener);
  }

  public List<RemoteService.Request> getRequestLog() {
    return Collections.unmodifiableList(requestLog);
  }

  /** Returns a client for {@code thread}, which shows each request to {@code observer} first. */
  public ObjectStore openClient(SimulatedThread thread, Consumer<RemoteService.Request> observer) {
    return new BucketClient(this, thread, observer.andThen(requestLog::add));
  }

  public List<ObjectStore.ObjectSummary> listObjects(String prefix) {
    List<ObjectStore.ObjectSummary> summaries = new ArrayList<>();
    objects
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .forEach(
            (name, object) ->
                summaries.add(new ObjectStore.ObjectSummary(name, object.content().length)));
    return summaries;
  }

  /** Flips a random bit of an existing object. */
  public void corruptObject(String name) {
    putObject(name, flipBit(requireNonNull(objects.get(name), name).content(), context.random()));
    context.trace().recordEvent("store", "corrupted " + name);
  }

  public Optional<ObjectStore.StoredObject> findObject(String name) {
    return Optional.ofNullable(objects.get(name));
  }

  /** As in S3, the tag depends on the content alone, so writing old content restores its tag. */
  public String putObject(String name, byte[] content) {
    String tag = Long.toHexString(KeyHash.hashKey(content, 0, content.length));
    objects.put(name, new ObjectStore.StoredObject(content, tag));
    putListener.accept(name);
    return tag;
  }

  int drawPageSize() {
    return context.random().chooseInt(2, 5, 1000, 1000);
  }

  static byte[] flipBit(byte[] content, SeededRandom random) {
    byte[] corrupt = content.clone();
    corrupt[random.nextInt(corrupt.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return corrupt;
  }

  public void deleteObject(String name) {
    if (objects.remove(name) != null) {
      context.coverage().countPath("object deleted");
    }
  }
}

package dev.braid.core.coordinator.store;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.state.object.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks at start-up that the object store honors the conditions of conditional writes. */
public final class StoreProbe {
  private static final Logger LOG = LoggerFactory.getLogger(StoreProbe.class);

  private final ObjectStore store;
  private final ControlEnvironment environment;
  private final Runnable onSuccess;
  private final Consumer<String> onFatalError;
  private String objectName = "";
  private long nextAttemptNanos;
  private int writeCount;
  private boolean hasSucceeded;

  public StoreProbe(
      ObjectStore store,
      ControlEnvironment environment,
      Runnable onSuccess,
      Consumer<String> onFatalError) {
    this.store = store;
    this.environment = environment;
    this.onSuccess = onSuccess;
    this.onFatalError = onFatalError;
  }

  public boolean hasSucceeded() {
    return hasSucceeded;
  }

  /** Starts an attempt if none is running. Each uses a new object, as old writes may land late. */
  public void maybeStartAttempt() {
    if (environment.clock().getNanos() < nextAttemptNanos) {
      return;
    }
    nextAttemptNanos = Clock.NEVER;
    objectName = "cluster/probe-" + Long.toHexString(environment.random().nextLong());
    checkCondition(
        null,
        "created an object that already existed",
        tag -> checkCondition(tag, "accepted an outdated tag", newTag -> completeProbe()));
  }

  /** Writes twice with the same condition. The first must succeed and the second must not. */
  private void checkCondition(
      @Nullable String expectedTag, String violation, Consumer<String> onPassed) {
    writeObject(
        expectedTag,
        firstTag -> {
          if (firstTag.isEmpty()) {
            refuseStore("it refused a write whose condition held");
            return;
          }
          writeObject(
              expectedTag,
              secondTag -> {
                if (secondTag.isPresent()) {
                  refuseStore("a conditional write " + violation);
                } else {
                  onPassed.accept(firstTag.get());
                }
              });
        });
  }

  /**
   * Passes on the new tag, or nothing if the write had no effect. A client library that repeats a
   * write that had succeeded gets a refusal, so the object's content decides.
   */
  private void writeObject(@Nullable String expectedTag, Consumer<Optional<String>> onResult) {
    byte[] content = Integer.toString(++writeCount).getBytes(StandardCharsets.UTF_8);
    Consumer<Optional<ObjectStore.StoredObject>> onRead =
        object ->
            onResult.accept(
                object
                    .filter(stored -> Arrays.equals(stored.content(), content))
                    .map(ObjectStore.StoredObject::tag));
    Consumer<Optional<String>> onWritten =
        tag -> {
          if (tag.isPresent()) {
            onResult.accept(tag);
          } else {
            store.get(objectName, Callback.of(onRead, this::handleFailure));
          }
        };
    store.compareAndSwap(
        objectName, expectedTag, content, Callback.of(onWritten, this::handleFailure));
  }

  private void handleFailure(Exception failure) {
    if (failure instanceof PermanentFailureException) {
      refuseStore(failure.toString());
    } else {
      LOG.warn("Cannot write {}, retrying: {}", objectName, failure.toString());
      scheduleRetry();
    }
  }

  private void scheduleRetry() {
    deleteObject();
    nextAttemptNanos =
        environment.clock().getNanos() + environment.settings().getStorePollIntervalNanos();
  }

  private void completeProbe() {
    deleteObject();
    hasSucceeded = true;
    onSuccess.run();
  }

  private void refuseStore(String cause) {
    deleteObject();
    onFatalError.accept("the object store does not support conditional writes: " + cause);
  }

  private void deleteObject() {
    store.delete(
        objectName,
        Callback.of(name -> {}, failure -> LOG.debug("Cannot delete a probe object", failure)));
  }
}

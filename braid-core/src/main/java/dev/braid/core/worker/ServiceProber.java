package dev.braid.core.worker;

import dev.braid.base.runtime.Callback;
import dev.braid.core.control.ExternalService;
import dev.braid.state.object.ObjectStore;

/**
 * Sends a cheap request to an external service. It is called on the heartbeat thread, and never
 * blocks.
 */
public interface ServiceProber {
  /**
   * Runs {@code onAnswer} on the heartbeat thread if the request succeeds. Every request has a
   * timeout.
   */
  void probeService(ExternalService service, Runnable onAnswer);

  /** Reads an object that does not exist, which a store that is away cannot confirm. */
  static void probeStore(ObjectStore store, Runnable onAnswer) {
    store.get("cluster/reachability", Callback.of(absent -> onAnswer.run(), failure -> {}));
  }
}

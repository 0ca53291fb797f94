package dev.braid.core.health;

import dev.braid.base.runtime.Callback;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.object.ThrottledException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends a worker's probes. Every method is called on the heartbeat thread, and none blocks. A probe
 * that fails never runs its callback.
 */
public interface HealthProber {
  /** Takes the result of {@link #collectTraffic} for one peer. */
  interface TrafficListener {
    /**
     * Records one peer's traffic.
     *
     * @param hasPackets whether tasks or reads have sent a packet to the peer, or received one
     * @param hasReceipt whether any byte has arrived from the peer
     */
    void recordTraffic(String address, boolean hasPackets, boolean hasReceipt);
  }

  /** Sends a cheap request, and runs {@code onAnswer} on the heartbeat thread if it succeeds. */
  void probeService(ExternalService service, Runnable onAnswer);

  /**
   * Sends an echo request behind the packets that are queued for the worker at {@code address}, and
   * runs {@code onAnswer} on the heartbeat thread.
   */
  void probePeer(String address, Runnable onAnswer);

  /** Returns, for each thread of this kind, a function that queues an action on it. */
  List<Consumer<Runnable>> listExecutors(WorkerThread thread);

  /** Calls {@code listener} for each peer that has had traffic since the previous call. */
  void collectTraffic(TrafficListener listener);

  /**
   * Returns the share of the machine's recent CPU time that its hypervisor gave to other guests.
   */
  default int measureStolenPercent() {
    return 0;
  }

  /**
   * Returns, by address, for how long each broker that this worker's tasks need has been silent. It
   * is 0 for one that has just answered.
   */
  default Map<String, Long> collectBrokerSilenceMillis() {
    return Map.of();
  }

  /** Returns whether the cores that this process may use have lately had almost no idle time. */
  default boolean isSaturated() {
    return false;
  }

  /**
   * Reads an object that does not exist, which a store that is away cannot confirm. A throttled
   * request is an answer too: the store would throttle the tasks on any other worker.
   */
  static void probeStore(ObjectStore store, Runnable onAnswer) {
    store.get(
        "cluster/reachability",
        Callback.of(
            absent -> onAnswer.run(),
            failure -> {
              if (failure instanceof ThrottledException) {
                onAnswer.run();
              }
            }));
  }
}

package dev.braid.server.node;

import dev.braid.core.control.StopOutcome;
import java.time.Duration;
import java.util.Optional;

/** A running worker or coordinator. */
public interface Node extends AutoCloseable {
  /** Returns the advertised base URL of its HTTP routes. */
  String getUrl();

  /** Returns the advertised {@code host:port} for traffic between nodes. */
  String getNodeAddress();

  /**
   * Returns whether a worker holds a lease and knows the placement, or a coordinator has read the
   * object store.
   */
  boolean isReady();

  /**
   * Moves a worker's tasks to other workers. If the cluster cannot continue without this node, it
   * makes all jobs save and deliver their rows instead. Returns at the latest after {@code
   * timeout}.
   *
   * @return the outcome of the cluster's shutdown, or nothing if this exit does not end the cluster
   */
  Optional<StopOutcome> prepareExit(Duration timeout);

  /** Blocks until {@link #close} has finished. */
  void awaitClose() throws InterruptedException;

  /** Stops the node. The cluster recovers its tasks as after a crash. */
  @Override
  void close();
}

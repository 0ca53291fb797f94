package dev.braid.server.node;

import java.time.Duration;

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
   * Moves a worker's tasks to other workers. Returns when that is done, when the cluster cannot do
   * it, or after {@code timeout}. A coordinator has nothing to move.
   */
  void drainTasks(Duration timeout);

  /** Blocks until {@link #close} has finished. */
  void awaitClose() throws InterruptedException;

  /** Stops the node. The cluster recovers its tasks as after a crash. */
  @Override
  void close();
}

package dev.braid.server.node;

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

  /** Blocks until {@link #close} has finished. */
  void awaitClose() throws InterruptedException;

  /** Stops the node. The cluster recovers its tasks as after a crash. */
  @Override
  void close();
}

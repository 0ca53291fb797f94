package dev.braid.server.node;

import dev.braid.server.runtime.FatalErrors;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a node has opened. It is closed in reverse order. */
final class NodeResources {
  private static final Logger LOG = LoggerFactory.getLogger(NodeResources.class);

  interface Assembly {
    Node assembleNode(NodeResources resources) throws IOException;
  }

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final CountDownLatch closed = new CountDownLatch(1);

  /** Runs {@code assembly}, and closes what it has opened if it fails. */
  static Node startNode(Assembly assembly) throws IOException {
    FatalErrors.installDefaultHandler();
    NodeResources resources = new NodeResources();
    try {
      return assembly.assembleNode(resources);
    } catch (IOException | RuntimeException failure) {
      resources.closeAll();
      throw failure;
    }
  }

  synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  synchronized void closeAll() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception failure) {
        LOG.warn("A part of the node failed to close", failure);
      }
    }
    closed.countDown();
  }

  void awaitClose() throws InterruptedException {
    closed.await();
  }
}

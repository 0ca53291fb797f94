package dev.braid.server.node;

import dev.braid.core.placement.NodeInfo;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The handle of a node whose parts have started. */
record RunningNode(
    NodeInfo info, BooleanSupplier readiness, Consumer<Duration> drain, NodeResources resources)
    implements Node {
  @Override
  public String getUrl() {
    return info.url();
  }

  @Override
  public String getNodeAddress() {
    return info.address();
  }

  @Override
  public boolean isReady() {
    return readiness.getAsBoolean();
  }

  @Override
  public void drainTasks(Duration timeout) {
    drain.accept(timeout);
  }

  @Override
  public void awaitClose() throws InterruptedException {
    resources.awaitClose();
  }

  @Override
  public void close() {
    resources.closeAll();
  }
}

package dev.braid.server.node;

import dev.braid.core.placement.NodeInfo;
import java.util.function.BooleanSupplier;

/** The handle of a node whose parts have started. */
record RunningNode(NodeInfo info, BooleanSupplier readiness, NodeResources resources)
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
  public void awaitClose() throws InterruptedException {
    resources.awaitClose();
  }

  @Override
  public void close() {
    resources.closeAll();
  }
}

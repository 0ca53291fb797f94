package dev.braid.server.node;

import dev.braid.core.control.StopOutcome;
import dev.braid.core.placement.NodeInfo;
import dev.braid.server.runtime.FatalErrors;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The handle of a node whose parts have started. */
record RunningNode(
    NodeInfo info,
    BooleanSupplier readiness,
    Function<Duration, Optional<StopOutcome>> exit,
    NodeResources resources)
    implements Node {
  private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);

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
  public Optional<StopOutcome> prepareExit(Duration timeout) {
    FatalErrors.waitForPendingHalt();
    Optional<StopOutcome> result = exit.apply(timeout);
    result.ifPresent(
        outcome ->
            LOG.atLevel(outcome == StopOutcome.COMPLETE ? Level.INFO : Level.ERROR)
                .log("The cluster stops with {}. {}", info.id(), outcome.describeShutdown()));
    return result;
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

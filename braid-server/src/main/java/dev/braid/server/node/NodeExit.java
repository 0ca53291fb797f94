package dev.braid.server.node;

import dev.braid.core.control.StopOutcome;
import dev.braid.core.coordinator.peer.RemainingMajority;
import dev.braid.core.worker.ExitProgress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The waits of a node that was told to exit. See journal/final-checkpoints.md. */
final class NodeExit {
  private static final Logger LOG = LoggerFactory.getLogger(NodeExit.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Workers learn a shutdown's outcome with their next grants. */
  private static final Duration NOTICE_DELAY = Duration.ofMillis(600);

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  private NodeExit() {}

  /** Polls a worker's {@code prepareExit}, and returns the result of {@link Node#prepareExit}. */
  static Optional<StopOutcome> waitForWorker(
      String workerId, Supplier<ExitProgress> prepareExit, Duration timeout) {
    long startNanos = System.nanoTime();
    int lastTaskCount = -1;
    while (true) {
      ExitProgress progress = prepareExit.get();
      if (progress.taskCount() != lastTaskCount) {
        lastTaskCount = progress.taskCount();
        LOG.info("{} drains before it stops. Tasks left: {}", workerId, lastTaskCount);
      }
      if (progress.isFinished()) {
        return Optional.ofNullable(progress.outcome());
      }
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        LOG.warn(
            "{} stops at its drain timeout of {} s. Its tasks will be recovered.",
            workerId,
            timeout.toSeconds());
        return Optional.ofNullable(progress.outcome());
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Returns whether a majority remains, which may include peers that only workers reach. */
  static boolean waitForRemainingMajority(Supplier<RemainingMajority> announceExit) {
    long startNanos = System.nanoTime();
    while (true) {
      RemainingMajority majority = announceExit.get();
      if (majority != RemainingMajority.UNCONFIRMED
          || System.nanoTime() - startNanos >= PEER_TIMEOUT.toNanos()) {
        return majority == RemainingMajority.CONFIRMED;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Polls a coordinator's {@code prepareShutdown} until all jobs have stopped. */
  static StopOutcome waitForShutdown(Supplier<StopOutcome> prepareShutdown, Duration timeout) {
    LOG.info("No majority of the coordinators remains, so all jobs write final checkpoints");
    long startNanos = System.nanoTime();
    do {
      StopOutcome outcome = prepareShutdown.get();
      if (outcome != StopOutcome.PENDING) {
        return new CompletableFuture<StopOutcome>()
            .completeOnTimeout(outcome, NOTICE_DELAY.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    } while (System.nanoTime() - startNanos < timeout.toNanos());
    return StopOutcome.INCOMPLETE_CHECKPOINTS;
  }
}

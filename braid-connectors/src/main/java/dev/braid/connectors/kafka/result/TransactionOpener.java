package dev.braid.connectors.kafka.result;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.result.TransactionProtocol.Commit;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * Opens a busy writer's next transaction while its task waits for the commit interval. That takes
 * two replication rounds of the transaction log off the path of the next rows. See
 * journal/early-transactions.md.
 */
final class TransactionOpener {
  /** A transaction that gets no rows for this time is committed, long before Kafka's timeout. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * The state in which a write begins.
   *
   * @param endOffsets the offset after the last marker, of the partitions that the opener has used
   * @param isOpen whether the transaction of {@code producer} already includes those partitions
   */
  record Start(ProducerIdAndEpoch producer, Map<Integer, Long> endOffsets, boolean isOpen) {}

  /** A transaction that is open or being opened, and that no write has taken yet. */
  private record Pending(TransactionProtocol protocol, CompletableFuture<Start> start) {}

  private final ClientThread thread;
  private @Nullable Pending pending;
  private long commitNanos = System.nanoTime() - MAX_IDLE_NANOS;
  private volatile long expectedOpenNanos = System.nanoTime();
  private boolean isBusy;
  private boolean hasTimer;

  TransactionOpener(ClientThread thread) {
    this.thread = thread;
  }

  /** Yields where the next write begins. {@code producer} is the identity after the last one. */
  CompletableFuture<Start> takeStart(TransactionProtocol protocol, ProducerIdAndEpoch producer) {
    isBusy = System.nanoTime() - commitNanos < MAX_IDLE_NANOS;
    CompletableFuture<Start> start =
        pending == null
            ? completedFuture(new Start(producer, Map.of(), /* isOpen= */ false))
            : pending.start();
    pending = null;
    return start.thenCompose(
        state ->
            protocol
                .skipReservedEpochs(state.producer())
                .thenApply(current -> new Start(current, state.endOffsets(), state.isOpen())));
  }

  /** Opens a transaction in the partitions of {@code commit}, unless the writer was idle. */
  void maybeOpenTransaction(TransactionProtocol protocol, Commit commit) {
    commitNanos = System.nanoTime();
    if (!isBusy) {
      return;
    }
    // The coordinator writes the completion, and then the next transaction's partitions.
    expectedOpenNanos = commitNanos + 2 * commit.logWriteNanos();
    pending =
        new Pending(
            protocol,
            protocol
                .openNextTransaction(commit)
                .thenApply(producer -> new Start(producer, commit.endOffsets(), true))
                .whenComplete((start, failure) -> expectedOpenNanos = System.nanoTime()));
    if (!hasTimer) {
      scheduleIdleCheck();
    }
  }

  /** Returns how long the opening is expected to last from now on. Safe on any thread. */
  long estimateDelayNanos() {
    return Math.max(0, expectedOpenNanos - System.nanoTime());
  }

  /** Commits the transaction that no write has taken. The next write gets the outcome. */
  void endTransaction() {
    if (pending != null) {
      TransactionProtocol protocol = pending.protocol();
      pending =
          new Pending(
              protocol, pending.start().thenCompose(start -> commitIfOpen(protocol, start)));
    }
  }

  /** Leaves the transaction to the initialization that follows, which aborts it. */
  void discardTransaction() {
    pending = null;
  }

  private static CompletableFuture<Start> commitIfOpen(TransactionProtocol protocol, Start start) {
    return start.isOpen()
        ? protocol
            .commitTransaction(start.producer(), start.endOffsets(), Map.of())
            .thenApply(commit -> new Start(commit.nextProducer(), commit.endOffsets(), false))
        : completedFuture(start);
  }

  private void scheduleIdleCheck() {
    hasTimer = true;
    thread.scheduleAction(
        commitNanos + MAX_IDLE_NANOS - System.nanoTime(),
        () -> {
          hasTimer = false;
          if (System.nanoTime() - commitNanos < MAX_IDLE_NANOS) {
            scheduleIdleCheck();
          } else {
            endTransaction();
          }
        });
  }
}

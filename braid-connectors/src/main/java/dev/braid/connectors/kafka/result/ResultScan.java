package dev.braid.connectors.kafka.result;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.fetch.FetchedRecords;
import dev.braid.connectors.kafka.fetch.PartitionFetcher;
import dev.braid.connectors.kafka.fetch.PartitionFetcher.MissingOffsets;
import dev.braid.connectors.kafka.fetch.RecordCursor;
import dev.braid.connectors.kafka.fetch.ScanBudget;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.core.connector.ResultWriter.RecordVisitor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Visits the committed records of one partition below {@code toOffset}. Kafka withholds a
 * transaction's records until its marker is written, and the scan waits for that.
 */
final class ResultScan {
  private final TopicClient client;
  private final ScanBudget budget;
  private final int partition;
  private final long toOffset;
  private final RecordVisitor visitor;
  private final Executor visitorThread;
  private final Runnable checkOpen;
  private final PartitionFetcher fetcher;
  private final BufferSupplier decompressionBuffers = BufferSupplier.create();
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private long nextOffset;
  private long recordCount;

  /** {@code checkOpen} throws to cancel the scan. */
  ResultScan(
      TopicClient client,
      ScanBudget budget,
      int partition,
      long fromOffset,
      long toOffset,
      RecordVisitor visitor,
      Executor visitorThread,
      Runnable checkOpen) {
    this.client = client;
    this.budget = budget;
    this.partition = partition;
    this.nextOffset = fromOffset;
    this.toOffset = toOffset;
    this.visitor = visitor;
    this.visitorThread = visitorThread;
    this.checkOpen = checkOpen;
    this.fetcher =
        new PartitionFetcher(
            client,
            partition,
            fromOffset,
            visitor.needsAllRecords() ? MissingOffsets.FAIL : MissingOffsets.SKIP);
  }

  /** Returns the number of visited records. */
  CompletableFuture<Long> startScan() {
    scanNextRange(CompletableFuture.completedFuture(null));
    return result;
  }

  /** Fetches one range ahead of the visitor. */
  private void scanNextRange(CompletableFuture<?> previousVisit) {
    if (nextOffset >= toOffset) {
      Futures.handleOutcome(
          previousVisit, ignored -> result.complete(recordCount), result::completeExceptionally);
      return;
    }
    Futures.handleOutcome(
        budget.runWithReservation(
            setReservedBytes -> fetchAndVisitRange(previousVisit, setReservedBytes)),
        ignored -> {},
        result::completeExceptionally);
  }

  private CompletableFuture<Void> fetchAndVisitRange(
      CompletableFuture<?> previousVisit, IntConsumer setReservedBytes) {
    CompletableFuture<FetchedRecords> fetch =
        Retry.repeatAttempt(client.thread(), KafkaResultWriter.TIMEOUT, this::attemptFetch)
            .thenApply(
                records -> {
                  setReservedBytes.accept(records.sizeBytes());
                  return records;
                })
            .thenCombine(previousVisit, (records, ignored) -> records);
    CompletableFuture<Void> visit = fetch.thenAcceptAsync(this::visitRecords, visitorThread);
    Futures.ignoreOutcome(fetch.thenRunAsync(() -> scanNextRange(visit), client.thread()));
    return visit;
  }

  private CompletableFuture<FetchedRecords> attemptFetch() {
    checkOpen.run();
    return fetcher
        .fetchRecords()
        .thenApply(
            records -> {
              if (records.toOffset() == records.fromOffset()) {
                throw new TimeoutException(
                    "An open transaction blocks offset %d of %s"
                        .formatted(nextOffset, client.getTopic().describePartition(partition)));
              }
              nextOffset = records.toOffset();
              return records;
            });
  }

  private void visitRecords(FetchedRecords records) {
    try (RecordCursor cursor = new RecordCursor(records, decompressionBuffers)) {
      while (cursor.advanceRecord() && cursor.getOffset() < toOffset) {
        visitor.visitRecord(cursor.copyKey(), cursor.copyValue());
        byte[] inputPositions = cursor.copyHeaderValue(BatchEncoder.INPUT_POSITIONS_HEADER);
        if (inputPositions != null) {
          visitor.visitInputPositions(inputPositions);
        }
        recordCount++;
      }
    }
  }
}

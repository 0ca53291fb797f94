package dev.braid.connectors.kafka;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.fetch.FetchedRecords;
import dev.braid.connectors.kafka.fetch.PartitionFetcher;
import dev.braid.connectors.kafka.fetch.RecordCursor;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.core.connector.PartitionOffsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/** Finds single committed records of one topic. Its methods block, and fail after a deadline. */
final class RecordFinder implements AutoCloseable {
  private static final int MAX_BACKWARD_OFFSET_COUNT = 1000;
  private static final int MAX_FORWARD_OFFSET_COUNT = 100_000;
  private static final int MAX_RECORD_BYTES = 1 << 20;

  record Entry(long offset, long timestamp, byte[] value) {
    boolean isCopyOf(Entry other) {
      return timestamp == other.timestamp && Arrays.equals(value, other.value);
    }
  }

  private final AdminSession session;
  private final TopicDescription description;
  private final TopicClient client;
  private final Duration timeout;
  private final long deadlineNanos;

  /** Takes over {@code session}, which belongs to {@code topic}. */
  static RecordFinder openFinder(
      AdminSession session, KafkaSettings settings, TopicReference topic, Duration timeout)
      throws TopicException {
    try {
      TopicDescription description =
          session
              .findTopic(topic.id().toString())
              .orElseThrow(() -> TopicException.ofRefusal(topic + " was deleted"));
      return new RecordFinder(session, description, settings, topic, timeout);
    } catch (TopicException | RuntimeException failure) {
      session.close();
      throw failure;
    }
  }

  private RecordFinder(
      AdminSession session,
      TopicDescription description,
      KafkaSettings settings,
      TopicReference topic,
      Duration timeout) {
    this.session = session;
    this.description = description;
    this.client =
        TopicClient.createClient(ClientThread.startThread(settings.getProperties()), topic);
    this.timeout = timeout;
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Returns the last record before {@code offset}, or null if there is none nearby. */
  @Nullable Entry findRecordBefore(int partition, long offset) {
    return findLastRecord(partition, offset - MAX_BACKWARD_OFFSET_COUNT, offset, entry -> true);
  }

  /** Returns the offset of a record with the timestamp and the value of {@code record}. */
  OptionalLong findCopy(int partition, Entry record) throws TopicException {
    // Kafka reserves negative timestamps for other lookups.
    long offset =
        record.timestamp < 0
            ? -1
            : session
                .listOffsets(description, OffsetSpec.forTimestamp(record.timestamp))
                .get(partition);
    Entry copy =
        offset < 0
            ? null
            : findLastRecord(
                partition, offset, offset + MAX_FORWARD_OFFSET_COUNT, record::isCopyOf);
    return copy == null ? OptionalLong.empty() : OptionalLong.of(copy.offset);
  }

  @Override
  public void close() {
    client.thread().close();
    session.close();
  }

  /** A longer value is cut to {@link #MAX_RECORD_BYTES}. */
  private @Nullable Entry findLastRecord(
      int partition, long fromOffset, long toOffset, Predicate<Entry> isMatch) {
    PartitionOffsets bounds = waitForResult(() -> client.offsets().requestOffsets(partition));
    long offset = Math.max(bounds.startOffset(), fromOffset);
    long endOffset = Math.min(bounds.stableOffset(), toOffset);
    PartitionFetcher fetcher =
        new PartitionFetcher(client, partition, offset, PartitionFetcher.MissingOffsets.SKIP);
    Entry last = null;
    while (offset < endOffset) {
      FetchedRecords records =
          waitForResult(() -> Retry.repeatAttempt(client.thread(), timeout, fetcher::fetchRecords));
      try (RecordCursor cursor = new RecordCursor(records, BufferSupplier.create())) {
        cursor.limitValueBytes(MAX_RECORD_BYTES);
        while (cursor.advanceRecord() && cursor.getOffset() < endOffset) {
          Entry entry = new Entry(cursor.getOffset(), cursor.getTimestamp(), cursor.copyValue());
          last = isMatch.test(entry) ? entry : last;
        }
      }
      offset = records.toOffset();
    }
    return last;
  }

  private <T> T waitForResult(Supplier<CompletableFuture<T>> operation) {
    return client
        .thread()
        .submitOperation(operation)
        .orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
        .join();
  }
}

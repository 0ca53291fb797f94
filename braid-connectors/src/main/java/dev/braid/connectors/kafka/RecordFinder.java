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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Finds single committed records of one topic. Its methods block, and fail after a deadline. */
final class RecordFinder implements AutoCloseable {
  private static final int NEARBY_OFFSET_COUNT = 1000;
  private static final int SEARCH_OFFSET_COUNT = 100_000;
  private static final int MAX_RECORD_BYTES = 1 << 20;

  /** Two records with equal contents are taken for copies. */
  record Content(long timestamp, int valueLength, long valueCrc) {}

  record Entry(long offset, Content content) {}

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

  int countPartitions() {
    return description.partitions().size();
  }

  /** Returns the records just before {@code offset}, in their order. */
  List<Entry> listRecordsBefore(int partition, long offset) {
    return listRecords(partition, offset - NEARBY_OFFSET_COUNT, offset, content -> true);
  }

  /** Returns the first record from {@code offset} on, unless there is none nearby. */
  Optional<Entry> findRecordAt(int partition, long offset) {
    return listRecords(partition, offset, offset + NEARBY_OFFSET_COUNT, content -> true).stream()
        .findFirst();
  }

  /**
   * Returns the record with {@code content}, unless there are none or several. It looks from the
   * first offset with that timestamp on, and else around {@code hintOffset}.
   */
  Optional<Entry> findOnlyCopy(int partition, Content content, long hintOffset)
      throws TopicException {
    // Kafka reserves negative timestamps for other lookups.
    long offset =
        content.timestamp < 0
            ? -1
            : session
                .listOffsets(description, OffsetSpec.forTimestamp(content.timestamp))
                .get(partition);
    if (offset < 0) {
      return Optional.empty();
    }
    List<Entry> copies =
        listRecords(partition, offset, offset + SEARCH_OFFSET_COUNT, content::equals);
    if (copies.isEmpty()) {
      long fromOffset =
          Math.max(offset + SEARCH_OFFSET_COUNT, hintOffset - SEARCH_OFFSET_COUNT / 2);
      copies =
          listRecords(partition, fromOffset, hintOffset + SEARCH_OFFSET_COUNT / 2, content::equals);
    }
    return copies.size() == 1 ? Optional.of(copies.get(0)) : Optional.empty();
  }

  @Override
  public void close() {
    client.thread().close();
    session.close();
  }

  /** A longer value is cut to {@link #MAX_RECORD_BYTES}. */
  private List<Entry> listRecords(
      int partition, long fromOffset, long toOffset, Predicate<Content> isMatch) {
    PartitionOffsets bounds = waitForResult(() -> client.offsets().requestOffsets(partition));
    long offset = Math.max(bounds.startOffset(), fromOffset);
    long endOffset = Math.min(bounds.stableOffset(), toOffset);
    PartitionFetcher fetcher =
        new PartitionFetcher(client, partition, offset, PartitionFetcher.MissingOffsets.SKIP);
    List<Entry> entries = new ArrayList<>();
    while (offset < endOffset) {
      FetchedRecords records =
          waitForResult(() -> Retry.repeatAttempt(client.thread(), timeout, fetcher::fetchRecords));
      try (RecordCursor cursor = new RecordCursor(records, BufferSupplier.create())) {
        cursor.limitValueBytes(MAX_RECORD_BYTES);
        while (cursor.advanceRecord() && cursor.getOffset() < endOffset) {
          byte[] value = cursor.copyValue();
          CRC32C crc = new CRC32C();
          crc.update(value);
          Content content = new Content(cursor.getTimestamp(), value.length, crc.getValue());
          if (isMatch.test(content)) {
            entries.add(new Entry(cursor.getOffset(), content));
          }
        }
      }
      offset = records.toOffset();
    }
    return entries;
  }

  private <T> T waitForResult(Supplier<CompletableFuture<T>> operation) {
    return client
        .thread()
        .submitOperation(operation)
        .orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
        .join();
  }
}

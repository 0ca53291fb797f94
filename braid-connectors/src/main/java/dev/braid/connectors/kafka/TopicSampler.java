package dev.braid.connectors.kafka;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.fetch.FetchedRecords;
import dev.braid.connectors.kafka.fetch.PartitionFetcher;
import dev.braid.connectors.kafka.fetch.RecordCursor;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.core.job.InputTopic;
import dev.braid.core.plan.SourcePlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a bounded sample of the newest committed records of a job's input topics. */
final class TopicSampler {
  private static final Logger LOG = LoggerFactory.getLogger(TopicSampler.class);
  private static final int MAX_OFFSET_COUNT = 1000;
  private static final int MAX_PARTITION_COUNT = 16;

  /** A larger record is not decompressed, and ends the sample of its fetch response. */
  private static final int MAX_RECORD_BYTES = 1 << 20;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private record Range(int partition, long startOffset, long endOffset) {}

  private final TopicClient client;
  private final Consumer<byte[]> onValue;
  private final long deadlineNanos;

  private TopicSampler(TopicClient client, Consumer<byte[]> onValue, long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
    this.client = client;
    this.onValue = onValue;
  }

  /** Passes each value to {@code onValue}. After a failure or a timeout, the sample is smaller. */
  static void readSample(
      List<KafkaSettings> candidates,
      SourcePlan source,
      InputTopic input,
      Consumer<byte[]> onValue) {
    List<String> names = source.listTopics();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    KafkaSettings settings = KafkaSettings.select(candidates, source.bootstrapServers());
    try (ClientThread thread = ClientThread.startThread(settings.getProperties())) {
      for (int index = 0; index < names.size(); index++) {
        TopicReference topic =
            new TopicReference(
                source.bootstrapServers(),
                names.get(index),
                Uuid.fromString(input.listTopicIds().get(index)),
                input.clusterId());
        TopicSampler sampler =
            new TopicSampler(TopicClient.createClient(thread, topic), onValue, deadlineNanos);
        List<Range> ranges =
            sampler.listLargestPartitions(input.createLayout().countPartitions(index));
        for (Range range : ranges) {
          sampler.readLastRecords(range, MAX_OFFSET_COUNT / names.size() / ranges.size());
        }
      }
    } catch (KafkaException | CompletionException | PermanentFailureException failure) {
      LOG.warn("Cannot sample input topic {}: {}", source.topic(), failure.getMessage());
    }
  }

  private List<Range> listLargestPartitions(int partitionCount) {
    return waitForResult(
            () ->
                Futures.collectResults(
                    IntStream.range(0, partitionCount).mapToObj(this::requestRange).toList()))
        .stream()
        .filter(range -> range.endOffset > range.startOffset)
        .sorted(Comparator.comparingLong(range -> range.startOffset - range.endOffset))
        .limit(MAX_PARTITION_COUNT)
        .toList();
  }

  private CompletableFuture<Range> requestRange(int partition) {
    return client
        .offsets()
        .requestOffsets(partition)
        .thenApply(offsets -> new Range(partition, offsets.startOffset(), offsets.stableOffset()));
  }

  private void readLastRecords(Range range, int offsetCount) {
    long offset = Math.max(range.startOffset, range.endOffset - offsetCount);
    PartitionFetcher fetcher =
        new PartitionFetcher(client, range.partition, offset, PartitionFetcher.MissingOffsets.SKIP);
    while (offset < range.endOffset) {
      FetchedRecords records =
          waitForResult(() -> Retry.repeatAttempt(client.thread(), TIMEOUT, fetcher::fetchRecords));
      try (RecordCursor cursor = new RecordCursor(records, BufferSupplier.create())) {
        while (cursor.advanceRecord(MAX_RECORD_BYTES) && cursor.getOffset() < range.endOffset) {
          onValue.accept(cursor.copyValue());
        }
      }
      offset = records.toOffset();
    }
  }

  private <T> T waitForResult(Supplier<CompletableFuture<T>> operation) {
    return client
        .thread()
        .submitOperation(operation)
        .orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
        .join();
  }
}

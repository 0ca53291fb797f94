package dev.braid.connectors.kafka.result;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;
import static java.util.Objects.requireNonNull;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.RequestClass;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.LeaderRequests;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/**
 * Waits until {@code read_committed} consumers can read past one transaction's commit markers. The
 * transaction coordinator acknowledges a commit before it writes the markers, and Kafka 4.3 and 4.4
 * never write the marker of a partition that has no leader at that moment (KAFKA-20734).
 */
final class MarkerReader {
  /** From this version on, a fetch names the topic by id. */
  private static final short MIN_FETCH_VERSION = 13;

  private static final int MARKER_BYTES = 78;
  private static final int MAX_PARTITION_BYTES = 64 << 10;
  private static final int LONG_POLL_MILLIS = 100;

  /** After this time, a marker that a responsive leader does not have counts as lost. */
  private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(5);

  private final TopicClient client;
  private final ProducerIdAndEpoch producer;
  private final RecordClock clock;
  private final MarkerChecksums checksums;
  private final Map<Integer, Integer> unreplicatedEpochs;
  private final long startNanos = System.nanoTime();

  /** Where the search continues, for each partition whose marker is not stable yet. */
  private final Map<Integer, Long> nextOffsets;

  private final Map<Integer, Long> stableOffsets = new HashMap<>();
  private final Map<Integer, Long> endOffsets = new HashMap<>();

  /**
   * Creates a reader for the transaction that {@code producer} has just committed.
   *
   * @param fromOffsets for each partition of the transaction, an offset at or before its marker
   * @param unreplicatedEpochs the leader epochs in which only the leader has acknowledged records
   */
  MarkerReader(
      TopicClient client,
      ProducerIdAndEpoch producer,
      Map<Integer, Long> fromOffsets,
      Map<Integer, Integer> unreplicatedEpochs,
      RecordClock clock,
      MarkerChecksums checksums) {
    this.unreplicatedEpochs = unreplicatedEpochs;
    this.client = client;
    this.producer = producer;
    this.clock = clock;
    this.checksums = checksums;
    this.nextOffsets = new HashMap<>(fromOffsets);
  }

  /** Returns the offset after each partition's marker. */
  CompletableFuture<Map<Integer, Long>> waitForMarkers() {
    return Retry.repeatAttempt(client.thread(), KafkaResultWriter.TIMEOUT, this::fetchMarkers);
  }

  private CompletableFuture<Map<Integer, Long>> fetchMarkers() {
    stableOffsets.clear();
    return LeaderRequests.sendToLeaders(client, nextOffsets.keySet(), this::sendRequest)
        .thenApply(ignored -> checkComplete());
  }

  private Map<Integer, Long> checkComplete() {
    if (nextOffsets.isEmpty()) {
      return endOffsets;
    }
    int partition = nextOffsets.keySet().iterator().next();
    String description = client.getTopic().describePartition(partition);
    Long stableOffset = stableOffsets.get(partition);
    if (stableOffset != null && System.nanoTime() - startNanos > MARKER_TIMEOUT.toNanos()) {
      throw new BlockedPartitionException(description, stableOffset);
    }
    throw new TimeoutException("The leader of " + description + " has not sent the commit marker");
  }

  private CompletableFuture<Void> sendRequest(Node leader, List<Integer> partitions) {
    partitions.forEach(this::checkLeaderEpoch);
    Map<Integer, Long> offsets = new HashMap<>();
    partitions.forEach(
        partition -> offsets.put(partition, requireNonNull(nextOffsets.get(partition))));
    return fetchPartitions(client, leader, offsets, this::searchMarker);
  }

  /** A new leader gets the marker even if it lacks the records. The fetch names its epoch. */
  private void checkLeaderEpoch(int partition) {
    int leaderEpoch = client.metadata().getPartition(partition).leaderEpoch();
    if (unreplicatedEpochs.getOrDefault(partition, leaderEpoch) != leaderEpoch) {
      throw new KafkaException(
          "The leader of %s has changed to epoch %d, and may lack the transaction's records"
              .formatted(client.getTopic().describePartition(partition), leaderEpoch));
    }
  }

  /** A {@code read_committed} fetch above the stable offset would return at once, without data. */
  static CompletableFuture<Void> fetchPartitions(
      TopicClient client,
      Node leader,
      Map<Integer, Long> offsetsByPartition,
      Consumer<PartitionData> onPartition) {
    Map<TopicPartition, FetchRequest.PartitionData> ranges = new HashMap<>();
    for (int partition : offsetsByPartition.keySet()) {
      ranges.put(
          new TopicPartition(client.getTopic().name(), partition),
          new FetchRequest.PartitionData(
              client.getTopic().id(),
              requireNonNull(offsetsByPartition.get(partition)),
              FetchRequest.INVALID_LOG_START_OFFSET,
              MAX_PARTITION_BYTES,
              Optional.of(client.metadata().getPartition(partition).leaderEpoch())));
    }
    FetchRequest.Builder request =
        new FetchRequest.Builder(
                MIN_FETCH_VERSION,
                ApiKeys.FETCH.latestVersion(),
                FetchRequest.CONSUMER_REPLICA_ID,
                /* replicaEpoch= */ -1,
                /* maxWait= */ LONG_POLL_MILLIS,
                /* minBytes= */ MARKER_BYTES * ranges.size(),
                ranges)
            .isolationLevel(IsolationLevel.READ_UNCOMMITTED);
    return client
        .thread()
        .sendRequest(
            leader, RequestClass.MARKER_FETCH, request, FetchResponse.class, REQUEST_TIMEOUT_MILLIS)
        .thenAccept(
            response -> {
              Futures.checkErrorCode(response.data().errorCode(), client.getTopic());
              response.data().responses().forEach(topic -> topic.partitions().forEach(onPartition));
            });
  }

  /** Markers of the producer's earlier transactions have at most the epoch of this one. */
  private void searchMarker(PartitionData data) {
    int partition = data.partitionIndex();
    Futures.checkErrorCode(data.errorCode(), client.getTopic());
    stableOffsets.put(partition, data.lastStableOffset());
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      if (batch.isControlBatch()
          && batch.producerId() == producer.producerId
          && batch.producerEpoch() > producer.epoch) {
        checkCommitMarker(batch, partition);
        clock.recordMarker(batch.maxTimestamp());
        if (data.lastStableOffset() >= batch.nextOffset()) {
          nextOffsets.remove(partition);
          endOffsets.put(partition, batch.nextOffset());
          checksums.recordMarker(partition, batch);
        }
        return;
      }
      nextOffsets.put(partition, batch.nextOffset());
    }
  }

  /** If the commit marker was lost, the marker of a successor's transaction ends this one. */
  private void checkCommitMarker(RecordBatch batch, int partition) {
    for (Record marker : batch) {
      if (ControlRecordType.parse(marker.key()) != ControlRecordType.COMMIT) {
        throw new KafkaException(
            "The abort marker at offset %d of %s has ended a committed transaction"
                .formatted(marker.offset(), client.getTopic().describePartition(partition)));
      }
    }
  }
}

package dev.braid.connectors.kafka.result;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.LeaderRequests;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Implements {@link ResultWriter#findMarkerChecksums}. It caches the markers that a commit or a
 * lookup has read, so a commit needs no further request, and owners with equal positions share one.
 * Its state belongs to the client thread.
 */
final class MarkerChecksums {
  private static final int MAX_CACHED_MARKERS_PER_PARTITION = 64;

  private record Key(int partition, long endOffset) {}

  private final TopicClient client;
  private final int[] partitions;
  private final Map<Key, CompletableFuture<Integer>> cache = new LinkedHashMap<>();

  MarkerChecksums(TopicClient client, int[] partitions) {
    this.client = client;
    this.partitions = partitions;
  }

  /** Call it at each initialization, since the partitions may have lost records before it. */
  void clearCache() {
    cache.clear();
  }

  void recordMarker(int partition, RecordBatch marker) {
    addEntry(new Key(partition, marker.nextOffset()), completedFuture(computeChecksum(marker)));
  }

  CompletableFuture<int[]> findChecksums(long[] endOffsets) {
    return Futures.collectResults(
            IntStream.range(0, partitions.length)
                .mapToObj(index -> findChecksum(new Key(partitions[index], endOffsets[index])))
                .toList())
        .thenApply(checksums -> checksums.stream().mapToInt(Integer::intValue).toArray());
  }

  private CompletableFuture<Integer> findChecksum(Key key) {
    if (key.endOffset() == 0) {
      return completedFuture(ResultPosition.NO_MARKER);
    }
    CompletableFuture<Integer> checksum = cache.get(key);
    if (checksum == null || checksum.isCompletedExceptionally()) {
      checksum =
          Retry.repeatAttempt(client.thread(), KafkaResultWriter.TIMEOUT, () -> fetchChecksum(key));
      addEntry(key, checksum);
    }
    return checksum;
  }

  private void addEntry(Key key, CompletableFuture<Integer> checksum) {
    cache.put(key, checksum);
    if (cache.size() > MAX_CACHED_MARKERS_PER_PARTITION * partitions.length) {
      cache.remove(cache.keySet().iterator().next());
    }
  }

  /** Only the first partition of a request gets a batch of any size, so each has its own. */
  private CompletableFuture<Integer> fetchChecksum(Key key) {
    List<Integer> checksums = new ArrayList<>();
    return LeaderRequests.sendToLeaders(
            client,
            List.of(key.partition()),
            (leader, ledPartitions) ->
                MarkerReader.fetchPartitions(
                    client,
                    leader,
                    Map.of(key.partition(), key.endOffset() - 1),
                    data -> checksums.add(readChecksum(data, key))))
        .thenApply(
            ignored -> checksums.stream().findAny().orElseThrow(() -> createRetriableFailure(key)));
  }

  private int readChecksum(PartitionData data, Key key) {
    if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return ResultPosition.NO_MARKER;
    }
    Futures.checkErrorCode(data.errorCode(), client.getTopic());
    RecordBatch batch = ((MemoryRecords) FetchResponse.recordsOrFail(data)).firstBatch();
    if (batch == null) {
      throw createRetriableFailure(key);
    }
    return classifyBatch(batch, key.endOffset());
  }

  private OffsetNotAvailableException createRetriableFailure(Key key) {
    return new OffsetNotAvailableException(
        "The leader of %s did not return offset %d"
            .formatted(client.getTopic().describePartition(key.partition()), key.endOffset() - 1));
  }

  /** {@code batch} is the first one that ends at or after {@code endOffset}. */
  private static int classifyBatch(RecordBatch batch, long endOffset) {
    if (batch.baseOffset() >= endOffset) {
      return ResultWriter.COMPACTED_BATCH;
    }
    return batch.isControlBatch() ? computeChecksum(batch) : ResultWriter.DATA_BATCH;
  }

  /**
   * The log cleaner changes a marker's CRC, but none of these fields. A restored cluster reuses
   * producer ids and epochs, so it is the broker's timestamp that distinguishes its markers.
   */
  private static int computeChecksum(RecordBatch marker) {
    CRC32C crc = new CRC32C();
    crc.update(
        ByteBuffer.allocate(2 * Long.BYTES + Short.BYTES)
            .putLong(marker.maxTimestamp())
            .putLong(marker.producerId())
            .putShort(marker.producerEpoch())
            .array());
    return 1 + (int) (crc.getValue() % Integer.MAX_VALUE);
  }
}

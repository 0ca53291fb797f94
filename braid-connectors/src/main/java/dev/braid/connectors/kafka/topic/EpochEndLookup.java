package dev.braid.connectors.kafka.topic;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.core.connector.ResultPosition;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** Asks where leader epochs end. Each attempt sends one request to each leader. */
public final class EpochEndLookup {
  private final TopicClient client;
  private final int[] partitions;
  private final int[] requestedEpochs;
  private final long[] endOffsets;
  private final int[] foundEpochs;

  /** {@code partitions} must be in ascending order. */
  public EpochEndLookup(TopicClient client, int[] partitions, int[] requestedEpochs) {
    this.client = client;
    this.partitions = partitions;
    this.requestedEpochs = requestedEpochs;
    this.endOffsets = new long[partitions.length];
    this.foundEpochs = new int[partitions.length];
  }

  public CompletableFuture<ResultPosition> findEpochEnds() {
    return LeaderRequests.sendToLeaders(
            client, Arrays.stream(partitions).boxed().toList(), this::sendRequest)
        .thenApply(ignored -> new ResultPosition(endOffsets, foundEpochs));
  }

  /** The leader refuses the request unless the cached metadata has its current epoch. */
  private CompletableFuture<Void> sendRequest(Node leader, List<Integer> ledPartitions) {
    OffsetForLeaderTopic topic = new OffsetForLeaderTopic().setTopic(client.getTopic().name());
    for (int partition : ledPartitions) {
      int currentEpoch = client.metadata().getPartition(partition).leaderEpoch();
      topic
          .partitions()
          .add(
              new OffsetForLeaderPartition()
                  .setPartition(partition)
                  .setCurrentLeaderEpoch(currentEpoch)
                  .setLeaderEpoch(Math.min(currentEpoch, requestedEpochs[findIndex(partition)])));
    }
    OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
    topics.add(topic);
    return client
        .thread()
        .sendRequest(
            leader,
            OffsetsForLeaderEpochRequest.Builder.forConsumer(topics),
            OffsetsForLeaderEpochResponse.class,
            REQUEST_TIMEOUT_MILLIS)
        .thenAccept(
            response ->
                response.data().topics().iterator().next().partitions().forEach(this::addResult));
  }

  private void addResult(EpochEndOffset result) {
    String description = client.getTopic().describePartition(result.partition());
    Futures.checkErrorCode(result.errorCode(), description);
    if (result.endOffset() < 0) {
      throw new OffsetNotAvailableException(
          "The leader of " + description + " has not recorded its leader epoch yet");
    }
    endOffsets[findIndex(result.partition())] = result.endOffset();
    foundEpochs[findIndex(result.partition())] = result.leaderEpoch();
  }

  private int findIndex(int partition) {
    return Arrays.binarySearch(partitions, partition);
  }
}

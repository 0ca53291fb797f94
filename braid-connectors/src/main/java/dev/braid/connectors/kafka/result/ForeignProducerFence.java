package dev.braid.connectors.kafka.result;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeClusterResponse;

/**
 * Fences writers of release 0.5.0 that have another producer id, as a predecessor does once Kafka
 * has lost the task's transactional id. Those append without transactions, so no coordinator fences
 * them, and this writes their markers itself.
 */
record ForeignProducerFence(TopicClient client, List<Integer> partitions) {
  /** No writer appends with this epoch, so a producer that has it needs no further marker. */
  private static final int FENCE_EPOCH = 30_001;

  /** Yields whether Kafka permits such markers. Otherwise no such writer appends. */
  CompletableFuture<Boolean> checkPermission() {
    DescribeClusterRequest.Builder request =
        new DescribeClusterRequest.Builder(
            new DescribeClusterRequestData().setIncludeClusterAuthorizedOperations(true));
    return client
        .metadata()
        .queryBrokers(
            broker ->
                client
                    .thread()
                    .sendRequest(
                        broker, request, DescribeClusterResponse.class, REQUEST_TIMEOUT_MILLIS)
                    .thenApply(ForeignProducerFence::permitsMarkers));
  }

  /**
   * Makes one attempt, and yields whether it has written a marker. A marker of {@code
   * ownProducerId} must be stable in each partition, so that no predecessor's transaction is open.
   */
  CompletableFuture<Boolean> fenceProducers(long ownProducerId) {
    return PartitionProducer.listProducers(client, partitions)
        .thenApply(known -> known.stream().filter(each -> mayAppend(each, ownProducerId)).toList())
        .thenCompose(
            foreign ->
                foreign.isEmpty()
                    ? completedFuture(false)
                    : Futures.collectResults(
                            foreign.stream()
                                .map(each -> each.writeCommitMarker(client, FENCE_EPOCH))
                                .toList())
                        .thenApply(ignored -> true));
  }

  private static boolean permitsMarkers(DescribeClusterResponse response) {
    Futures.checkErrorCode(response.data().errorCode(), "the description of the cluster");
    return (response.data().clusterAuthorizedOperations() & (1 << AclOperation.ALTER.code())) != 0;
  }

  /** A writer appends only to a partition that has one of its markers. */
  private static boolean mayAppend(PartitionProducer producer, long ownProducerId) {
    return producer.state().producerId() != ownProducerId
        && producer.state().coordinatorEpoch() >= 0
        && producer.state().producerEpoch() < FENCE_EPOCH
        && !producer.hasOpenTransaction();
  }
}

package dev.braid.connectors.kafka.result;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.RequestClass;
import dev.braid.connectors.kafka.topic.LeaderRequests;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest.TxnMarkerEntry;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;

/** What the leader of a partition knows about one producer id. */
record PartitionProducer(Node leader, int partition, ProducerState state) {
  /** With this version, a marker may have the epoch of its transaction. */
  private static final short MARKER_TRANSACTION_VERSION = 0;

  /** Makes one attempt to list the producers of {@code partitions}. */
  static CompletableFuture<List<PartitionProducer>> listProducers(
      TopicClient client, List<Integer> partitions) {
    List<PartitionProducer> producers = new ArrayList<>();
    return LeaderRequests.sendToLeaders(
            client,
            partitions,
            (leader, indexes) -> addProducers(client, leader, indexes, producers))
        .thenApply(ignored -> producers);
  }

  boolean hasOpenTransaction() {
    return state.currentTxnStartOffset() >= 0;
  }

  /** Returns whether the leader refuses a marker with {@code producerId} and {@code epoch}. */
  boolean refusesMarker(long producerId, int epoch) {
    return state.producerId() == producerId
        && epoch < state.producerEpoch() + (hasOpenTransaction() ? 1 : 0);
  }

  /** Writes a marker with {@code epoch}, without a coordinator. That needs Alter on the cluster. */
  CompletableFuture<Void> writeCommitMarker(TopicClient client, int epoch) {
    String description = client.getTopic().describePartition(partition);
    TxnMarkerEntry marker =
        new TxnMarkerEntry(
            state.producerId(),
            (short) epoch,
            Math.max(0, state.coordinatorEpoch()),
            TransactionResult.COMMIT,
            List.of(new TopicPartition(client.getTopic().name(), partition)),
            MARKER_TRANSACTION_VERSION);
    return client
        .thread()
        .sendRequest(
            leader,
            RequestClass.TRANSACTION,
            new WriteTxnMarkersRequest.Builder(List.of(marker)),
            WriteTxnMarkersResponse.class,
            REQUEST_TIMEOUT_MILLIS)
        .thenAccept(
            response ->
                response
                    .errorCounts()
                    .keySet()
                    .forEach(error -> Futures.checkErrorCode(error.code(), description)));
  }

  private static CompletableFuture<Void> addProducers(
      TopicClient client,
      Node leader,
      List<Integer> partitions,
      List<PartitionProducer> producers) {
    DescribeProducersRequestData request = new DescribeProducersRequestData();
    request
        .topics()
        .add(new TopicRequest().setName(client.getTopic().name()).setPartitionIndexes(partitions));
    return client
        .thread()
        .sendRequest(
            leader,
            new DescribeProducersRequest.Builder(request),
            DescribeProducersResponse.class,
            REQUEST_TIMEOUT_MILLIS)
        .thenAccept(
            response -> {
              for (PartitionResponse partition : response.data().topics().get(0).partitions()) {
                Futures.checkErrorCode(partition.errorCode(), client.getTopic());
                for (ProducerState state : partition.activeProducers()) {
                  producers.add(new PartitionProducer(leader, partition.partitionIndex(), state));
                }
              }
            });
  }
}

package dev.braid.connectors.kafka.result;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a sink task's own transactions that no transaction coordinator will ever end, because Kafka
 * has expired or lost their producer id. They are committed, for the reason that {@link
 * TransactionProtocol#commitEmptyTransaction} gives.
 */
record HangingTransactions(TopicClient client, List<Integer> partitions) {
  private static final Logger LOG = LoggerFactory.getLogger(HangingTransactions.class);
  private static final List<String> UNFINISHED_STATES =
      List.of("Ongoing", "PrepareCommit", "PrepareAbort", "PrepareEpochFence");

  /**
   * A transaction hangs if it is open both before and after a moment at which it was unfinished at
   * no coordinator. Those of {@code stuckProducerIds} hang although a coordinator lists them.
   *
   * @param ownProducerIds no other producer's transaction is committed, since it may be live
   *     although no broker lists it, or may have been aborted
   */
  CompletableFuture<?> commitTransactions(Set<Long> ownProducerIds, Set<Long> stuckProducerIds) {
    return PartitionProducer.listProducers(client, partitions)
        .thenCompose(
            earlier ->
                listUnfinishedProducerIds()
                    .thenApply(
                        activeIds -> {
                          activeIds.removeAll(stuckProducerIds);
                          return earlier.stream()
                              .filter(PartitionProducer::hasOpenTransaction)
                              .filter(
                                  producer ->
                                      ownProducerIds.contains(producer.state().producerId()))
                              .filter(
                                  producer -> !activeIds.contains(producer.state().producerId()))
                              .toList();
                        }))
        .thenCompose(this::commitUnchangedTransactions);
  }

  private CompletableFuture<List<Void>> commitUnchangedTransactions(
      List<PartitionProducer> candidates) {
    return PartitionProducer.listProducers(client, partitions)
        .thenCompose(
            later ->
                Futures.collectResults(
                    candidates.stream().filter(later::contains).map(this::writeMarker).toList()));
  }

  private CompletableFuture<Set<Long>> listUnfinishedProducerIds() {
    Set<Long> producerIds = new HashSet<>();
    return Futures.collectResults(
            client.metadata().listLiveBrokers().stream()
                .map(broker -> addUnfinishedProducerIds(broker, producerIds))
                .toList())
        .thenApply(ignored -> producerIds);
  }

  private CompletableFuture<Void> addUnfinishedProducerIds(Node broker, Set<Long> producerIds) {
    ListTransactionsRequest.Builder request =
        new ListTransactionsRequest.Builder(
            new ListTransactionsRequestData().setStateFilters(UNFINISHED_STATES));
    return client
        .thread()
        .sendRequest(broker, request, ListTransactionsResponse.class, REQUEST_TIMEOUT_MILLIS)
        .thenAccept(
            response -> {
              Futures.checkErrorCode(response.data().errorCode(), "a list of transactions");
              response
                  .data()
                  .transactionStates()
                  .forEach(state -> producerIds.add(state.producerId()));
            });
  }

  private CompletableFuture<Void> writeMarker(PartitionProducer producer) {
    return producer
        .writeCommitMarker(client, producer.state().producerEpoch())
        .thenAccept(
            ignored -> {
              LOG.warn(
                  "Committed the hanging transaction at offset {} of {}",
                  producer.state().currentTxnStartOffset(),
                  client.getTopic().describePartition(producer.partition()));
            });
  }
}

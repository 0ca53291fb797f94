package dev.braid.connectors.kafka.result;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/** Single attempts of the requests to the broker that coordinates one transactional id. */
final class TransactionCoordinator {
  /** How long an abandoned transaction can block consumers, if no successor fences it. */
  static final int TRANSACTION_TIMEOUT_MILLIS = 30_000;

  /** A deposed coordinator can answer {@code CONCURRENT_TRANSACTIONS} for good. */
  private static final long MAX_BUSY_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SUSPECT_ANSWER_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private final TopicClient client;
  private final String transactionalId;
  private final Set<Long> assignedProducerIds = new HashSet<>();
  private @Nullable CompletableFuture<Node> coordinator;
  private OptionalLong busySinceNanos = OptionalLong.empty();

  /**
   * A coordinator that may be isolated, and would then keep naming itself. A lookup prefers any
   * other answer.
   */
  private @Nullable Node suspectedCoordinator;

  TransactionCoordinator(TopicClient client, String transactionalId) {
    this.client = client;
    this.transactionalId = transactionalId;
  }

  String getTransactionalId() {
    return transactionalId;
  }

  /** Returns the producer ids that {@link #initializeProducer} has obtained. */
  Set<Long> getAssignedProducerIds() {
    return assignedProducerIds;
  }

  /** Fences nobody. The first call on a cluster also makes it create its transaction log. */
  CompletableFuture<Node> findCoordinator() {
    if (coordinator == null || coordinator.isCompletedExceptionally()) {
      coordinator = client.metadata().queryBrokers(this::requestCoordinator);
    }
    return coordinator;
  }

  /** Makes the next request go to the coordinator that {@code broker} names. */
  void findCoordinatorAt(Node broker) {
    coordinator = requestCoordinator(broker);
  }

  /** Makes the next request look the coordinator up again. */
  void invalidateCoordinator() {
    coordinator = null;
  }

  /**
   * Raises the epoch, which fences every earlier producer. Kafka answers {@code
   * CONCURRENT_TRANSACTIONS} until it has written or dropped the last transaction's markers.
   *
   * @param expected the current identity, without which the request fails, or {@link
   *     ProducerIdAndEpoch#NONE} to fence any producer
   */
  CompletableFuture<ProducerIdAndEpoch> initializeProducer(ProducerIdAndEpoch expected) {
    InitProducerIdRequestData request =
        new InitProducerIdRequestData()
            .setTransactionalId(transactionalId)
            .setProducerId(expected.producerId)
            .setProducerEpoch(expected.epoch)
            .setTransactionTimeoutMs(TRANSACTION_TIMEOUT_MILLIS);
    return sendRequest(
        new InitProducerIdRequest.Builder(request),
        InitProducerIdResponse.class,
        response -> {
          InitProducerIdResponseData data = response.data();
          Futures.checkErrorCode(data.errorCode(), this);
          assignedProducerIds.add(data.producerId());
          return new ProducerIdAndEpoch(data.producerId(), data.producerEpoch());
        });
  }

  /** Returns whether any producer has registered the id. It does not register it. */
  CompletableFuture<Boolean> checkExistence() {
    return describeTransaction().thenApply(Optional::isPresent);
  }

  /**
   * Like {@link #checkExistence}, for an {@code otherId} with the same hash code. A deposed
   * coordinator would answer from its memory, so the broker must first register this id, which
   * takes a replicated write.
   */
  CompletableFuture<Boolean> checkExistenceAtLeader(String otherId) {
    return initializeProducer(ProducerIdAndEpoch.NONE)
        .thenCompose(ignored -> describeTransaction(otherId))
        .thenApply(Optional::isPresent);
  }

  /** Returns the state of the id, or nothing if no producer has registered it. */
  CompletableFuture<Optional<TransactionState>> describeTransaction() {
    return describeTransaction(transactionalId);
  }

  private CompletableFuture<Optional<TransactionState>> describeTransaction(String id) {
    DescribeTransactionsRequestData request =
        new DescribeTransactionsRequestData().setTransactionalIds(List.of(id));
    return sendRequest(
        new DescribeTransactionsRequest.Builder(request),
        DescribeTransactionsResponse.class,
        response -> {
          TransactionState state = response.data().transactionStates().get(0);
          if (state.errorCode() == Errors.TRANSACTIONAL_ID_NOT_FOUND.code()) {
            return Optional.empty();
          }
          Futures.checkErrorCode(state.errorCode(), this);
          return Optional.of(state);
        });
  }

  /** Opens a transaction in {@code partitions} without writing a record. */
  CompletableFuture<ProducerIdAndEpoch> addPartitions(
      ProducerIdAndEpoch producer, Set<Integer> partitions) {
    String topic = client.getTopic().name();
    return sendRequest(
        AddPartitionsToTxnRequest.Builder.forClient(
            transactionalId,
            producer.producerId,
            producer.epoch,
            partitions.stream().map(partition -> new TopicPartition(topic, partition)).toList()),
        AddPartitionsToTxnResponse.class,
        response -> {
          response.errors().values().stream()
              .flatMap(errors -> errors.values().stream())
              .filter(error -> error != Errors.OPERATION_NOT_ATTEMPTED)
              .forEach(error -> Futures.checkErrorCode(error.code(), this));
          return producer;
        });
  }

  /** Commits the open transaction, and returns the identity for the next one. */
  CompletableFuture<ProducerIdAndEpoch> commitTransaction(ProducerIdAndEpoch producer) {
    return endTransaction(producer, /* isCommitted= */ true);
  }

  /** Has no effect if a later producer has fenced {@code producer}. */
  CompletableFuture<?> abortTransaction(ProducerIdAndEpoch producer) {
    return endTransaction(producer, /* isCommitted= */ false);
  }

  private CompletableFuture<ProducerIdAndEpoch> endTransaction(
      ProducerIdAndEpoch producer, boolean isCommitted) {
    EndTxnRequestData request =
        new EndTxnRequestData()
            .setTransactionalId(transactionalId)
            .setProducerId(producer.producerId)
            .setProducerEpoch(producer.epoch)
            .setCommitted(isCommitted);
    return sendRequest(
        new EndTxnRequest.Builder(request, /* isTransactionV2Enabled= */ true),
        EndTxnResponse.class,
        response -> {
          EndTxnResponseData data = response.data();
          Futures.checkErrorCode(data.errorCode(), this);
          return new ProducerIdAndEpoch(data.producerId(), data.producerEpoch());
        });
  }

  @Override
  public String toString() {
    return "transactional id '" + transactionalId + "'";
  }

  private <R extends AbstractResponse, T> CompletableFuture<T> sendRequest(
      AbstractRequest.Builder<?> request, Class<R> responseType, Function<R, T> parser) {
    return findCoordinator()
        .thenCompose(
            node ->
                client
                    .thread()
                    .sendRequest(node, request, responseType, REQUEST_TIMEOUT_MILLIS)
                    .thenApply(parser)
                    .whenComplete(
                        (result, failure) -> {
                          if (failure != null) {
                            handleFailure(node, Futures.unwrapFailure(failure));
                          } else if (request.apiKey() != ApiKeys.DESCRIBE_TRANSACTIONS) {
                            // Unlike a description, this request has changed the transaction log.
                            busySinceNanos = OptionalLong.empty();
                            suspectedCoordinator = null;
                          }
                        }));
  }

  private void handleFailure(Node broker, Exception failure) {
    if (failure instanceof ConcurrentTransactionsException) {
      long nowNanos = System.nanoTime();
      busySinceNanos = OptionalLong.of(busySinceNanos.orElse(nowNanos));
      if (nowNanos - busySinceNanos.getAsLong() < MAX_BUSY_NANOS) {
        return;
      }
    }
    busySinceNanos = OptionalLong.empty();
    coordinator = null;
    boolean mayBeDeposed =
        failure instanceof RetriableException
            && !(failure instanceof CoordinatorLoadInProgressException);
    if (mayBeDeposed) {
      suspectedCoordinator = broker;
    }
  }

  private CompletableFuture<Node> requestCoordinator(Node broker) {
    FindCoordinatorRequestData request =
        new FindCoordinatorRequestData()
            .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
            .setCoordinatorKeys(List.of(transactionalId));
    return client
        .thread()
        .sendRequest(
            broker,
            new FindCoordinatorRequest.Builder(request),
            FindCoordinatorResponse.class,
            REQUEST_TIMEOUT_MILLIS)
        .thenApply(
            response -> {
              Coordinator found = response.coordinators().get(0);
              Futures.checkErrorCode(found.errorCode(), this);
              return new Node(found.nodeId(), found.host(), found.port());
            })
        .thenCompose(
            found ->
                suspectedCoordinator != null && found.id() == suspectedCoordinator.id()
                    ? client
                        .thread()
                        .startDelay(SUSPECT_ANSWER_DELAY_NANOS)
                        .thenApply(ignored -> found)
                    : CompletableFuture.completedFuture(found));
  }
}

package dev.braid.connectors.kafka.result;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.FakeBroker;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.junit.jupiter.api.Test;

class TransactionCoordinatorTest {
  @Test
  void leavesADeposedCoordinatorThatAnswersFirstAndNamesItself() throws Exception {
    try (ClientThread thread = ClientThread.startThread(Map.of());
        FakeBroker deposed = new FakeBroker(0);
        FakeBroker elected = new FakeBroker(1)) {
      deposed.liveBrokers.add(elected.node);
      deposed.setResponse(ApiKeys.FIND_COORDINATOR, () -> describeCoordinator(deposed.node));
      deposed.setResponse(
          ApiKeys.INIT_PRODUCER_ID,
          () ->
              new InitProducerIdResponseData().setErrorCode(Errors.CONCURRENT_TRANSACTIONS.code()));
      elected.setResponse(
          ApiKeys.FIND_COORDINATOR,
          () -> {
            Thread.sleep(50);
            return describeCoordinator(elected.node);
          });
      elected.setResponse(
          ApiKeys.INIT_PRODUCER_ID, () -> new InitProducerIdResponseData().setProducerId(7));
      TopicClient client = deposed.createClient(thread);
      thread.submitOperation(client.metadata()::refreshLeadersAndSettings).get(60, SECONDS);
      TransactionCoordinator coordinator = new TransactionCoordinator(client, "sink");

      CompletableFuture<ProducerIdAndEpoch> producer =
          thread.submitOperation(
              () ->
                  Retry.repeatAttempt(
                      thread,
                      Duration.ofSeconds(30),
                      () -> coordinator.initializeProducer(ProducerIdAndEpoch.NONE)));

      assertThat(producer.get(60, SECONDS).producerId).isEqualTo(7);
    }
  }

  private static FindCoordinatorResponseData describeCoordinator(Node node) {
    return new FindCoordinatorResponseData()
        .setCoordinators(
            List.of(
                new Coordinator().setNodeId(node.id()).setHost(node.host()).setPort(node.port())));
  }
}

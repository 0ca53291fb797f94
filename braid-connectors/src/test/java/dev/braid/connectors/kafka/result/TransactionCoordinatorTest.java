package dev.braid.connectors.kafka.result;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.FakeBroker;
import dev.braid.connectors.kafka.claim.ClaimIds;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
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

  @Test
  void deposedCoordinatorCannotConfirmAClaim() throws Exception {
    try (ClientThread thread = ClientThread.startThread(Map.of());
        FakeBroker deposed = new FakeBroker(0)) {
      // This broker can no longer write to the transaction log, and lacks the next lock id.
      TransactionState absent =
          new TransactionState().setErrorCode(Errors.TRANSACTIONAL_ID_NOT_FOUND.code());
      deposed.setResponse(ApiKeys.FIND_COORDINATOR, () -> describeCoordinator(deposed.node));
      deposed.setResponse(
          ApiKeys.DESCRIBE_TRANSACTIONS,
          () -> new DescribeTransactionsResponseData().setTransactionStates(List.of(absent)));
      deposed.setResponse(
          ApiKeys.INIT_PRODUCER_ID,
          () ->
              new InitProducerIdResponseData()
                  .setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code()));
      WriterClaim claim =
          new WriterClaim(
              deposed.createClient(thread),
              createJob(),
              new TaskId(TaskKind.SINK, 0, 0),
              () -> new TopicClaim(0, TopicClaim.State.HELD));

      boolean isConfirmed =
          thread
              .submitOperation(claim::checkHeld)
              .handle((ignored, failure) -> failure == null)
              .get(60, SECONDS);

      assertThat(isConfirmed).as("claim confirmed").isFalse();
    }
  }

  @Test
  void probeIdHasTheHashCodeOfItsLockId() {
    for (int index = 0; index < 1000; index++) {
      ClaimIds ids = new ClaimIds("braid-claim-" + index);
      assertThat(ids.formatProbeId(index % 7, index))
          .startsWith(ids.prefix() + "-probe-")
          .hasSameHashCodeAs(ids.formatLockId(index % 7));
    }
  }

  private static JobTopology createJob() {
    JobPlan plan =
        new JobPlan(
            new SourcePlan("events", "", "events", List.of(), false),
            List.of(),
            List.of(new SinkPlan("results", 0, "", "results", 100)));
    return new JobTopology(
        1,
        "job",
        "job-1",
        plan,
        Parallelism.ofAggregateCount(1),
        HotKeyPolicy.DEFAULT,
        new InputTopic("input", List.of(0L)),
        List.of(new ResultTopic("results", List.of(0L), 1)));
  }

  private static FindCoordinatorResponseData describeCoordinator(Node node) {
    return new FindCoordinatorResponseData()
        .setCoordinators(
            List.of(
                new Coordinator().setNodeId(node.id()).setHost(node.host()).setPort(node.port())));
  }
}

package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Six workers with sources use one broker, and all reach the rest of Kafka. Times are simulated.
 */
class BrokerCutTest extends PartialFailureFixture {
  private static final String BROKER = "broker-1:9092";

  private final List<TestWorker> clients = workers.subList(0, 6);

  BrokerCutTest() {
    setSilenceStart(clients, Clock.NEVER);
    cluster.runFor(1000);
  }

  @Test
  void workersThatMissABrokerWhichOthersReachLoseTheirTasks() {
    List<TestWorker> group = clients.subList(0, 2);
    setSilenceStart(group, cluster.scheduler.getNanos());

    waitUntilTasksLeave(group, 4000);

    assertThat(listRevokedWorkers()).isEqualTo(group);
  }

  @Test
  void outageOfABrokerMovesNothingAlthoughItsClientsReconnectOneByOne() {
    setSilenceStart(clients, cluster.scheduler.getNanos());
    cluster.runFor(20_000);
    for (TestWorker client : clients) {
      setSilenceStart(List.of(client), Clock.NEVER);
      cluster.runFor(3000);
    }

    assertNothingHasMoved();
  }

  @Test
  void brokerThatNoOtherWorkerUsesMovesNothing() {
    clients.forEach(client -> client.prober.brokerSilenceStartNanos.clear());
    setSilenceStart(clients.subList(0, 1), cluster.scheduler.getNanos());
    cluster.runFor(20_000);

    assertNothingHasMoved();
  }

  private static void setSilenceStart(List<TestWorker> group, long nanos) {
    group.forEach(worker -> worker.prober.brokerSilenceStartNanos.put(BROKER, nanos));
  }
}

package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.health.ExternalService;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Half of the workers lose both Kafka and the other half, but not the coordinators. */
class CombinedCutTest {
  @ParameterizedTest
  @CsvSource({"1,0", "1,1", "2,0", "2,2"})
  void sideWithoutKafkaLosesItsTasks(int sideSize, int firstIndex) {
    TestCluster cluster = TestCluster.startWithJob(3, 2 * sideSize);
    cluster.network.exchangesPackets = (worker, peer) -> true;
    cluster.runFor(5000);
    List<TestWorker> side = cluster.workers.subList(firstIndex, firstIndex + sideSize);

    side.forEach(worker -> worker.prober.unreachableServices.add(ExternalService.Kind.KAFKA));
    cluster.network.cutLinks(
        (from, to) ->
            from instanceof TestWorker
                && to instanceof TestWorker
                && side.contains(from) != side.contains(to));
    cluster.runFor(4000);

    assertThat(side).allMatch(worker -> worker.epochs.isEmpty());
    cluster.assertHoldsFor(15_000, cluster::isJobRunning);
  }
}

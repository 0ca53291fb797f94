package dev.braid.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.claim.ClaimIds;
import dev.braid.connectors.kafka.claim.ClaimProtocol;
import dev.braid.connectors.kafka.claim.TransactionalIds;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.TopicClaim;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClaimHolderIT extends SingleBrokerTestBase {
  @Test
  void otherClustersSeeAnAcquiredClaimBeforeItsFirstRow() throws Exception {
    JobTopology job = fixture.createResultJob(KafkaFixture.generateTopicName(), 1, 1);
    ClaimIds ids = ClaimIds.ofSink(job, 0);
    try (TransactionalIds kafka =
        fixture.administrator.openTransactionalIds(job.plan().sinks().get(0))) {
      kafka.registerIds(List.of(ids.formatLockId(1)));
      ResultWriter writer = fixture.openWriter(job, () -> new TopicClaim(1, TopicClaim.State.HELD));

      KafkaFixture.waitForResult(writer::initialize);

      assertThat(new ClaimProtocol(kafka).findLastHeldGeneration(ids, 0)).isOne();
    }
  }

  /** A holder registers five ids for each sink, so this is one renewal for eight sinks. */
  @Test
  void registersManyIdsWithinTheRequestTimeout() throws Exception {
    JobTopology job = fixture.createResultJob(KafkaFixture.generateTopicName(), 1, 1);
    List<String> ids =
        IntStream.range(0, 40).mapToObj(ClaimIds.ofSink(job, 0)::formatHolderId).toList();
    try (TransactionalIds kafka =
        fixture.administrator.openTransactionalIds(job.plan().sinks().get(0))) {
      assertThat(kafka.describeIds(ids)).isEmpty();

      kafka.registerIds(ids);

      assertThat(kafka.describeIds(ids)).containsOnlyKeys(ids);
    }
  }
}

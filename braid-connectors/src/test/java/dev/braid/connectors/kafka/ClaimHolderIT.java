package dev.braid.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.claim.ClaimIds;
import dev.braid.connectors.kafka.claim.ClaimProtocol;
import dev.braid.connectors.kafka.claim.TransactionalIds;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.TopicClaim;
import java.util.List;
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
}

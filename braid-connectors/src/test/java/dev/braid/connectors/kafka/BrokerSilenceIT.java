package dev.braid.connectors.kafka;

import dev.braid.core.job.JobTopology;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class BrokerSilenceIT extends ProxiedBrokerTestBase {
  @Test
  void brokerOfAReaderIsSilentOnlyDuringACut() throws Exception {
    String topic = fixture.createTopic(1);
    fixture.produceValues(topic, List.of("{}"));
    JobTopology job = createProxiedJob(topic);
    CheckedReader reader = new CheckedReader(connectors.openInputPartition(job, 0), 0);
    reader.readThrough(1);
    var unused = threads.submit(() -> reader.readThrough(2));
    waitForSilence(millis -> millis == 0);

    proxy.refuseAllConnections();
    waitForSilence(millis -> millis >= 8000);

    proxy.resetLink();
    waitForSilence(millis -> millis == 0);
  }

  private void waitForSilence(LongPredicate isExpected) throws Exception {
    KafkaFixture.waitUntil(
        () -> {
          worker.probeBrokers(proxy.getAddress(), () -> {});
          Long millis = worker.collectBrokerSilenceMillis().get(proxy.getAddress());
          return millis != null && isExpected.test(millis);
        });
  }
}

package dev.braid.connectors.kafka.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.Test;

class OtherWriterDetectorTest {
  @Test
  void expiredTransactionalIdIsNoFence() throws InterruptedException {
    try (ClientThread thread = ClientThread.startThread(Map.of())) {
      TopicClient client =
          TopicClient.createClient(thread, new TopicReference("", "results", Uuid.ONE_UUID));
      OtherWriterDetector idleWriter = new OtherWriterDetector(client);
      OtherWriterDetector fencedWriter = new OtherWriterDetector(client);
      Exception expiry = new InvalidPidMappingException("expired");
      Exception fence = new ProducerFencedException("fenced");

      do {
        assertThat(idleWriter.classifyFailure(expiry, Duration.ZERO)).isSameAs(expiry);
        Thread.sleep(100);
      } while (fencedWriter.classifyFailure(fence, Duration.ZERO)
          instanceof ProducerFencedException);

      assertThat(idleWriter.classifyFailure(expiry, Duration.ZERO)).isSameAs(expiry);
    }
  }
}

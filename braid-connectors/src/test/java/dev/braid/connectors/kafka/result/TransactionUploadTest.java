package dev.braid.connectors.kafka.result;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.FakeBroker;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.core.connector.ResultBatch;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionUploadTest {
  /** Like Kafka 4.0, the broker answers a write without the topic's id. */
  @ParameterizedTest
  @ValueSource(longs = {0, 10})
  void uploadToARecreatedTopicFailsBeforeItsCommit(long previousEndOffset) throws Exception {
    try (ClientThread thread = ClientThread.startThread(Map.of());
        FakeBroker broker = new FakeBroker(0)) {
      ProduceResponseData response = new ProduceResponseData();
      response
          .responses()
          .add(
              new TopicProduceResponse()
                  .setPartitionResponses(List.of(new PartitionProduceResponse())));
      broker.setResponse(ApiKeys.PRODUCE, () -> response);
      TopicClient client = broker.createClient(thread);
      thread.submitOperation(client.metadata()::refreshLeadersAndSettings).get(60, SECONDS);
      ResultBatch batch = new ResultBatch();
      batch.addRecord(0, new byte[1], 0, 1, new ByteWriter());
      TransactionUpload upload =
          new TransactionUpload(
              client,
              "sink",
              /* waitsForReplicas= */ true,
              BatchEncoder.encodeTransaction(
                  new UncommittedRecords(batch),
                  1000,
                  new ProducerIdAndEpoch(1, (short) 0),
                  0,
                  1,
                  new BatchSizeLimit(
                      new TopicSettings("compact", 1000, "producer", false), false)));
      thread.submitOperation(() -> upload.appendBatches()).get(60, SECONDS);
      broker.topicId = new Uuid(2, 2);

      assertThatThrownBy(
              () ->
                  thread
                      .submitOperation(() -> upload.checkTopicId(partition -> previousEndOffset))
                      .get(60, SECONDS))
          .hasCauseInstanceOf(PermanentFailureException.class)
          .hasMessageContaining("was recreated");
    }
  }
}

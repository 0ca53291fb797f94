package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.commitValues;
import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.ResultWriter;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.coordinator.PlanChange;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.SinkPlan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AddedSinkWriterIT extends SingleBrokerTestBase {
  @Test
  void sinksThatTwoCopiesOfAJobAddUnderOneNameDoNotFenceEachOther() throws Exception {
    JobTopology job = fixture.createInputJob(fixture.createTopic(1));
    String topic = generateTopicName();
    ResultWriter original = initializeAddedSink(job, topic);
    initializeAddedSink(job, generateTopicName());

    commitValues(original, 0, List.of("row"));

    assertThat(fixture.consumeValues(topic, 0)).containsExactly("row");
  }

  private static ResultWriter initializeAddedSink(JobTopology job, String topic) throws Exception {
    SinkPlan sink = fixture.createSinkPlan(topic);
    JobUpdate update =
        new JobUpdate(
            job,
            job.plan(),
            job.input().startOffsets(),
            Map.of(sink.name(), fixture.prepareResultTopic(topic, 1, 1)));
    PlanChange change =
        new PlanChange(job.plan().source(), List.of(), List.of(sink), List.of(), List.of());
    ResultWriter writer = fixture.openWriter(change.applyTo(job, update), 0);
    waitForResult(writer::initialize);
    return writer;
  }
}

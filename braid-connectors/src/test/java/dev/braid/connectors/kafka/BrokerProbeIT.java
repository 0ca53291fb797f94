package dev.braid.connectors.kafka;

import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourcePlan;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BrokerProbeIT extends SingleBrokerTestBase {
  @Test
  void workerWithoutTasksProbesAJobsNewAddress() throws Exception {
    String topic = fixture.createTopic(1);
    JobTopology job = fixture.createInputJob(topic);
    fixture.worker.warmUp(job);
    String newServers =
        fixture.kafka.getBootstrapServers() + "," + fixture.kafka.getBootstrapServers();
    JobPlan movedPlan =
        new JobPlan(
            new SourcePlan("events", newServers, topic, List.of(), false), List.of(), List.of());

    fixture.worker.warmUp(
        job.withStages(movedPlan, job.input().startOffsets(), List.of(), List.of()));

    AtomicBoolean isAnswered = new AtomicBoolean();
    KafkaFixture.waitUntil(
        () -> {
          fixture.worker.probeBrokers(newServers, () -> isAnswered.set(true));
          return isAnswered.get();
        });
  }
}

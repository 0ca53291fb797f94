package dev.braid.connectors.kafka;

import dev.braid.base.memory.MemoryPool;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourcePlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BrokerProbeIT extends SingleBrokerTestBase {
  @Test
  void workerProbesWithoutAWarmUp() throws Exception {
    JobTopology job = fixture.createInputJob(fixture.createTopic(1));
    try (KafkaConnectors worker = new KafkaConnectors(List.of(), new MemoryPool(1 << 20))) {
      worker.prepareProbes(job);

      CompletableFuture<Boolean> answer = new CompletableFuture<>();
      worker.probeBrokers(fixture.kafka.getBootstrapServers(), () -> answer.complete(true));

      KafkaFixture.waitUntil(answer::isDone);
    }
  }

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

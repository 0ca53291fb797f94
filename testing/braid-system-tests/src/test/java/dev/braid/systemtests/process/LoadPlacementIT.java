package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** All hot partitions of a job have their sources on one worker, whose event loop they saturate. */
class LoadPlacementIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --partitions 12 --worker-memory 256m --worker-threads 1");

  private static final String JOB_NAME = "hot";

  /**
   * It spins on the monotonic clock, so it occupies a loop equally on a fast and a busy machine.
   */
  private static final String FUNCTION_CLASS =
      """
      import dev.braid.api.*;
      public class Spin implements ScalarFunction {
        public Signature getSignature() { return Signature.of(SqlType.BIGINT, SqlType.VARCHAR); }
        public Object computeResult(Arguments arguments) {
          long startNanos = System.nanoTime();
          while (System.nanoTime() - startNanos < 10_000_000) Thread.onSpinWait();
          return 1L;
        }
      }""";

  private static final String JOB_TEXT =
      """
      CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE FUNCTION spin AS 'Spin' USING JAR 'spin.jar';
      CREATE MATERIALIZED VIEW v AS SELECT k, SUM(spin(k)) AS total FROM s GROUP BY k;""";

  private static final long EVENT_INTERVAL_MILLIS = 10;

  @Test
  void hotSourcesMoveToTheIdleWorkerAndEveryEventCountsOnce() throws Exception {
    BraidClient client = startJob();
    TaskSnapshot before = new TaskSnapshot(client.listTasks(JOB_NAME));
    List<TaskInfo> hotSources =
        before.listSources().stream().filter(task -> "worker-0".equals(task.worker())).toList();
    AtomicInteger eventCount = new AtomicInteger();
    ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();

    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", CLUSTER.readManifest().kafka()),
            new StringSerializer(),
            new StringSerializer())) {
      var unused =
          sender.scheduleAtFixedRate(
              () -> {
                Integer partition =
                    hotSources.get(eventCount.getAndIncrement() % hotSources.size()).partition();
                var unusedResult =
                    producer.send(new ProducerRecord<>("events", partition, null, "{\"k\":\"a\"}"));
              },
              0,
              EVENT_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
      try {
        Polling.waitUntilAsserted(
            () -> {
              TaskSnapshot current = new TaskSnapshot(client.listTasks(JOB_NAME));
              assertThat(hotSources)
                  .map(task -> current.getWorker(task.id()))
                  .contains("worker-0", "worker-1");
            });
      } finally {
        sender.shutdown();
        assertThat(sender.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
      }
    }

    Polling.waitUntilAsserted(
        () ->
            assertThat(
                    client.getRows(JOB_NAME, "v", List.of("a"), Duration.ofSeconds(1)).get(0).row())
                .asString()
                .contains("\"total\":" + eventCount + ","));
    assertThat(new TaskSnapshot(client.listTasks(JOB_NAME)).listRestartedTasks(before))
        .isSubsetOf(hotSources.stream().map(TaskInfo::id).toList());
  }

  private static BraidClient startJob() throws Exception {
    Path directory = CLUSTER.getScript().directory();
    Path sources = Files.createDirectory(directory.resolve("spin"));
    Files.writeString(sources.resolve("Spin.java"), FUNCTION_CLASS);
    FunctionJars.buildJar(sources, CLUSTER.getDirectory().resolve("functions/spin.jar"), directory);
    BraidClient client = CLUSTER.openNodes().openClient();
    client.submitJob(JOB_NAME, JOB_TEXT, Map.of("kafka", CLUSTER.readManifest().kafka()), 2);
    client.waitUntilRunning(JOB_NAME, Polling.TIMEOUT);
    return client;
  }
}

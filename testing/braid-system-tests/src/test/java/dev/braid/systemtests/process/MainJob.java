package dev.braid.systemtests.process;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.ResultVerifier;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.cli.pollenfeed.Verification;
import dev.braid.cli.pollenfeed.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** examples/pollenfeed.sql on a test cluster, and every event that tests have sent to it. */
final class MainJob {
  private static final int SELLER_COUNT = 2_000;
  private static final int EVENTS_PER_SECOND = 2_000;
  private static final int PROBE_KEY_COUNT = 30;
  private static final int PROBE_SAMPLE_SIZE = 20_000;

  private final TestCluster cluster;
  private final List<Load> loads = new ArrayList<>();

  /** Events with a seed and a celebrity of their own. Closing the load stops it. */
  record Load(EventGenerator generator, LoadRunner runner) implements AutoCloseable {
    String getCelebrity() {
      return Event.SELLER_PREFIX + generator.getCelebrity(0);
    }

    List<String> listBusiestSellers() {
      return LongStream.range(0, PROBE_SAMPLE_SIZE)
          .mapToObj(index -> Event.SELLER_PREFIX + generator.generateEvent(index).seller())
          .collect(groupingBy(key -> key, counting()))
          .entrySet()
          .stream()
          .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
          .limit(PROBE_KEY_COUNT)
          .map(Map.Entry::getKey)
          .toList();
    }

    @Override
    public void close() {
      runner.requestStop();
    }
  }

  MainJob(TestCluster cluster) {
    this.cluster = cluster;
  }

  void submitJob() {
    String jobFile = BraidScript.CHECKOUT.resolve("examples/pollenfeed.sql").toString();
    String kafka = cluster.readManifest().kafka();
    cluster.getScript().runCommand("submit", jobFile, "--set", "kafka=" + kafka).expectSuccess();
  }

  BraidClient openClient() {
    return cluster.openNodes().openClient();
  }

  Load sendEvents(long seed, long eventCount, Partitioning partitioning)
      throws InterruptedException {
    Load load = startLoad(seed, LoadRunner.UNLIMITED_RATE, eventCount, partitioning);
    load.runner().awaitCompletion();
    return load;
  }

  Load startSteadyLoad(long seed) {
    return startLoad(seed, EVENTS_PER_SECOND, Long.MAX_VALUE, Partitioning.ROUND_ROBIN);
  }

  /** Returns a monitor of the load's busiest sellers, once all of them have rows. */
  VersionMonitor monitorVersions(Load load) {
    List<String> keys = load.listBusiestSellers();
    VersionMonitor monitor = new VersionMonitor(cluster.openWorkerClients(), keys);
    monitor.waitForNewVersions(keys);
    return monitor;
  }

  TaskSnapshot readRunningTasks() {
    openClient().waitUntilRunning(PollenfeedJob.NAME, Polling.TIMEOUT);
    return TaskSnapshot.readTasks(openClient());
  }

  /** Waits for the recovery, and asserts that it has restarted no other task (P4). */
  void assertOnlyTasksRestart(Set<String> expectedTasks, TaskSnapshot before) {
    BraidClient client = openClient();
    Polling.waitUntilAsserted(
        () ->
            assertThat(TaskSnapshot.readTasks(client))
                .matches(now -> now.hasRecovered(expectedTasks, before)));
    assertThat(TaskSnapshot.readTasks(client).listRestartedTasks(before))
        .isNotEmpty()
        .isEqualTo(expectedTasks);
  }

  /** Compares every key with all loads so far (P1), and checks the topics' versions (P2). */
  void assertExactTotals() throws InterruptedException {
    assertExactTotals(cluster.openWorkerClients());
  }

  void assertExactTotals(List<BraidClient> clients) throws InterruptedException {
    String kafka = cluster.readManifest().kafka();
    try (ResultVerifier verifier =
        new ResultVerifier(kafka, SELLER_COUNT, new Violations(), (view, key, row, nanos) -> {})) {
      for (Load load : loads) {
        verifier.countEvents(load.generator()::generateEvent, load.runner().awaitCompletion());
      }
      Verification verification = verifier.verifyResults(clients);
      assertThat(verification.examples()).isEmpty();
      assertThat(verification.keyCount()).isPositive();
    }
  }

  /** Waits until all sink tasks have failed because another cluster has their topics. */
  static void assertSinksNeedTakeover(BraidClient client, String... expectedCauseParts) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.listTasks(PollenfeedJob.NAME))
                .filteredOn(task -> task.kind().equals("sink"))
                .isNotEmpty()
                .allMatch(task -> task.state().equals("failed")));
    JsonNode status = client.getJob(PollenfeedJob.NAME);
    assertThat(status.get("state").asText()).isEqualTo("failed");
    assertThat(status.at("/failures/0/cause").asText())
        .contains(expectedCauseParts)
        .contains("--take-over");
  }

  private Load startLoad(
      long seed, int eventsPerSecond, long eventLimit, Partitioning partitioning) {
    EventGenerator generator =
        new EventGenerator(
            new Workload(
                seed,
                SELLER_COUNT,
                Workload.DEFAULT_CELEBRITY_SHARE,
                Workload.CONSTANT_CELEBRITY,
                0,
                EVENTS_PER_SECOND));
    List<KafkaEventWriter> writers =
        KafkaEventWriter.openWriters(cluster.readManifest().kafka(), "events", partitioning, 1);
    Load load =
        new Load(
            generator,
            LoadRunner.startLoad(generator::generateEvent, eventsPerSecond, eventLimit, writers));
    loads.add(load);
    return load;
  }
}

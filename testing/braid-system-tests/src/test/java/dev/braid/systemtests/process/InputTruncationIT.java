package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kafka loses published input while its tasks are down. */
class InputTruncationIT extends CountingJobFixture {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 1 --coordinators 1 --worker-memory 256m --worker-threads 1");

  InputTruncationIT() {
    super(CLUSTER);
  }

  @Test
  void restartOfTheBrokerWithoutALossStopsNoTask() throws Exception {
    submitJob(1);
    publishEvents(3, 3);

    restartBrokerWhileTasksAreDown(Files.size(findLog(job)), 1);

    publishEvents(1, 5);
    assertThat(client.getJob(job).path("failures")).isEmpty();
  }

  /** The keys of such a view have a header that its result records omit. */
  @Test
  void restartOfTheBrokerWithoutALossStopsNoSinkOfADistributedView() throws Exception {
    submitJob(
        1,
        "k VARCHAR, item BIGINT",
        "DISTRIBUTED BY (k) AS SELECT k, item, COUNT(*) AS n FROM s GROUP BY k, item");
    sendKeys(List.of("a", "a"));
    waitUntilCount("[\"a\",null]", 2);

    restartBrokerWhileTasksAreDown(Files.size(findLog(job)), 1);

    waitUntilCount("[\"a\",null]", 3);
    assertThat(client.getJob(job).path("failures")).isEmpty();
  }

  /** If a periodic checkpoint happens to cover the lost records, the source finds the loss. */
  @Test
  void sinkFindsALossThatNewEventsHaveReplaced() throws Exception {
    submitJob(1);
    publishEvents(5, 5);
    long keptBytes = Files.size(findLog(job));
    publishEvents(3, 8);

    // The worker and the coordinator would each remember the source's position.
    CLUSTER.openNodes().killNode("worker-0");
    CLUSTER.openNodes().killNode("coordinator-0");
    truncateLog(job, keptBytes);
    sendKeys(Collections.nCopies(4, "a"));
    CLUSTER.runClusterCommand("start-node", "coordinator-0").expectSuccess();
    CLUSTER.runClusterCommand("start-node", "worker-0").expectSuccess();

    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getJob(job).path("failures").toString())
                .containsAnyOf(
                    "up to offset 8, but Kafka has lost those records from offset 5 on",
                    "to offset 5 or lower, after it was read up to offset 8"));
    assertThat(topics.readLastValues(resultTopic).get("a")).contains("\"n\":8,");
  }

  @Test
  void sourceFindsALossByItsSentPosition() throws Exception {
    submitJob(1);
    publishEvents(5, 5);
    long keptBytes = Files.size(findLog(job));
    publishEvents(3, 8);

    restartBrokerWhileTasksAreDown(keptBytes, 4);

    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getJob(job).path("failures").toString())
                .contains("source-0", "truncated"));
    assertThat(topics.readLastValues(resultTopic).get("a")).contains("\"n\":8,");
  }

  private void publishEvents(int eventCount, int expectedCount) throws Exception {
    sendKeys(Collections.nCopies(eventCount, "a"));
    waitUntilCount("a", expectedCount);
  }

  private void waitUntilCount(String recordKey, int expectedCount) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(topics.readLastValues(resultTopic).get(recordKey))
                .contains("\"n\":" + expectedCount + ","));
  }

  private void restartBrokerWhileTasksAreDown(long keptBytes, int newEventCount) throws Exception {
    List<String> taskIds =
        client.listTasks(job).stream()
            .map(task -> task.id())
            .filter(id -> !id.startsWith("sink"))
            .toList();
    taskIds.forEach(id -> client.restartTask(job, id, Duration.ofMinutes(5)));
    truncateLog(job, keptBytes);
    sendKeys(Collections.nCopies(newEventCount, "a"));
    taskIds.forEach(id -> client.restartTask(job, id, Duration.ZERO));
  }
}

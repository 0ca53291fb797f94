package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.storage.SimulatedBucket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What the successors of a silent worker do before it is revoked (R6). */
class EarlySuccessorScheduleTest {
  private final ScriptedJob job = new ScriptedJob();

  /** The store requests of tasks from other workers than those of their first epochs. */
  private final List<RemoteService.Request> successorRequests = new ArrayList<>();

  EarlySuccessorScheduleTest() {
    // New workers have a longer timeout.
    job.runWithLoad(11 * SECOND, SECOND / 2);
  }

  @Test
  void sourceContinuesWithWhatItHasReadBeforeTheRevocation() {
    recordSuccessorRequests(SOURCE);
    job.faults.crashNode(job.getMachine(SOURCE), true);
    job.produceKeyEvents(5);
    job.simulation.runFor(850 * MILLISECOND);
    assertThat(job.getEpoch(SOURCE)).isOne();

    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    successorRequests.clear();
    job.runUntilEpoch(SOURCE, 2);
    job.runUntilRunning(SOURCE);

    assertThat(successorRequests).extracting(RemoteService.Request::operation).containsOnly("list");
    fetches.releaseItems();
    job.assertConverges();
  }

  @Test
  void ownerThatIsHeardAgainKeepsItsEpochAndItsSubscriptions() {
    recordSuccessorRequests(job.owner);

    job.faults.pauseNode(job.getMachine(job.owner), 850 * MILLISECOND);
    job.runWithLoad(3 * SECOND);

    assertThat(successorRequests).isNotEmpty();
    job.assertConverges();
    assertThat(job.simulation.getTopology().listTasks()).map(job::getEpoch).containsOnly(1);
  }

  @Test
  void unusedLoadOfASourceIsClosed() {
    long clientCount = job.simulation.getKafka().countOpenClients();

    job.faults.pauseNode(job.getMachine(SOURCE), 850 * MILLISECOND);
    job.runWithLoad(SECOND);
    assertThat(job.simulation.getKafka().countOpenClients()).isGreaterThan(clientCount);
    job.runWithLoad(2 * SECOND);

    assertThat(job.simulation.getKafka().countOpenClients()).isEqualTo(clientCount);
    job.assertConverges();
  }

  @Test
  void checkpointThatLandsAfterTheEarlyLoadIsLoadedInstead() {
    var puts = job.holdStoreRequests(job.owner, "put", "");
    job.runWithLoad(SECOND);
    job.runUntilHeld(puts);
    recordSuccessorRequests(job.owner);
    job.faults.crashNode(job.getMachine(job.owner), true);
    job.simulation.runFor(850 * MILLISECOND);
    assertThat(successorRequests).isNotEmpty();

    successorRequests.clear();
    puts.releaseItems();
    job.runUntilEpoch(job.owner, 2);
    job.runUntilRunning(job.owner);

    assertThat(successorRequests).anyMatch(request -> request.operation().startsWith("get"));
    job.assertConverges();
  }

  /** The missing objects stand for those that a predecessor has compacted and deleted. */
  @Test
  void earlyLoadThatMissesASegmentIsRepeatedInTheSameEpoch() {
    var segmentReads = job.holdStoreRequests(job.owner, "getRange", "");
    job.faults.crashNode(job.getMachine(job.owner), true);
    job.runUntilHeld(segmentReads);
    var listings = job.holdStoreRequests(job.owner, "list", "");
    job.runUntilEpoch(job.owner, 2);
    SimulatedBucket bucket = job.simulation.getBucket();
    Map<String, byte[]> contents = new TreeMap<>();
    bucket
        .listObjects(job.simulation.getTopology().getStoragePrefix(job.owner))
        .forEach(
            each ->
                contents.put(each.name(), bucket.findObject(each.name()).orElseThrow().content()));

    contents.keySet().forEach(bucket::deleteObject);
    segmentReads.releaseItems();
    job.simulation.runFor(200 * MILLISECOND);
    contents.forEach(bucket::putObject);
    listings.releaseItems();

    job.assertConverges();
    assertThat(job.getEpoch(job.owner)).isEqualTo(2);
  }

  private void recordSuccessorRequests(TaskId task) {
    String prefix = job.simulation.getTopology().getStoragePrefix(task);
    SimulatedProcess first = job.getLoop(task).getWorker().getProcess();
    job.simulation
        .getBucket()
        .getService()
        .getInterceptor()
        .holdItems(
            request -> {
              if (request.target().startsWith(prefix)
                  && !request.sender().getProcess().equals(first)) {
                successorRequests.add(request);
              }
              return false;
            });
  }
}

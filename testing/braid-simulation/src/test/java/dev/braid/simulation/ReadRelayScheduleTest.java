package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.checker.Observation;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.workload.KeyHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a large cluster, which pass through the workers of the sources. */
class ReadRelayScheduleTest {
  private static final int OWNER_COUNT = 16;

  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.aggregateCount = OWNER_COUNT;
            options.maxDirectReadWorkerCount = 0;
          });
  private final Set<String> relayMachines = new LinkedHashSet<>();
  private final List<SimulatedNetwork.Message> readPackets = new ArrayList<>();
  private WorkerLoop reader;
  private String readerMachine;

  /** The keys whose owners are neither on the reader's worker nor on a relay's. */
  private List<KeyHistory> relayedKeys;

  @BeforeEach
  void publishKeys() {
    job.simulation.getClient().disableRandomReads();
    job.produceEvents(100, 1);
    job.simulation.runFor(SECOND);
    relayMachines.add(job.getMachine(TaskId.ofSource(0)));
    relayMachines.add(job.getMachine(TaskId.ofSource(1)));
    for (int owner = 0; relayMachines.size() < 3; owner++) {
      relayMachines.add(job.getMachine(new TaskId(TaskKind.AGGREGATE, 0, owner)));
    }
    WorkerProcess worker =
        job.simulation.getCluster().listWorkers().stream()
            .filter(candidate -> !relayMachines.contains(candidate.getMachine()))
            .findFirst()
            .orElseThrow();
    reader = worker.getLoops().get(0);
    readerMachine = worker.getMachine();
    relayedKeys =
        job.simulation.getProducer().getKeys().stream()
            .filter(key -> !key.getEvents().isEmpty())
            .filter(key -> !relayMachines.contains(getOwnerMachine(key)))
            .filter(key -> !readerMachine.equals(getOwnerMachine(key)))
            .toList();
    assertThat(relayedKeys.stream().map(this::getOwnerMachine).distinct()).hasSizeGreaterThan(2);
    job.simulation
        .getNetwork()
        .addSendListener(
            packet -> {
              if (ScriptedJob.containsMessage(packet, header -> header.type().isRead())) {
                readPackets.add(packet);
              }
            });
  }

  @Test
  void batchLeavesItsWorkerAsOnePacketAndReturnsAsAtMostTwo() {
    assertKeysAreReadWithin(relayedKeys, 15 * MILLISECOND);

    assertThat(readPackets).filteredOn(packet -> packet.isFrom(readerMachine)).hasSize(1);
    assertThat(readPackets).filteredOn(packet -> packet.isTo(readerMachine)).hasSizeBetween(1, 2);
    assertThat(listReadPeers()).hasSize(1).isSubsetOf(relayMachines);
    job.assertConverges();
  }

  @Test
  void pausedRelayDelaysOneReadByTheReplyTimeout() {
    job.faults.pauseNode(findPreferredRelay(), 10 * SECOND);

    assertKeysAreReadWithin(relayedKeys, 130 * MILLISECOND);
    assertKeysAreReadWithin(relayedKeys, 15 * MILLISECOND);

    assertThat(listReadPeers()).isSubsetOf(relayMachines);
    job.assertConverges();
  }

  @Test
  void twoLostRelaysDelayAReadByAtMostTwoReplyTimeouts() {
    for (String survivor : relayMachines) {
      cutLinks(
          packet ->
              relayMachines.stream()
                  .anyMatch(
                      relay -> !relay.equals(survivor) && isBetween(packet, readerMachine, relay)),
          300 * MILLISECOND);

      assertKeysAreReadWithin(relayedKeys, 230 * MILLISECOND);

      job.simulation.runFor(SECOND);
    }
    job.assertConverges();
  }

  @Test
  void ownerThatThePreferredRelayCannotReachIsReadThroughAnother() {
    String relay = findPreferredRelay();
    String owner = getOwnerMachine(relayedKeys.get(0));
    cutLinks(packet -> isBetween(packet, relay, owner), SECOND);

    assertKeysAreReadWithin(relayedKeys, 130 * MILLISECOND);

    job.assertConverges();
  }

  @Test
  void readThatTimesOutReplacesThePausedRelayForOtherOwners() {
    job.faults.pauseNode(findPreferredRelay(), 10 * SECOND);
    KeyHistory key = relayedKeys.get(0);
    assertThat(job.readKey(reader, key).result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE);
    job.simulation.runFor(15 * MILLISECOND);

    assertKeysAreReadWithin(listKeysOfOtherMachines(key), 15 * MILLISECOND);

    job.assertConverges();
  }

  @Test
  void pausedOwnerDelaysNoOtherKeyAndCausesNoDirectConnection() {
    KeyHistory key = relayedKeys.get(0);
    job.faults.pauseNode(getOwnerMachine(key), 10 * SECOND);
    List<Observation.Read> waitingReads = new ArrayList<>();
    job.simulation.getClient().sendRead(reader, relayedKeys, 0, 5 * SECOND, waitingReads::add);

    for (int round = 0; round < 10; round++) {
      assertKeysAreReadWithin(listKeysOfOtherMachines(key), 15 * MILLISECOND);
      job.simulation.runFor(50 * MILLISECOND);
    }

    assertThat(listReadPeers()).isSubsetOf(relayMachines);
    job.simulation.runUntil("the owner has recovered", () -> !waitingReads.isEmpty());
    assertThat(waitingReads).allMatch(read -> read.row().version() == 1);
    job.assertConverges();
  }

  /** A reply blocks the link that it takes, as a large one does on a slow network. */
  @Test
  void queryIsRepeatedThroughOtherRelaysWithABackOff() {
    KeyHistory key = relayedKeys.get(0);
    String owner = getOwnerMachine(key);
    Set<String> congestedRelays = new HashSet<>();
    var hold =
        job.simulation
            .getNetwork()
            .getInterceptor()
            .holdItems(
                packet -> {
                  if (!packet.isFrom(owner)
                      || !ScriptedJob.containsMessage(packet, header -> header.type().isRead())) {
                    return false;
                  }
                  if (ScriptedJob.containsMessage(
                      packet, header -> header.type() == MessageType.READ_REPLY)) {
                    congestedRelays.add(getMachine(packet.receiver()));
                  }
                  return congestedRelays.contains(getMachine(packet.receiver()));
                });
    job.simulation.getClient().sendRead(reader, List.of(key), 0, 5 * SECOND, read -> {});

    job.simulation.runFor(290 * MILLISECOND);
    assertThat(congestedRelays).hasSize(2);
    job.simulation.runFor(400 * MILLISECOND);
    assertThat(congestedRelays).hasSize(3);

    hold.releaseItems();
    job.assertConverges();
  }

  /** The checker of P2 fails the run if the second read gets the first one's row. */
  @Test
  void replyThatARelayDelaysAnswersNoLaterRead() {
    KeyHistory key = relayedKeys.get(0);
    String relay = findPreferredRelay();
    var hold =
        job.simulation
            .getNetwork()
            .getInterceptor()
            .holdItems(
                packet ->
                    packet.isFrom(relay)
                        && ScriptedJob.containsMessage(
                            packet, header -> header.type() == MessageType.READ_REPLY));
    job.readKey(reader, key);
    assertThat(hold.getHeldCount()).isPositive();
    job.simulation.getProducer().produceEvent(0, List.of(key), false);
    job.simulation.runFor(200 * MILLISECOND);
    assertThat(job.readKey(reader, key).row().version()).isEqualTo(2);

    List<Observation.Read> reads = new ArrayList<>();
    job.simulation.getClient().sendRead(reader, List.of(key), 0, SECOND, reads::add);
    hold.releaseItems();
    job.simulation.runUntil("the read completes", () -> !reads.isEmpty());

    assertThat(reads.get(0).row().version()).isEqualTo(2);
    job.assertConverges();
  }

  private void assertKeysAreReadWithin(List<KeyHistory> keys, long maxDelayNanos) {
    List<Observation.Read> reads = new ArrayList<>();
    long startNanos = job.getNanos();
    job.simulation.getClient().sendRead(reader, keys, 0, 2 * SECOND, reads::add);
    job.simulation.runUntil("the read completes", () -> !reads.isEmpty());
    assertThat(reads).allMatch(read -> read.row().version() == 1);
    assertThat(job.getNanos() - startNanos).isLessThan(maxDelayNanos);
  }

  private String findPreferredRelay() {
    assertKeysAreReadWithin(relayedKeys, 15 * MILLISECOND);
    return listReadPeers().get(0);
  }

  /** Returns the machines with which the reader has exchanged read messages. */
  private List<String> listReadPeers() {
    return readPackets.stream()
        .filter(packet -> packet.crossesBoundaryOf(readerMachine))
        .map(packet -> packet.isFrom(readerMachine) ? packet.receiver() : packet.sender())
        .map(ReadRelayScheduleTest::getMachine)
        .distinct()
        .toList();
  }

  private List<KeyHistory> listKeysOfOtherMachines(KeyHistory excluded) {
    return relayedKeys.stream()
        .filter(key -> !getOwnerMachine(key).equals(getOwnerMachine(excluded)))
        .toList();
  }

  private String getOwnerMachine(KeyHistory key) {
    return job.getMachine(new KeyRouter(job.simulation.getTopology()).getOwner(0, key.encodeKey()));
  }

  private void cutLinks(Predicate<SimulatedNetwork.Message> filter, long durationNanos) {
    job.faults.disturbNetwork(
        "cut links of a relay", SimulatedNetwork.LinkFault.ofPartition(filter), durationNanos);
  }

  private static boolean isBetween(SimulatedNetwork.Message packet, String left, String right) {
    return packet.crossesBoundaryOf(left) && packet.crossesBoundaryOf(right);
  }

  private static String getMachine(SimulatedThread thread) {
    return thread.getProcess().getMachine();
  }
}

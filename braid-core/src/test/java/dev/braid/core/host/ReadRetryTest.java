package dev.braid.core.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryBudget;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.lease.Lease;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.ReadEviction;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.source.ChunkBudget;
import dev.braid.core.task.TaskSettings;
import dev.braid.state.RowPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When reads and exports repeat their queries. The owner's host has not started the task yet. */
class ReadRetryTest {
  private static final Endpoint READER = new Endpoint("reader", 0);
  private static final Endpoint OWNER = new Endpoint("owner", 0);
  private static final JobTopology JOB =
      SampleTopologies.createTopology(Parallelism.ofAggregateCount(1), 1, 1);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  private record Packet(long sendMillis, Endpoint destination, byte[] bytes) {}

  private final ManualClock clock = new ManualClock();
  private final Queue<Runnable> inbox = new ArrayDeque<>();
  private final Queue<Packet> link = new ArrayDeque<>();
  private final List<Packet> sentPackets = new ArrayList<>();
  private final Placement placement = new Placement();
  private final TaskHost reader = createHost(READER);
  private final TaskHost owner = createHost(OWNER);
  private long linkDelayMillis = 1;

  @ParameterizedTest
  @EnumSource(names = {"READ_QUERY", "PAGE_QUERY"})
  void queryIsSentOncePerRoundTripOfASlowLink(MessageType type) {
    linkDelayMillis = 500;
    startRead(type);

    runUntil(3_000);

    assertThat(listPackets(type)).hasSize(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_QUERY", "PAGE_QUERY"})
  void lostQueryIsRepeatedOneRoundTripAfterTheReplyTimeout(MessageType type) {
    startRead(type);
    runUntil(1);
    link.clear();

    runUntil(110);

    // A read also waits for two passes over the inbox, of 2 ms each.
    assertThat(listPackets(type).get(1).sendMillis()).isBetween(102L, 106L);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_QUERY", "PAGE_QUERY"})
  void movedOwnerGetsTheQueryWithoutAReplyFromItsPreviousWorker(MessageType type) {
    linkDelayMillis = 60_000;
    startRead(type);
    runUntil(3_000);
    placement.endpoint = new Endpoint("new owner", 0);

    runUntil(3_100);

    assertThat(listPackets(type))
        .extracting(Packet::destination)
        .containsExactly(OWNER, placement.endpoint);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_QUERY", "PAGE_QUERY"})
  void readsThatTimeOutSendAtMostTwoQueriesPerRoundTrip(MessageType type) {
    linkDelayMillis = 500;

    repeatReadUntil(type, 3_000);

    assertThat(listPackets(type)).hasSizeBetween(2, 6);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_QUERY", "PAGE_QUERY"})
  void readStartsWithItsQueryOnceAProbeHasReturned(MessageType type) {
    linkDelayMillis = 500;
    repeatReadUntil(type, 500);
    runUntil(2_000);

    startRead(type);
    runUntil(2_001);

    assertThat(listPackets(type)).extracting(Packet::sendMillis).containsExactly(0L, 2_000L);
  }

  /** The long poll ends while its second query has been in transit for over 50 ms. */
  @Test
  void readStartsWithItsQueryAfterALongPollThatGotReplies() {
    linkDelayMillis = 40;
    startRead(MessageType.READ_QUERY, MILLISECONDS.toNanos(150));
    runUntil(1_000);
    assertThat(listPackets(MessageType.READ_QUERY)).hasSize(2);
    sentPackets.clear();

    startRead(MessageType.READ_QUERY, 0);
    runUntil(2_000);

    assertThat(listPackets(MessageType.READ_QUERY))
        .extracting(Packet::sendMillis)
        .containsExactly(1_000L);
  }

  @Test
  void longKeysAreSplitIntoQueriesOfAboutOneMebibyte() {
    List<byte[]> keys = Collections.nCopies(1_000, new byte[16_000]);
    reader.read(new ReadRequest(JOB.id(), 0, keys, 0, TIMEOUT_NANOS), rows -> {});

    runUntil(1);

    assertThat(sentPackets)
        .hasSize(16)
        .allSatisfy(packet -> assertThat(packet.bytes().length).isLessThan(1_100_000));
  }

  @Test
  void readOfASilentOwnerMayBeEvicted() {
    linkDelayMillis = 60_000;
    RecordingEviction eviction = startEvictableRead();

    runUntil(110);

    assertThat(eviction.isAllowed).isTrue();
  }

  /**
   * A read starts every 50 ms and takes 1 s. The owner has no row, so its answer is no progress.
   */
  @Test
  void readMayBeEvictedOnlyOnceABusyOwnerHasAnsweredIt() {
    linkDelayMillis = 500;
    RecordingEviction eviction = null;
    for (int millis = 0; millis < 2_900; millis += 50) {
      RecordingEviction started = startEvictableRead();
      eviction = millis == 2_000 ? started : eviction;
      runUntil(millis + 50);
      assertThat(eviction != null && eviction.isAllowed).isFalse();
    }

    runUntil(3_200);

    assertThat(eviction.isAllowed).isTrue();
  }

  private RecordingEviction startEvictableRead() {
    RecordingEviction eviction = new RecordingEviction();
    reader.read(
        new ReadRequest(JOB.id(), 0, List.of(new byte[1]), false, 0, TIMEOUT_NANOS, eviction),
        rows -> {});
    return eviction;
  }

  /** Starts a read with a timeout of 200 ms every 250 ms. */
  private void repeatReadUntil(MessageType type, long endMillis) {
    while (clock.millis < endMillis) {
      startRead(type, MILLISECONDS.toNanos(200));
      runUntil(clock.millis + 250);
    }
  }

  private void startRead(MessageType type) {
    startRead(type, TIMEOUT_NANOS);
  }

  private void startRead(MessageType type, long timeoutNanos) {
    if (type == MessageType.READ_QUERY) {
      reader.read(new ReadRequest(JOB.id(), 0, List.of(new byte[1]), 0, timeoutNanos), rows -> {});
    } else {
      TaskId task = new TaskId(TaskKind.AGGREGATE, 0, 0);
      reader.readPage(new PageRequest(JOB, task, RowPage.START, 1, timeoutNanos), page -> {});
    }
  }

  private List<Packet> listPackets(MessageType type) {
    return sentPackets.stream()
        .filter(packet -> PacketFormat.collectTypes(packet.bytes()).contains(type))
        .toList();
  }

  private void runUntil(long endMillis) {
    for (; clock.millis < endMillis; clock.millis++) {
      while (!link.isEmpty() && link.peek().sendMillis() + linkDelayMillis <= clock.millis) {
        Packet packet = link.remove();
        (packet.destination().equals(READER) ? reader : owner).handlePacket(packet.bytes());
      }
      while (!inbox.isEmpty()) {
        inbox.remove().run();
      }
      reader.step();
      owner.step();
    }
  }

  private void sendPacket(Endpoint destination, byte[] bytes) {
    Packet packet = new Packet(clock.millis, destination, bytes);
    link.add(packet);
    sentPackets.add(packet);
  }

  private TaskHost createHost(Endpoint endpoint) {
    TaskHost host =
        new TaskHost(
            new HostEnvironment(
                endpoint,
                clock,
                new SplittableRandom(1),
                this::sendPacket,
                inbox::add,
                null,
                null,
                null,
                null,
                new MemoryBudget(area -> 1 << 20),
                new ChunkBudget(1, 1),
                TaskSettings.DEFAULT,
                TaskExecutors.UNTRACKED));
    host.applyAssignment(
        new HostAssignment(new ValidLease(), List.of(placement), List.of(), List.of()));
    return host;
  }

  private static final class RecordingEviction implements ReadEviction {
    private boolean isAllowed;

    @Override
    public boolean isRequested() {
      return false;
    }

    @Override
    public void setAllowed(boolean isAllowedNow) {
      isAllowed = isAllowedNow;
    }
  }

  private static final class ManualClock implements Clock {
    private long millis;

    @Override
    public long getNanos() {
      return MILLISECONDS.toNanos(millis);
    }

    @Override
    public long getWallMillis() {
      return millis;
    }
  }

  private static final class ValidLease implements Lease {
    @Override
    public boolean isValid() {
      return true;
    }

    @Override
    public boolean isGrantedAfter(long nanos) {
      return true;
    }

    @Override
    public long getConfirmedWallMillis() {
      return 1;
    }

    @Override
    public long getLatestWallMillis() {
      return 1;
    }
  }

  private static final class Placement implements JobPlacement {
    private Endpoint endpoint = OWNER;

    @Override
    public JobTopology getTopology() {
      return JOB;
    }

    @Override
    public int countWorkers() {
      return 2;
    }

    @Override
    public int getEpoch(TaskId task) {
      return 1;
    }

    @Override
    public Endpoint getEndpoint(TaskId task) {
      return endpoint;
    }
  }
}

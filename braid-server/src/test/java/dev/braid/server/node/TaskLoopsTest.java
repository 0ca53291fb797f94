package dev.braid.server.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryBudget;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.channel.Payload;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.HostEnvironment;
import dev.braid.core.host.TaskExecutors;
import dev.braid.core.host.TaskHost;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.lease.Lease;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.core.source.ChunkBudget;
import dev.braid.core.task.TaskSettings;
import dev.braid.server.runtime.EventLoop;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import dev.braid.state.RowPage;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads through an event loop whose inbox always holds 3 s of work, by a manual clock. */
@Timeout(50)
class TaskLoopsTest {
  private static final String SQL =
      """
      CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'kafka:1', topic = 't');
      CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) FROM s GROUP BY k;
      """;
  private static final int JOB_ID = 1;
  private static final int EXPIRED_TAG = 2;
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(200);
  private static final TaskId OWNER = new TaskId(TaskKind.AGGREGATE, 0, 0);
  private static final Endpoint OWNER_ENDPOINT = new Endpoint("owner", 0);
  private static final ReadRequest READ =
      new ReadRequest(JOB_ID, 0, List.of(new byte[1]), 0, TIMEOUT_NANOS);

  private record TimedResult<T>(T result, long durationNanos) {}

  private final ManualClock clock = new ManualClock();
  @AutoClose private final EventLoop loop = EventLoop.start("test", clock);
  private Consumer<Message> owner = query -> {};
  private TaskLoops loops;

  @BeforeEach
  void startBusyLoop() throws JobFileException {
    TaskHost host =
        new TaskHost(
            new HostEnvironment(
                new Endpoint("worker", 0),
                clock,
                new SplittableRandom(1),
                (destination, packet) -> PacketFormat.readMessages(packet, owner),
                loop::executeWithPriority,
                null,
                null,
                null,
                null,
                new MemoryBudget(area -> 1 << 20),
                new ChunkBudget(1, 1),
                TaskSettings.DEFAULT,
                TaskExecutors.UNTRACKED));
    JobTopology job =
        new JobTopology(
            JOB_ID,
            "job",
            "job-1",
            JobCompiler.compileJob(SQL, Map.of()),
            Parallelism.ofAggregateCount(1),
            HotKeyPolicy.DEFAULT,
            new InputTopic("id", List.of(0L)),
            List.of());
    loops = new TaskLoops(List.of(new TaskLoops.HostLoop(loop, host)));
    loop.setStateMachine(host::step);
    loops.applyAssignment(
        0, new HostAssignment(new ValidLease(), List.of(new Placement(job)), List.of(), List.of()));
    loops.collectStatistics().join();
    for (int index = 0; index < 300; index++) {
      loop.execute(this::runBacklogEntry);
    }
  }

  @Test
  void readOfASilentOwnerEndsAtItsTimeout() {
    var read = measureRead(() -> loops.readRows(0, READ));

    assertThat(read.result()).containsExactly(ReadResult.UNAVAILABLE);
    assertThat(read.durationNanos())
        .isBetween(TIMEOUT_NANOS, TIMEOUT_NANOS + MILLISECONDS.toNanos(30));
  }

  @Test
  void replyOvertakesTheBacklog() {
    answerQueries(
        MessageType.READ_REPLY,
        writer -> {
          writer.writeVarLong(0);
          writer.writeByte(EXPIRED_TAG);
        });

    var read = measureRead(() -> loops.readRows(0, READ));

    assertThat(read.result()).containsExactly(ReadResult.EXPIRED);
    assertThat(read.durationNanos()).isLessThan(TIMEOUT_NANOS);
  }

  @Test
  void pageDoesNotTimeOutInTheInbox() {
    answerQueries(MessageType.PAGE_REPLY, writer -> writer.writeLong(RowPage.END));
    PageRequest request =
        new PageRequest(
            JOB_ID,
            new Parallelism(1, 1, 1),
            OWNER,
            RowPage.START,
            1,
            TIMEOUT_NANOS,
            () -> false,
            null);

    var read = measureRead(() -> loops.readPage(0, request));

    assertThat(read.result()).isPresent();
    assertThat(read.durationNanos()).isLessThan(TIMEOUT_NANOS);
  }

  private void runBacklogEntry() {
    clock.nanos += MILLISECONDS.toNanos(10);
    loop.execute(this::runBacklogEntry);
  }

  /** Each reply shares its packet with a message for a task. */
  private void answerQueries(MessageType replyType, Payload result) {
    owner =
        query -> {
          Outbox outbox = new Outbox(OWNER_ENDPOINT);
          outbox.addMessage(
              query.origin(),
              new MessageHeader(MessageType.ROW_FRAME, JOB_ID, OWNER),
              OWNER,
              result);
          outbox.addMessage(
              query.origin(),
              new MessageHeader(replyType, JOB_ID, OWNER),
              OWNER,
              writer -> {
                writer.writeLong(query.payload().readLong());
                result.writeTo(writer);
              });
          outbox.flush((destination, packet) -> loops.deliverPacket(destination.loop(), packet));
        };
  }

  /** Reads the clock only on the loop's thread. */
  private <T> TimedResult<T> measureRead(Supplier<CompletableFuture<T>> read) {
    return CompletableFuture.completedFuture(read)
        .thenComposeAsync(
            starter -> {
              long startNanos = clock.nanos;
              return starter
                  .get()
                  .thenApply(result -> new TimedResult<>(result, clock.nanos - startNanos));
            },
            loop)
        .join();
  }

  private static final class ManualClock implements Clock {
    private long nanos;

    @Override
    public long getNanos() {
      return nanos;
    }

    @Override
    public long getWallMillis() {
      return 0;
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

  private record Placement(JobTopology topology) implements JobPlacement {
    @Override
    public JobTopology getTopology() {
      return topology;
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
      return OWNER_ENDPOINT;
    }
  }
}

package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.MemoryBudget;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.rank.CandidateServer;
import dev.braid.core.rank.Ranker;
import dev.braid.core.rank.TopReader;
import dev.braid.core.rank.TopRequest;
import dev.braid.core.rank.TopResult;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.KeyCodec;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.LoopServices;
import dev.braid.core.task.ScanPacer;
import dev.braid.core.task.TaskContext;
import dev.braid.core.task.TaskSettings;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The reader, the ranker and the owners' candidates of one view, on one event loop. The rows are in
 * a map, whose latencies a test sets, and the rankings order them by their versions.
 */
final class RankingFixture implements Clock, JobPlacement {
  static final long START_MILLIS = 1_798_761_600_000L;

  private static final Endpoint ENDPOINT = new Endpoint("worker", 0);
  private static final int PAGE_ROW_COUNT = 500;

  final List<Owner> owners;
  long pageLatencyNanos;
  long pageWorkNanos;
  long loadLatencyNanos;
  long queryCount;
  long maxStepBytes;
  long maxStateBytes;

  private final int ownerCount;
  private final KeyCodec codec;
  private final KeyRouter router;
  private final MemoryBudget memory;
  private final Outbox outbox = new Outbox(ENDPOINT);
  private final Ranker ranker;
  private final TopReader reader;
  private JobTopology topology;
  private long nanos;

  RankingFixture(String views, int ownerCount, long areaBytes) {
    this.ownerCount = ownerCount;
    topology = createTopology(views);
    codec = new KeyCodec(topology.plan().views().get(0));
    router = new KeyRouter(topology);
    memory = new MemoryBudget(area -> areaBytes);
    SplittableRandom random = new SplittableRandom(1);
    LoopServices services =
        new LoopServices(
            this, random, outbox, null, null, memory, TaskSettings.DEFAULT, new ScanPacer());
    owners = IntStream.range(0, ownerCount).mapToObj(index -> new Owner(services, index)).toList();
    ranker = new Ranker(this, random, outbox, jobId -> this, memory.getPool(MemoryArea.STATE));
    reader =
        new TopReader(
            this,
            random,
            outbox,
            jobId -> this,
            (request, onRows) ->
                onRows.accept(request.keys().stream().map(this::readRow).toList()));
  }

  /** {@code views} must differ only in their rankings. */
  void updateJob(String views) {
    topology = createTopology(views);
    ranker.handlePlacementChange();
    owners.forEach(owner -> owner.candidates.handlePlacement());
  }

  Owner findOwner(String... columns) {
    return findOwner(codec.encodeKey(List.of(columns)));
  }

  void setVersion(long version, String... columns) {
    byte[] key = codec.encodeKey(List.of(columns));
    long[] words = new long[topology.plan().views().get(0).layout().getWidth()];
    words[RowLayout.VERSION] = version;
    Owner owner = findOwner(key);
    owner.rowsByHash.put(hashKey(key), new RowPage.Row(key, words, Blobs.NONE));
    owner.candidates.handleChange(key, 0, key.length);
  }

  /** Lets the first owner apply a frame whose events are {@code ageMillis} old. */
  void applyInput(long ageMillis) {
    owners.get(0).candidates.handleInput(getWallMillis() - ageMillis);
  }

  /** {@code windowStartMillis} is null for the window that starts in the current second. */
  void startRead(int ranking, Long windowStartMillis, int rowCount, Consumer<TopResult> onResult) {
    reader.startRead(
        new TopRequest(
            topology,
            topology.plan().rankings().get(ranking),
            windowStartMillis == null ? getWallMillis() / 1_000 * 1_000 : windowStartMillis,
            windowStartMillis == null,
            rowCount,
            2 * SECOND,
            () -> false),
        onResult);
  }

  TopResult readTop(int ranking, Long windowStartMillis, int rowCount) {
    List<TopResult> results = new ArrayList<>();
    startRead(ranking, windowStartMillis, rowCount, results::add);
    while (results.isEmpty()) {
      runFor(MILLISECOND);
    }
    return results.get(0);
  }

  static List<Long> listVersions(TopResult result) {
    return result.rows().stream().map(row -> row.row()[RowLayout.VERSION]).toList();
  }

  List<DeliveryProblem> listProblems() {
    return owners.stream().flatMap(owner -> owner.candidates.findStall().stream()).toList();
  }

  void runFor(long durationNanos) {
    for (long endNanos = nanos + durationNanos; nanos < endNanos; nanos += 10 * MILLISECOND) {
      owners.stream()
          .filter(owner -> !owner.isDown)
          .forEach(owner -> owner.candidates.step(nanos, true, getWallMillis()));
      reader.step(nanos);
      ranker.step(nanos);
      List<byte[]> packets = new ArrayList<>();
      outbox.flush((destination, packet) -> packets.add(packet));
      maxStepBytes = Math.max(maxStepBytes, packets.stream().mapToLong(each -> each.length).sum());
      packets.forEach(packet -> PacketFormat.readMessages(packet, this::handleMessage));
      maxStateBytes = Math.max(maxStateBytes, memory.getPool(MemoryArea.STATE).getUsedBytes());
    }
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public long getWallMillis() {
    return START_MILLIS + nanos / MILLISECOND;
  }

  @Override
  public JobTopology getTopology() {
    return topology;
  }

  @Override
  public int countWorkers() {
    return 1;
  }

  @Override
  public int getEpoch(TaskId task) {
    return 1;
  }

  @Override
  public Endpoint getEndpoint(TaskId task) {
    return ENDPOINT;
  }

  private JobTopology createTopology(String views) {
    return new JobTopology(
        1,
        "job",
        "job-0",
        SalesJob.compileJob(views),
        Parallelism.ofAggregateCount(ownerCount),
        HotKeyPolicy.DEFAULT,
        new InputTopic("events", List.of(0L)),
        List.of());
  }

  private void handleMessage(Message message) {
    switch (message.header().type()) {
      case TOP_QUERY -> ranker.handleQuery(message);
      case TOP_REPLY -> reader.handleReply(message);
      case CANDIDATE_REPLY -> ranker.handleReport(message);
      default -> {
        queryCount++;
        owners.get(message.target().index()).candidates.handleQuery(message);
      }
    }
  }

  private Owner findOwner(byte[] key) {
    return owners.get(router.getOwner(0, key).index());
  }

  private ReadResult readRow(byte[] key) {
    Owner owner = findOwner(key);
    return owner.isDown
        ? ReadResult.UNAVAILABLE
        : owner.completeRow(owner.rowsByHash.get(hashKey(key)));
  }

  private static long hashKey(byte[] key) {
    return KeyHash.hashKey(key, 0, key.length);
  }

  final class Owner implements CandidateServer.Rows {
    boolean isDown;
    int fullScanCount;
    int pageCount;

    private final NavigableMap<Long, RowPage.Row> rowsByHash = new TreeMap<>();
    private final CandidateServer candidates;
    private long nextLoadNanos;

    private Owner(LoopServices services, int index) {
      TaskId task = new TaskId(TaskKind.AGGREGATE, 0, index);
      candidates =
          new CandidateServer(
              new TaskContext(services, null, RankingFixture.this, task, 1, true, Runnable::run),
              this);
    }

    @Override
    public PageRead readPage(long fromHash, long maxEndHash, int maxRowCount) {
      fullScanCount += fromHash == RowPage.START ? 1 : 0;
      return readFilteredPage(fromHash, maxRowCount, upperHash -> true);
    }

    @Override
    public PageRead readFilteredPage(long fromHash, int maxRowCount, IntPredicate upperHashFilter) {
      long readyNanos = nanos + pageLatencyNanos;
      pageCount++;
      return () -> {
        if (nanos < readyNanos) {
          return null;
        }
        nanos += pageWorkNanos;
        List<RowPage.Row> rows = new ArrayList<>();
        int readCount = 0;
        for (var entry : rowsByHash.tailMap(fromHash).entrySet()) {
          if (readCount++ == PAGE_ROW_COUNT) {
            return new RowPage(rows, entry.getKey());
          }
          if (upperHashFilter.test((int) (entry.getKey() >> Integer.SIZE))) {
            rows.add(entry.getValue());
          }
        }
        return new RowPage(rows, RowPage.END);
      };
    }

    @Override
    public ReadResult completeRow(RowPage.Row row) {
      return new ReadResult(ReadResult.Status.OK, row.words(), Blobs.NONE, 0, 0);
    }

    @Override
    public PageResult completePage(RowPage page, long completeThroughMillis) {
      return new PageResult(
          page.rows().stream().map(RowPage.Row::key).toList(),
          page.rows().stream().map(this::completeRow).toList(),
          page.endHash());
    }

    @Override
    public ReadResult loadRow(byte[] key) {
      if (nanos < nextLoadNanos) {
        return null;
      }
      nextLoadNanos = nanos + loadLatencyNanos;
      return completeRow(rowsByHash.get(hashKey(key)));
    }

    @Override
    public ReadResult findWindowRefusal(long startMillis) {
      return null;
    }

    @Override
    public long limitCompleteThrough(long startMillis, long completeThroughMillis) {
      return completeThroughMillis;
    }
  }
}

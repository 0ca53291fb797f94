package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.Shard;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.state.RowPage;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Exports one aggregate task again and again, each page through another worker. The checkers get a
 * page as a read of every key in its range of hashes, so a missed key is one that is absent after
 * it had a row.
 */
final class ExportClient {
  private static final long TIMEOUT_NANOS = 3 * SECOND;
  private static final ReadResult ABSENT =
      new ReadResult(ReadResult.Status.ABSENT, new long[0], Blobs.NONE, 0, 0);

  private final Simulation simulation;
  private final SimulationContext context;
  private final SeededRandom random;
  private TaskId owner;
  private int ownerCount;
  private long fromHash = RowPage.START;
  private int requestCount;
  private int passCount;
  private long excludedPauseNanos;

  ExportClient(Simulation simulation, TaskId owner) {
    this.simulation = simulation;
    this.context = simulation.getContext();
    this.random = context.random().split();
    this.owner = owner;
    this.ownerCount = simulation.getTopology().parallelism().aggregateCount();
  }

  int getPassCount() {
    return passCount;
  }

  /**
   * Runs until the current pass ends, or a task has stopped for a cause that a fault permits. The
   * timeout excludes this client's own pauses after pages with rows.
   */
  void runUntilPassEnds() {
    int initialPassCount = passCount;
    long deadlineNanos = getServiceNanos() + Simulation.TIMEOUT_NANOS;
    BooleanSupplier hasEnded =
        () ->
            passCount > initialPassCount
                || !simulation.getCheckers().getTaskFailure().getPermittedFailures().isEmpty();
    while (!context.scheduler().runUntil(hasEnded, deadlineNanos - getServiceNanos())) {
      if (getServiceNanos() >= deadlineNanos) {
        throw new Violation(ExportClient.class, "timeout in the export of " + owner);
      }
    }
  }

  private long getServiceNanos() {
    return context.getNanos() - excludedPauseNanos;
  }

  void requestPage() {
    JobTopology topology = simulation.getTopology();
    if (topology.parallelism().aggregateCount() > ownerCount) {
      // A cursor from before a rescale is refused, so the export starts again with one child.
      int childNumber = random.nextInt(topology.parallelism().aggregateCount() / ownerCount);
      owner = new TaskId(owner.kind(), owner.stage(), owner.index() + childNumber * ownerCount);
      ownerCount = topology.parallelism().aggregateCount();
      fromHash = RowPage.START;
    }
    WorkerLoop loop = simulation.getClient().drawLoop();
    int requestNumber = ++requestCount;
    long requestNanos = context.getNanos();
    PageRequest request =
        new PageRequest(topology, owner, fromHash, random.chooseInt(1, 5, 100), TIMEOUT_NANOS);
    Runnable maybeRequestNext =
        () -> {
          if (requestNumber == requestCount) {
            requestPage();
          }
        };
    Consumer<PageResult> onPage =
        page -> {
          checkPage(loop, request, requestNanos, page);
          if (requestNumber == requestCount) {
            passCount += page.endHash() == RowPage.END ? 1 : 0;
            fromHash = page.endHash() == RowPage.END ? RowPage.START : page.endHash();
            long pauseNanos = random.nextLong(200 * MILLISECOND);
            excludedPauseNanos += page.keys().isEmpty() ? 0 : pauseNanos;
            context.scheduler().schedule(pauseNanos, maybeRequestNext);
          }
        };
    loop.callHost(host -> host.readPage(request, page -> page.ifPresent(onPage)));
    context.scheduler().schedule(TIMEOUT_NANOS, maybeRequestNext);
  }

  private void checkPage(WorkerLoop loop, PageRequest request, long requestNanos, PageResult page) {
    Map<String, ReadResult> rows = new TreeMap<>();
    for (int index = 0; index < page.keys().size(); index++) {
      rows.put(new String(page.keys().get(index), UTF_8), page.rows().get(index));
    }
    if (rows.size() < page.keys().size() || rows.size() > request.maxRowCount()) {
      throw new Violation(
          ExportClient.class,
          request + " returns " + page.keys().size() + " rows of the keys " + rows.keySet());
    }
    // An export leaves out expired windows, of which this client cannot know.
    boolean mayOmitKeys =
        simulation.getPlan().views().get(owner.stage()).findExpiringWindow().isPresent();
    List<KeyHistory> keys = new ArrayList<>();
    List<ReadResult> results = new ArrayList<>();
    for (KeyHistory key : listKeys(request, page.endHash())) {
      ReadResult row = rows.remove(new String(key.encodeKey(), UTF_8));
      if (row != null || !(mayOmitKeys || key.mayBeErased())) {
        keys.add(key);
        results.add(row != null ? row : ABSENT);
      }
    }
    if (!rows.isEmpty()) {
      throw new Violation(
          ExportClient.class, request + " returns keys outside its range: " + rows.keySet());
    }
    context.coverage().countPath("rows exported", page.keys().size());
    simulation
        .getClient()
        .createResultChecker(loop, keys, requestNanos, 0, read -> {})
        .accept(results);
  }

  private List<KeyHistory> listKeys(PageRequest request, long endHash) {
    Shard shard = new Shard(request.owner().index(), request.parallelism().aggregateCount());
    return simulation.getProducer().getKeys().stream()
        .filter(
            key -> {
              byte[] bytes = key.encodeKey();
              long hash = KeyHash.hashKey(bytes, 0, bytes.length);
              return hash >= request.fromHash()
                  && RowPage.isBefore(hash, endHash)
                  && key.getView() == owner.stage()
                  && shard
                      .createKeyFilter(simulation.getTopology().plan().views().get(owner.stage()))
                      .containsKey(bytes, 0, bytes.length);
            })
        .toList();
  }
}

package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.job.TaskId;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.checker.DroppedStages;
import dev.braid.simulation.checker.Observation;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.AppendedOutputs;
import dev.braid.simulation.workload.DecodedRow;
import dev.braid.simulation.workload.IdentityJob;
import dev.braid.simulation.workload.KeyHistory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads keys through workers, as the HTTP routes do, and shows the replies to the checkers. */
public final class ReadClient {
  private static final DecodedRow NO_ROW = new DecodedRow(0, new BitSet(), new BitSet());

  private final Simulation simulation;
  private final SimulationContext context;
  private final SeededRandom random;
  private final IdentityJob job;
  private boolean readsAfterRecovery = true;
  private boolean readsRandomKeys = true;

  ReadClient(Simulation simulation, IdentityJob job) {
    this.simulation = simulation;
    this.context = simulation.getContext();
    this.random = context.random().split();
    this.job = job;
  }

  /** Sends one request for keys of one view. It gets no reply if the worker crashes. */
  public void sendRead(
      WorkerLoop loop,
      List<KeyHistory> keys,
      long minimumVersion,
      long timeoutNanos,
      Consumer<Observation.Read> onReply) {
    int view = keys.get(0).getView();
    ReadRequest request =
        new ReadRequest(
            simulation.getTopology().id(),
            view,
            keys.stream().map(KeyHistory::encodeKey).toList(),
            minimumVersion,
            timeoutNanos);
    Consumer<List<ReadResult>> onResults =
        createResultChecker(loop, keys, context.getNanos(), minimumVersion, onReply);
    loop.callHost(host -> host.read(request, onResults));
  }

  /** Returns a consumer of one result for each of {@code keys}. */
  Consumer<List<ReadResult>> createResultChecker(
      WorkerLoop loop,
      List<KeyHistory> keys,
      long requestNanos,
      long minimumVersion,
      Consumer<Observation.Read> onReply) {
    WorkerProcess worker = loop.getWorker();
    return results -> {
      for (int index = 0; index < keys.size() && worker.getProcess().isAlive(); index++) {
        ReadResult result = results.get(index);
        DecodedRow row =
            switch (result.status()) {
              case OK -> job.decodeResult(keys.get(index), result);
              case ERASED -> DecodedRow.ERASED;
              case ABSENT, EXPIRED, MERGE_FAILED, UNAVAILABLE -> NO_ROW;
            };
        Observation.Read read =
            new Observation.Read(
                keys.get(index), worker.getMachine(), requestNanos, minimumVersion, result, row);
        context.coverage().countPath("read " + result.status());
        simulation.getCheckers().checkObservation(read);
        if (result.status() == ReadResult.Status.OK) {
          AppendedOutputs.checkResult(simulation.getTopology(), read.key(), read.row(), result);
        }
        onReply.accept(read);
      }
    };
  }

  /** Reads every key through one worker, and returns the replies that arrive within 3 s. */
  public List<Observation.Read> readAllKeys() {
    DroppedStages dropped = simulation.getCheckers().getDroppedStages();
    List<KeyHistory> keys =
        simulation.getProducer().getKeys().stream()
            .filter(key -> !dropped.hasView(key.getView()))
            .toList();
    List<Observation.Read> reads = new ArrayList<>();
    WorkerLoop loop = drawLoop();
    for (int view = 0; view < job.getPlan().views().size(); view++) {
      List<KeyHistory> viewKeys = selectKeys(keys, view);
      if (!viewKeys.isEmpty()) {
        sendRead(loop, viewKeys, 0, 2 * SECOND, reads::add);
      }
    }
    context.scheduler().runUntil(() -> reads.size() == keys.size(), 3 * SECOND);
    return reads;
  }

  /** Disables {@link #readOwnedKeys}, whose lookups exhaust a restore's limit on ranged GETs. */
  public void disableRecoveryReads() {
    readsAfterRecovery = false;
  }

  /** Disables the reads of {@link #startReading}, for a script that counts its own packets. */
  void disableRandomReads() {
    readsRandomKeys = false;
  }

  /** Reads all keys of an owner that has just recovered, which is when a row could go back. */
  void readOwnedKeys(WorkerLoop loop, TaskId owner) {
    KeyRouter router = new KeyRouter(simulation.getTopology());
    List<KeyHistory> keys =
        simulation.getProducer().getKeys().stream()
            .filter(key -> router.getOwner(key.getView(), key.encodeKey()).equals(owner))
            .toList();
    if (readsAfterRecovery && !keys.isEmpty()) {
      sendRead(loop, keys, 0, 50 * MILLISECOND, read -> {});
    }
  }

  /** Starts to read random keys through random workers, paused and cut-off ones too. */
  public void startReading() {
    List<KeyHistory> keys = simulation.getProducer().getKeys();
    if (readsRandomKeys && !keys.isEmpty()) {
      List<KeyHistory> drawn = Stream.generate(() -> drawKey(keys)).limit(4).toList();
      KeyHistory first = drawn.get(0);
      long timeoutNanos = random.chooseInt(50, 50, 300, 2500) * MILLISECOND;
      if (random.drawChance(0.1)) {
        long version = simulation.getCheckers().getForwardOnly().getHighestVersion(first);
        sendRead(drawLoop(), List.of(first), version + random.nextInt(2), timeoutNanos, read -> {});
      } else {
        sendRead(drawLoop(), selectKeys(drawn, first.getView()), 0, timeoutNanos, read -> {});
      }
    }
    context.scheduler().schedule(random.nextLong(50 * MILLISECOND), this::startReading);
  }

  /** Prefers keys with many events, since those change the most often. */
  private KeyHistory drawKey(List<KeyHistory> keys) {
    KeyHistory first = random.chooseElement(keys);
    KeyHistory second = random.chooseElement(keys);
    return first.getEvents().size() >= second.getEvents().size() ? first : second;
  }

  WorkerLoop drawLoop() {
    return random.chooseElement(
        random.chooseElement(simulation.getCluster().listWorkers()).getLoops());
  }

  private static List<KeyHistory> selectKeys(List<KeyHistory> keys, int view) {
    return keys.stream().filter(key -> key.getView() == view).toList();
  }
}

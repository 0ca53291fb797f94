package dev.braid.simulation.checker;

import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.TaskKind;
import dev.braid.core.lease.Lease;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.Violation;
import dev.braid.state.StoreSpecification;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R6, which P2 rests on: an epoch is loaded once, writes nothing before it starts, and never holds
 * a lease after a later epoch has started. Clients notice a breach only if a read happens to fall
 * into it, so this finds lease races in far fewer seeds than {@link ForwardOnlyChecker} does.
 */
public final class FencingChecker {
  private record Epoch(String storagePrefix, int number) {}

  private record Holder(WorkerLoop loop, Lease lease) {}

  private record LastReport(WorkerLoop loop, TaskState state, StopProgress stopProgress) {}

  private final Set<Epoch> loadedEpochs = new HashSet<>();
  private final Map<Epoch, LastReport> lastReports = new HashMap<>();
  private final Map<Epoch, Holder> activeEpochs = new LinkedHashMap<>();
  private final Map<String, Integer> highestStartedEpochs = new HashMap<>();

  public void checkReport(String storagePrefix, WorkerLoop loop, TaskReport report) {
    Epoch epoch = new Epoch(storagePrefix, report.epoch());
    LastReport previous =
        lastReports.put(epoch, new LastReport(loop, report.state(), report.stopProgress()));
    switch (report.state()) {
      case RESTORING -> {
        if (!loadedEpochs.add(epoch) && !continuesLoad(previous, loop, report)) {
          throw new Violation(FencingChecker.class, epoch + " is loaded a second time");
        }
      }
      case CATCHING_UP, LAGGING, RUNNING -> {
        activeEpochs.putIfAbsent(epoch, new Holder(loop, loop.getLease()));
        highestStartedEpochs.merge(storagePrefix, report.epoch(), Math::max);
        checkLeases();
      }
      case HELD, STOPPED -> activeEpochs.remove(epoch);
      case FAILED -> {
        // A source that has lost input keeps serving and checkpointing, so it must be fenced (R14).
        if (report.task().kind() != TaskKind.SOURCE
            || !InputLoss.isInputLoss(report.task(), report.diagnosis())) {
          activeEpochs.remove(epoch);
        }
      }
    }
  }

  /** A task that copies another job's state reports a stop's progress during its only load. */
  private static boolean continuesLoad(
      @Nullable LastReport previous, WorkerLoop loop, TaskReport report) {
    return previous != null
        && previous.loop().equals(loop)
        && previous.state() == TaskState.RESTORING
        && !report.stopProgress().equals(StopProgress.NONE)
        && !report.stopProgress().equals(previous.stopProgress());
  }

  /** Call this at intervals too, since a lease that has lapsed can resume. */
  public void checkLeases() {
    activeEpochs.values().removeIf(holder -> !holder.loop().getWorker().getProcess().isAlive());
    activeEpochs.forEach(
        (epoch, holder) -> {
          int highest = highestStartedEpochs.getOrDefault(epoch.storagePrefix(), 0);
          if (epoch.number() < highest && holder.lease().isValid()) {
            throw new Violation(
                FencingChecker.class,
                "%s holds a lease on %s, but epoch %d has started"
                    .formatted(epoch, holder.loop().getThread().getName(), highest));
          }
        });
  }

  /** Declares that a child of the task under {@code parentPrefix} has started in {@code epoch}. */
  public void recordChildStart(String parentPrefix, int epoch) {
    highestStartedEpochs.merge(parentPrefix, epoch, Math::max);
    checkLeases();
  }

  public void checkStoreRequest(StoreSpecification store, RemoteService.Request request) {
    boolean isWrite = request.operation().equals("put") || request.operation().equals("delete");
    if (isWrite && !activeEpochs.containsKey(new Epoch(store.prefix(), store.epoch()))) {
      throw new Violation(
          FencingChecker.class, "epoch " + store.epoch() + " is not active, but sends " + request);
    }
  }
}

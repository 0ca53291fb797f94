package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.DecodedRow;
import dev.braid.simulation.workload.InputEvent;
import dev.braid.simulation.workload.KeyHistory;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * P3: an event whose path has no task in the {@link FaultScope} is published within 2 s of normal.
 */
public final class IsolationChecker {

  private final SimulationContext context;
  private final FaultScope scope;
  private JobTopology topology;
  private KeyRouter router;
  private final long startNanos;
  private final Map<TopicKey, DecodedRow> lastResultRows = new HashMap<>();
  private long maxResultDelayNanos;

  /** Creates a checker for the events that become readable from now on. */
  public IsolationChecker(SimulationContext context, FaultScope scope, JobTopology topology) {
    this.context = context;
    this.scope = scope;
    this.topology = topology;
    this.router = new KeyRouter(topology);
    this.startNanos = context.getNanos();
  }

  void setTopology(JobTopology topology) {
    this.topology = topology;
    this.router = new KeyRouter(topology);
  }

  public void checkObservation(Observation observation) {
    if (!scope.isBounded() || scope.includesTask(getOwner(observation.key()))) {
      return;
    }
    if (observation instanceof Observation.Read read) {
      checkRead(read);
    } else if (observation instanceof Observation.Result result) {
      checkResult(result);
    }
  }

  /** Returns the longest time that an event off the failed paths took to reach a result topic. */
  public long getMaxResultDelayNanos() {
    return maxResultDelayNanos;
  }

  private void checkRead(Observation.Read read) {
    if (scope.includesMachine(read.machine())
        || read.requestNanos() < getStartNanos(getOwner(read.key()))) {
      return;
    }
    if (!read.isAvailable()) {
      if (read.minimumVersion() == 0 && context.getNanos() - read.requestNanos() >= 2 * SECOND) {
        throw new Violation(IsolationChecker.class, read + ", although its owner has not failed");
      }
      return;
    }
    long dueNanos = read.requestNanos() - DelayBounds.MAX_DELAY_NANOS;
    BitSet missing = read.row().findMissingEvents(selectOffPathEvents(read.key(), dueNanos));
    if (!missing.isEmpty()) {
      throw new Violation(
          IsolationChecker.class, read + " lacks off-path " + read.key().describeEvents(missing));
    }
  }

  /** Every event reaches the topic in the end, so it is enough to check the row that adds it. */
  private void checkResult(Observation.Result result) {
    KeyHistory key = result.key();
    TaskId sink = router.getSinkTask(result.sink(), key.encodeKey());
    if (scope.includesTask(sink)) {
      return;
    }
    BitSet added = selectOffPathEvents(key, context.getNanos());
    added.and(result.row().events());
    added.and(key.selectEvents(event -> isOffFailedPath(event, sink)));
    DecodedRow previous = lastResultRows.put(result.getTopicKey(), result.row());
    if (previous != null) {
      added.andNot(previous.events());
    }
    context.coverage().countPath("off-path events checked for isolation", added.cardinality());
    if (scope.isAddedTask(sink)) {
      context
          .coverage()
          .countPath("events of added tasks checked for isolation", added.cardinality());
    }
    for (int index = added.nextSetBit(0); index >= 0; index = added.nextSetBit(index + 1)) {
      InputEvent event = key.getEvents().get(index);
      long delayNanos = context.getNanos() - event.getReadableNanos();
      maxResultDelayNanos = Math.max(maxResultDelayNanos, delayNanos);
      if (delayNanos > DelayBounds.MAX_DELAY_NANOS) {
        throw new Violation(
            IsolationChecker.class,
            result + " adds off-path " + event + " after " + delayNanos / MILLISECOND + " ms");
      }
    }
  }

  private BitSet selectOffPathEvents(KeyHistory key, long readableBeforeNanos) {
    TaskId owner = getOwner(key);
    int group = topology.findGroup(key.getView());
    return key.selectEvents(
        event ->
            key.isTimely(event)
                && event.getReadableNanos() < readableBeforeNanos
                && isOffFailedPath(event, owner)
                && isOffFailedPath(event, TaskId.ofSource(group, event.getPartition()))
                && isOffFailedPath(event, getCandidate(owner, event)));
  }

  private boolean isOffFailedPath(InputEvent event, TaskId task) {
    return !scope.includesTask(task) && event.getReadableNanos() >= getStartNanos(task);
  }

  private long getStartNanos(TaskId task) {
    return Math.max(startNanos, scope.getStartNanos(task));
  }

  private TaskId getOwner(KeyHistory key) {
    return router.getOwner(key.getView(), key.encodeKey());
  }

  /** Returns the partial task that gets {@code event} if its key is hot (R8). */
  private TaskId getCandidate(TaskId owner, InputEvent event) {
    long block = event.getOffset() / topology.hotKeyPolicy().blockSize();
    int candidate = (int) ((event.getPartition() + block) % topology.parallelism().fanOut());
    return router.getCandidate(owner, candidate);
  }
}

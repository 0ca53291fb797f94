package dev.braid.simulation.checker;

import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.SinkPlan;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Shows everything that clients and operators observe to the checkers of P1 to P5. */
public final class PromiseCheckers {
  private final SimulationContext context;
  private final FaultScope scope;
  private final LateSinks lateSinks = new LateSinks();
  private final DroppedStages droppedStages = new DroppedStages();
  private final ExactlyOnceChecker exactlyOnce;
  private final ForwardOnlyChecker forwardOnly;
  private final LocalRecoveryChecker localRecovery;
  private final NeverWrongChecker neverWrong;
  private final ExpiryChecker expiry;
  private final ErasureChecker erasure;
  private final TaskFailureChecker taskFailure = new TaskFailureChecker();
  private final FinalCheckpointChecker finalCheckpoint = new FinalCheckpointChecker();
  private final FencingChecker fencing = new FencingChecker();
  private final DelayBounds delayBounds;
  private final RevocationChecker revocation;
  private @Nullable IsolationChecker isolation;
  private @Nullable FreshnessChecker freshness;

  public PromiseCheckers(
      SimulationContext context,
      EventProducer producer,
      List<SinkPlan> sinks,
      LongSupplier maxWallErrorMillis) {
    this.context = context;
    scope = new FaultScope(context::getNanos);
    localRecovery = new LocalRecoveryChecker(scope);
    delayBounds = new DelayBounds(context.scheduler());
    revocation = new RevocationChecker(context.scheduler());
    erasure = new ErasureChecker(context, producer, sinks, droppedStages, maxWallErrorMillis);
    exactlyOnce = new ExactlyOnceChecker(producer, sinks, lateSinks, erasure, droppedStages);
    expiry = new ExpiryChecker(context, producer, sinks, lateSinks, droppedStages);
    forwardOnly = new ForwardOnlyChecker(context.scheduler());
    neverWrong = new NeverWrongChecker(context.scheduler(), maxWallErrorMillis);
  }

  /** Checks P3 from now on, for as long as the {@link FaultScope} is bounded. */
  public IsolationChecker startCheckingIsolation(JobTopology topology) {
    isolation = new IsolationChecker(context, scope, topology);
    return isolation;
  }

  /** Lets the check of P3 cover the tasks that an update has added to {@code topology}. */
  public void recordTopology(JobTopology topology) {
    if (isolation != null) {
      isolation.setTopology(topology);
    }
  }

  /** Checks the delay of every event from now on. {@link DelayBounds} must know of all faults. */
  public void startCheckingFreshness(JobTopology topology) {
    freshness = new FreshnessChecker(context, delayBounds, topology);
  }

  /** Runs the checks of keys that were never split. Call it once every key has been read. */
  public void checkUnsplitKeys() {
    neverWrong.recordDrops(droppedStages);
    neverWrong.checkPrefixes();
    if (freshness != null) {
      FreshnessChecker checker = freshness;
      context.violations().runCheck(() -> checker.checkUnsplitKeys(neverWrong::isSplit));
    }
  }

  public void checkObservation(Observation observation) {
    context.trace().recordDetail("client", observation.row().version(), observation::toString);
    erasure.checkObservation(observation);
    if (observation.row().isErased()) {
      neverWrong.recordExpiry(observation.key());
      return;
    }
    lateSinks.recordObservation(observation);
    expiry.checkObservation(observation);
    exactlyOnce.checkObservation(observation);
    if (observation instanceof Observation.Read read && read.isExpired()) {
      neverWrong.recordExpiry(read.key());
      if (freshness != null) {
        freshness.recordExpiry(read.key());
      }
      return;
    }

    neverWrong.checkObservation(observation);
    forwardOnly.checkObservation(observation);
    if (erasure.isErased(observation.key())) {
      // This row was delayed past the erasure.
      neverWrong.recordExpiry(observation.key());
    }
    finalCheckpoint.recordObservation(observation);
    if (!observation.key().getLostEvents().isEmpty()
        || droppedStages.hasView(observation.key().getView())) {
      // The checkers of delays would wait for events that never arrive.
      return;
    }
    context.violations().runCheck(() -> checkDelay(observation));
  }

  private void checkDelay(Observation observation) {
    if (isolation != null) {
      isolation.checkObservation(observation);
    }
    if (freshness != null) {
      freshness.checkObservation(observation);
    }
  }

  /**
   * Declares that {@code sink} is added after its view, and so lacks the windows that expired
   * before.
   */
  public void recordLateSink(int sink) {
    lateSinks.addSink(sink);
  }

  /** Declares that the update with the late sinks has been answered with success. */
  public void recordUpdateSuccess() {
    lateSinks.recordUpdateSuccess(context.getNanos());
  }

  public DroppedStages getDroppedStages() {
    return droppedStages;
  }

  public DelayBounds getDelayBounds() {
    return delayBounds;
  }

  public RevocationChecker getRevocation() {
    return revocation;
  }

  public FaultScope getScope() {
    return scope;
  }

  public ExactlyOnceChecker getExactlyOnce() {
    return exactlyOnce;
  }

  public ForwardOnlyChecker getForwardOnly() {
    return forwardOnly;
  }

  public LocalRecoveryChecker getLocalRecovery() {
    return localRecovery;
  }

  public NeverWrongChecker getNeverWrong() {
    return neverWrong;
  }

  public ErasureChecker getErasure() {
    return erasure;
  }

  public ExpiryChecker getExpiry() {
    return expiry;
  }

  public FinalCheckpointChecker getFinalCheckpoint() {
    return finalCheckpoint;
  }

  public FencingChecker getFencing() {
    return fencing;
  }

  public TaskFailureChecker getTaskFailure() {
    return taskFailure;
  }
}

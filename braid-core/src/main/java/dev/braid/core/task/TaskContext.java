package dev.braid.core.task;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Payload;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.lease.Lease;
import dev.braid.core.routing.KeyRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** A task's identity, and its access to the event loop, the lease and the placement. */
public final class TaskContext {
  /** An event without an action. A store sends one for each lookup, so it must be cheap. */
  public static final Runnable STEP_REQUEST = () -> {};

  private final LoopServices services;
  private final Lease lease;
  private final TaskId id;
  private final int epoch;
  private final Consumer<Runnable> eventHandler;
  private final KeyRouter router;
  private SendIntervals intervals;
  private CheckpointBudget checkpointBudget;
  private JobPlacement placement;
  private JobTopology topology;
  private final long baseSubscriptionId;
  private final List<PoolAccount> memoryAccounts = new ArrayList<>(0);
  private boolean isClosed;
  private boolean areFinalWritesPermitted = true;

  /**
   * Creates the context of one load of a checkpoint.
   *
   * @param isLoadedAfterFence an epoch loads at most once before its fence and once after it
   * @param eventHandler runs a callback, ends the epoch if it throws, and schedules a step
   */
  public TaskContext(
      LoopServices services,
      Lease lease,
      JobPlacement placement,
      TaskId id,
      int epoch,
      boolean isLoadedAfterFence,
      Consumer<Runnable> eventHandler) {
    this.services = services;
    this.lease = lease;
    this.placement = placement;
    this.id = id;
    this.epoch = epoch;
    this.topology = selectTopology(placement);
    this.eventHandler = eventHandler;
    this.router = new KeyRouter(selectEpochTopology(placement.getTopology(), id, epoch));
    this.intervals = createSendIntervals(services, placement);
    this.checkpointBudget = new CheckpointBudget(services.settings(), placement.getTopology());
    this.baseSubscriptionId = (2L * epoch + (isLoadedAfterFence ? 1 : 0)) << 32;
  }

  public TaskId getId() {
    return id;
  }

  public int getEpoch() {
    return epoch;
  }

  public boolean isFirstEpoch() {
    return epoch == 1;
  }

  public String getName() {
    return getTopology().name() + "/" + placement.getTopology().getTaskName(id);
  }

  public LoopServices getServices() {
    return services;
  }

  public TaskSettings getSettings() {
    return services.settings();
  }

  public SendIntervals getSendIntervals() {
    return intervals;
  }

  public CheckpointBudget getCheckpointBudget() {
    return checkpointBudget;
  }

  /** Returns whether the job's store budget lets a stopping receiver save its state now. */
  public boolean areFinalWritesPermitted() {
    return areFinalWritesPermitted;
  }

  public void setFinalWritesPermitted(boolean isPermitted) {
    areFinalWritesPermitted = isPermitted;
  }

  public long getNanos() {
    return services.clock().getNanos();
  }

  /** Returns the worker's unconfirmed wall time, which may serve only statistics. */
  public long getWallMillis() {
    return services.clock().getWallMillis();
  }

  public Lease getLease() {
    return lease;
  }

  public KeyRouter getRouter() {
    return router;
  }

  /** Returns the job. A source task sees only {@linkplain JobTopology#selectGroup its group}. */
  public JobTopology getTopology() {
    return topology;
  }

  /** Returns the job's index of the view that a source task knows as view 0. */
  public int getFirstView() {
    return placement.getTopology().getGroup(id.stage()).firstView();
  }

  public JobPlacement getPlacement() {
    return placement;
  }

  public void setPlacement(JobPlacement placement) {
    this.placement = placement;
    this.topology = selectTopology(placement);
    intervals = createSendIntervals(services, placement);
    checkpointBudget = new CheckpointBudget(services.settings(), placement.getTopology());
  }

  /**
   * Returns an id above all that this task has used before this load, in any epoch. An edge numbers
   * its subscriptions from there, so an id also serves as R7's nonce.
   */
  public long getBaseSubscriptionId() {
    return baseSubscriptionId;
  }

  /** Returns the epoch that has opened the subscription with {@code subscriptionId}. */
  public static int getSubscriberEpoch(long subscriptionId) {
    return (int) ((subscriptionId >>> 32) / 2);
  }

  public MessageHeader createHeader(MessageType type) {
    return new MessageHeader(type, getTopology().id(), id);
  }

  public void sendMessage(
      Endpoint destination, MessageHeader header, TaskId target, Payload payload) {
    services.outbox().addMessage(destination, header, target, payload);
  }

  /** Runs {@code action} as an event of this task, unless the task has ended. */
  public void handleEvent(Runnable action) {
    if (!isClosed) {
      eventHandler.accept(action);
    }
  }

  public void requestStep() {
    handleEvent(STEP_REQUEST);
  }

  /** Returns a callback whose outcome is an event of this task. */
  public <T> Callback<T> createCallback(Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    return Callback.of(
        result -> handleEvent(() -> onSuccess.accept(result)),
        failure -> handleEvent(() -> onFailure.accept(failure)));
  }

  /**
   * Runs a pure computation that events wait for off the event loop. If it throws, the epoch ends.
   */
  public <T> void computeInBackground(Callable<T> computation, Consumer<T> onResult) {
    services
        .background()
        .selectJob(topology.id())
        .submitUrgent(
            computation,
            createCallback(
                onResult,
                failure -> {
                  if (failure instanceof PermanentFailureException permanent) {
                    throw permanent;
                  }
                  throw new IllegalStateException(
                      "background computation failed: " + failure, failure);
                }));
  }

  /** Opens an account of this task's job in the worker's memory budget. It closes with the task. */
  public PoolAccount openMemoryAccount(MemoryArea area) {
    PoolAccount account = services.memory().getPool(area).openAccount(topology.id());
    memoryAccounts.add(account);
    return account;
  }

  /** Makes all later events of this task no-ops, and releases its memory. */
  public void close() {
    isClosed = true;
    memoryAccounts.forEach(PoolAccount::close);
  }

  /** A source or partial task keeps the number of owners with which its epoch began (R16). */
  public static JobTopology selectEpochTopology(JobTopology job, TaskId id, int epoch) {
    Rescale rescale = job.parallelism().rescale();
    return rescale != null && rescale.isOutdatedSender(id, epoch)
        ? job.withParallelism(job.parallelism().withRescale(rescale.parentCount(), null))
        : job;
  }

  private JobTopology selectTopology(JobPlacement placement) {
    JobTopology job = selectEpochTopology(placement.getTopology(), id, epoch);
    return id.kind() == TaskKind.SOURCE ? job.selectGroup(id.stage()) : job;
  }

  private static SendIntervals createSendIntervals(LoopServices services, JobPlacement placement) {
    return new SendIntervals(
        services.settings(),
        placement.getTopology(),
        placement.countWorkers(),
        services.outbox().getOrigin().address());
  }
}

package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.aggregate.AggregateTask;
import dev.braid.core.aggregate.OwnedRowLayout;
import dev.braid.core.aggregate.PartialRowLayout;
import dev.braid.core.aggregate.PartialTask;
import dev.braid.core.channel.Message;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.metadata.BackupMetadata;
import dev.braid.core.routing.Shard;
import dev.braid.core.sink.SinkTask;
import dev.braid.core.source.SourceTask;
import dev.braid.core.task.CheckpointBudget;
import dev.braid.core.task.ReusedEpochException;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import dev.braid.state.BackupSpecification;
import dev.braid.state.ParentStore;
import dev.braid.state.StoreSpecification;
import dev.braid.state.TaskBackup;
import dev.braid.state.TaskStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One load of a task's checkpoint: the store while it restores, then also the task. The last
 * message of each sender in between is kept, since it is a subscription that the task needs first.
 */
final class LoadedTask {
  /** A source's state is small, and its partition waits while a restored source reads again. */
  private static final int SOURCE_BACKUPS_PER_INTERVAL = 10;

  private final HostEnvironment environment;
  private final TaskContext context;
  private final JobTopology loadedTopology;
  private final boolean isLoadedAfterFence;
  private final @Nullable TaskStore store;
  private final Map<TaskId, Message> earlyMessages = new LinkedHashMap<>();
  private @Nullable Task task;
  private @Nullable KeyOwnershipCheck ownershipCheck;
  private @Nullable GroupOffsetCheck groupOffsetCheck;

  LoadedTask(HostEnvironment environment, TaskContext context, boolean isLoadedAfterFence) {
    this.isLoadedAfterFence = isLoadedAfterFence;
    this.environment = environment;
    this.context = context;
    this.loadedTopology = context.getTopology();
    this.store =
        context.getId().kind() == TaskKind.SINK
            ? null
            : environment
                .stores()
                .openStore(
                    specifyStore(
                        context.getPlacement().getTopology(),
                        context.getId(),
                        context.getEpoch(),
                        chooseFallback()),
                    context::requestStep);
  }

  /** Returns the task, or null until its checkpoint is restored. */
  @Nullable Task getTask() {
    return task;
  }

  /** Returns whether the task has to restart to feed a sink that was added to its view. */
  boolean isOutdated() {
    return hasGainedSink(context.getId(), loadedTopology, context.getTopology());
  }

  long getRestoredBytes() {
    return store == null ? 0 : store.getRestoredBytes();
  }

  boolean isWritingCheckpoint() {
    return store != null && store.isWritingCheckpoint();
  }

  long getStateBytes() {
    return store == null ? 0 : store.getStateBytes();
  }

  long getInheritedBytes() {
    return store == null ? 0 : store.getInheritedBytes();
  }

  boolean isIndependent() {
    return store != null && store.isIndependent();
  }

  long getUncachedBytes() {
    return store == null ? 0 : store.getUncachedBytes();
  }

  long getPendingBytes() {
    return store == null ? 0 : store.getPendingBytes();
  }

  /** Steps the store, and creates the task once it can. Returns the time of the next call. */
  long stepStore(long nowNanos) {
    long deadline = stepStoreWithoutTask(nowNanos);
    if (task == null && (store == null || (store.isRestored() && pollOwnershipCheck(store)))) {
      task =
          store == null
              ? new SinkTask(context, environment.stores().getDiskCache())
              : createStatefulTask(store);
      earlyMessages.values().forEach(task::handleMessage);
      earlyMessages.clear();
    }
    return deadline;
  }

  long stepStoreWithoutTask(long nowNanos) {
    long deadline = store == null ? Clock.NEVER : store.step(nowNanos);
    return groupOffsetCheck == null
        ? deadline
        : Math.min(deadline, groupOffsetCheck.step(nowNanos));
  }

  /** The checkpoints of a reused epoch would sort before stored ones, and never be restored. */
  void checkEpochIsUnused() {
    if (store != null && store.getLastStoredEpoch() >= context.getEpoch()) {
      throw new ReusedEpochException(store.getLastStoredEpoch());
    }
  }

  /**
   * Finds out, after the fence, whether the loaded checkpoint is still the newest (R6). An owner
   * that seals windows also fences its backup manifest (R15). {@code onResult} may run during the
   * call.
   */
  void checkStillNewest(Consumer<Boolean> onResult) {
    List<Consumer<Consumer<Boolean>>> checks = new ArrayList<>();
    if (store != null && !isLoadedAfterFence) {
      checks.add(store::checkNoNewerCheckpoint);
    }
    if (store != null && loadedTopology.sealsWindows(context.getId()) && !context.isFirstEpoch()) {
      checks.add(store.getBackup()::fenceManifest);
    }
    if (store != null && GroupOffsetCheck.isRequired(context, store)) {
      checks.add(this::startGroupOffsetCheck);
    }
    if (checks.isEmpty()) {
      onResult.accept(true);
    }
    List<Boolean> results = new ArrayList<>();
    Consumer<Boolean> onCheck =
        isNewest -> {
          results.add(isNewest);
          if (results.size() == checks.size()) {
            context.handleEvent(() -> finishChecks(!results.contains(false), onResult));
          }
        };
    checks.forEach(check -> check.accept(onCheck));
  }

  /**
   * Names the damage as the cause of {@code failure}, if the task has replaced unreadable
   * checkpoints and Kafka has deleted input of its replay.
   */
  PermanentFailureException explainReplayFailure(PermanentFailureException failure) {
    if (store == null || task == null || failure.getDiagnosis().kind() != Diagnosis.Kind.DELETED) {
      return failure;
    }

    boolean hasCheckpoint = store.getRestoredCheckpoint().isPresent();
    boolean areCheckpointsDeleted =
        !hasCheckpoint
            && context.getPlacement().getCheckpointRecord(context.getId()).hasCheckpoints();
    if (store.describeDamage().isEmpty() && !areCheckpointsDeleted) {
      return failure;
    }
    return new PermanentFailureException(
        "the task has lost its checkpoints (%.250s), and Kafka has deleted input that it needs %s: %s"
            .formatted(
                store.describeDamage().orElse("none is left under its storage prefix"),
                hasCheckpoint ? "after its backup" : "because it has no backup",
                failure.getMessage()),
        Diagnosis.ofKind(Diagnosis.Kind.STATE_LOST));
  }

  /** Without access to its backup, a task can neither start nor expire windows. */
  Optional<DeliveryProblem> findBackupProblem() {
    return Optional.ofNullable(store)
        .flatMap(TaskStore::findFailingBackupRequest)
        .flatMap(
            request ->
                DeliveryProblem.createBackupProblem(
                    context.getNanos() - request.sinceNanos(), request.description()));
  }

  /** Returns the backup of a task that is restored and has state. */
  Optional<TaskBackup> findBackup() {
    return store == null || task == null ? Optional.empty() : Optional.of(store.getBackup());
  }

  void setFinalWritesPermitted(boolean isPermitted) {
    context.setFinalWritesPermitted(isPermitted);
  }

  void handleMessage(Message message) {
    if (task != null) {
      task.handleMessage(message);
    } else {
      earlyMessages.put(message.header().sender(), message.copyPayload());
    }
  }

  void handlePlacement(JobPlacement placement) {
    context.setPlacement(placement);
    if (task != null) {
      task.handlePlacement();
    }
  }

  void close() {
    context.close();
    if (task != null) {
      task.close();
    }
    if (store != null) {
      store.close();
    }
  }

  private void startGroupOffsetCheck(Consumer<Boolean> onResult) {
    groupOffsetCheck = new GroupOffsetCheck(context, () -> onResult.accept(true));
    context.requestStep();
  }

  /**
   * The group offsets can stem from a checkpoint that followed the load, unless {@code isNewest}.
   */
  private void finishChecks(boolean isNewest, Consumer<Boolean> onResult) {
    if (isNewest && groupOffsetCheck != null) {
      groupOffsetCheck.checkOffsets();
    }
    onResult.accept(isNewest);
  }

  private BackupSpecification.Fallback chooseFallback() {
    if (!isLoadedAfterFence) {
      return BackupSpecification.Fallback.NONE;
    }
    JobTopology job = context.getPlacement().getTopology();
    return job.hasBase(context.getId()) || job.sealsWindows(context.getId())
        ? BackupSpecification.Fallback.BACKUP
        : BackupSpecification.Fallback.BACKUP_OR_EMPTY;
  }

  private boolean pollOwnershipCheck(TaskStore restoredStore) {
    if (ownershipCheck == null) {
      ownershipCheck = new KeyOwnershipCheck(context, restoredStore);
    }
    return ownershipCheck.pollCompletion();
  }

  private Task createStatefulTask(TaskStore restoredStore) {
    if (context.getPlacement().getTopology().hasBase(context.getId())
        && restoredStore.getRestoredCheckpoint().isEmpty()) {
      throw new PermanentFailureException(
          "the job has started from another one's state, but the task has neither a checkpoint nor a backup",
          Diagnosis.ofKind(Diagnosis.Kind.STATE_LOST));
    }

    return switch (context.getId().kind()) {
      case PARTIAL -> new PartialTask(context, restoredStore);
      case AGGREGATE -> new AggregateTask(context, restoredStore);
      default ->
          new SourceTask(
              context,
              restoredStore,
              environment.chunkBudget(),
              partitionCount ->
                  environment
                      .listener()
                      .handlePartitionCount(
                          context.getTopology().id(),
                          context.getTopology().locateSource(context.getId().index()).topicIndex(),
                          partitionCount),
              environment.listener()::handleSwitchProposal);
    };
  }

  static boolean hasGainedSink(TaskId task, JobTopology earlier, JobTopology current) {
    return task.kind() == TaskKind.AGGREGATE
        && current.results().size() > earlier.results().size()
        && current.plan().sinks().stream()
            .skip(earlier.results().size())
            .anyMatch(sink -> sink.view() == task.stage());
  }

  /**
   * A checkpoint stays valid after a rebuild, except that of a partial task that was reset since:
   * its owners hold those events in frozen slots, and would count them twice.
   */
  private static String getStateName(JobTopology topology, TaskId id) {
    long resetCount = id.kind() == TaskKind.PARTIAL ? topology.repairs().countResets(id) : 0;
    return topology.uniqueName()
        + "/"
        + topology.getStateName(id)
        + (resetCount == 0 ? "" : "/reset-" + resetCount);
  }

  private static boolean hasOnlyNamedCheckpoints(JobTopology topology, TaskId id) {
    int view =
        id.kind() == TaskKind.SOURCE ? topology.getGroup(id.stage()).firstView() : id.stage();
    return !topology.plan().views().get(view).isFromReleaseWithoutStateNames();
  }

  static StoreSpecification specifyStore(
      JobTopology topology, TaskId id, int epoch, BackupSpecification.Fallback fallback) {
    OwnedRowLayout layout = OwnedRowLayout.of(topology.plan(), id.stage());
    int residentRowCount = id.kind() == TaskKind.AGGREGATE ? topology.parallelism().fanOut() : 1;
    return new StoreSpecification(
        topology.getStoragePrefix(id),
        getStateName(topology, id),
        topology.inheritsState(id) || hasOnlyNamedCheckpoints(topology, id),
        epoch,
        id.kind() == TaskKind.AGGREGATE ? layout : PartialRowLayout.of(topology.plan(), id.stage()),
        residentRowCount * layout.view().getWidth(0),
        residentRowCount * layout.view().getBlobCount(0),
        topology.id(),
        new BackupSpecification(
            topology.getBackupPrefix(id),
            id.kind() == TaskKind.SOURCE ? SOURCE_BACKUPS_PER_INTERVAL : 1,
            id.kind() == TaskKind.SOURCE
                ? 0
                : CheckpointBudget.computeMaintenanceSpreadNanos(topology),
            fallback,
            metadata -> BackupMetadata.summarizeMetadata(metadata, topology, id)),
        topology.inheritsState(id) ? specifyParent(topology, id) : null);
  }

  private static ParentStore specifyParent(JobTopology topology, TaskId child) {
    Rescale rescale = Objects.requireNonNull(topology.parallelism().rescale());
    JobTopology parentJob = topology.deriveParentJob();
    TaskId parent = rescale.getParent(child);
    return new ParentStore(
        parentJob.getStoragePrefix(parent),
        parentJob.getBackupPrefix(parent),
        getStateName(parentJob, parent),
        rescale.getFirstChildEpoch(child),
        Shard.ofOwner(topology.parallelism(), child)
            .createKeyFilter(topology.plan().views().get(child.stage())));
  }
}

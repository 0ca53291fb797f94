package dev.braid.core.aggregate;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.edge.DeltaReceiver;
import dev.braid.core.edge.RowSender;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.metadata.PartialMetadata;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.task.Checkpointer;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import dev.braid.state.LazyTable;
import dev.braid.state.TaskStore;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates a share of the events of hot keys, and sends each key's whole value to its owner
 * (R9). Cold rows leave memory like an owner's. An owner states in its subscription which changes
 * it has, so nothing about owners is saved.
 */
public final class PartialTask implements Task, Checkpointer.Subject {
  private final TaskContext context;
  private final PartialRowLayout layout;
  private final LazyTable table;
  private final DeltaReceiver deltas;
  private final @Nullable PartialExpiry expiry;
  private final ChangeLog changes;
  private final PartialOutput output;
  private final RowSender owners;
  private final Checkpointer checkpointer;
  private final long[] deltaBuffer;
  private long nextFlushNanos;
  private long nextEpochCheckNanos;

  /** The job's partition count at the last check of the owners' epochs. */
  private int checkedPartitionCount;

  public PartialTask(TaskContext context, TaskStore store) {
    this.context = context;
    ViewPlan view = context.getTopology().plan().views().get(context.getId().stage());
    List<TaskId> ownerIds = context.getRouter().listOwners(context.getId());
    this.layout = PartialRowLayout.of(context.getTopology().plan(), context.getId().stage());
    this.table = store.getLazyTable();
    this.deltaBuffer = new long[layout.getWidth()];
    PartialMetadata metadata = (PartialMetadata) Checkpointer.restoreMetadata(context, store);
    this.deltas =
        new DeltaReceiver(
            context,
            store,
            metadata.cursors(),
            (partition, entries, changeTimes) ->
                EntryCodec.readEntries(entries, layout.view(), this::applyDelta));
    this.expiry =
        view.findExpiringWindow()
            .map(
                window ->
                    new PartialExpiry(
                        context,
                        store,
                        window,
                        ownerIds,
                        deltas::getProgressMillis,
                        Objects.requireNonNull(metadata.expiry())))
            .orElse(null);
    this.changes =
        new ChangeLog(
            context.getEpoch(),
            context.getSettings(),
            context.getRouter(),
            context.getId().stage(),
            context.getServices().random(),
            metadata.changeLog());
    if (metadata.mayPrecedeLostState()) {
      deltas.resumeReplay();
    }
    this.output =
        new PartialOutput(
            context,
            store,
            ownerIds,
            layout,
            changes,
            deltas::copyCursors,
            deltas.getAppliedPositions(),
            expiry);
    this.owners = output.getSender();
    this.checkpointer = new Checkpointer(context, store, this);
    ResidentRowMigration.drainRows(
        store,
        layout.view(),
        1,
        (key, offset, length, words, blobs) ->
            applyDelta(
                key, offset, length, layout.view().padWords(words), layout.view().padBlobs(blobs)));
    checkRowsFollowReset(store);
  }

  @Override
  public void start() {
    deltas.start();
  }

  @Override
  public void handleMessage(Message message) {
    switch (message.header().type()) {
      case DELTA_FRAME -> deltas.handleFrame(message);
      case REPLAY_REFUSAL -> deltas.handleRefusal(message);
      case ROW_STATUS -> handleOwnerStatus(message);
      default ->
          throw new FormatException(
              "a partial task got a message of type " + message.header().type());
    }
  }

  @Override
  public void handleNotice(int partition, DeltaFrame notice, SourceProgress progress) {
    deltas.handleFrame(partition, notice, progress);
  }

  @Override
  public void handlePlacement() {
    deltas.handlePlacement();
  }

  @Override
  public long step(long nowNanos) {
    long deadline = deltas.step(nowNanos);
    if (expiry != null && expiry.applyHorizons()) {
      changes.removeKeys(
          key -> expiry.isExpired(output.findEdge(key, 0, key.length), key, 0, key.length));
    }
    if (deltas.isStarted()) {
      deadline = Math.min(deadline, checkpointer.step(nowNanos));
    }
    if (!isPublishing()) {
      return deadline;
    }
    maybeCloseSupersededEdges(nowNanos);
    if (isCurrent()) {
      owners.markCurrent();
    }
    deadline = Math.min(deadline, output.advanceScans(nowNanos));
    if (expiry != null) {
      deadline =
          Math.min(
              deadline,
              expiry.prepareRescale(nowNanos, key -> output.findChildEdge(key, 0, key.length)));
    }
    if (nowNanos < nextFlushNanos) {
      return Math.min(deadline, nextFlushNanos);
    }
    nextFlushNanos = context.getSendIntervals().getNextPartialFlushNanos(nowNanos);
    return Math.min(deadline, owners.sendRows(nowNanos, deltas.computeCompleteThroughMillis()));
  }

  @Override
  public boolean isPublishing() {
    return deltas.hasPassedBarrier();
  }

  @Override
  public boolean isCurrent() {
    return deltas.hasCaughtUp();
  }

  @Override
  public boolean prepareHandover(long requestNanos) {
    return checkpointer.requestCheckpointAfter(requestNanos);
  }

  @Override
  public FinalCheckpoint prepareFinalCheckpoint() {
    owners.setStopping(true);
    return deltas.prepareFinalCheckpoint();
  }

  @Override
  public boolean isPreparedForRescale() {
    return expiry != null && expiry.isPreparedForRescale();
  }

  @Override
  public void abandonFinalCheckpoint() {
    owners.setStopping(false);
    deltas.abandonFinalCheckpoint();
  }

  @Override
  public CheckpointRecord describeCheckpoints() {
    return changes.countKeys() > 0 && deltas.hasRetainedCheckpoint()
        ? CheckpointRecord.HAS_CHECKPOINTS
        : CheckpointRecord.NONE;
  }

  @Override
  public void collectStatistics(TaskStatistics statistics) {
    deltas.collectStatistics(statistics);
    checkpointer.collectStatistics(statistics);
    statistics.values().put(TaskMetric.SPLIT_ROWS, (long) changes.countKeys());
  }

  @Override
  public boolean mayCheckpoint() {
    return deltas.mayCheckpoint();
  }

  @Override
  public Checkpointer.Urgency getUrgency() {
    return expiry == null
        ? deltas.getUrgency()
        : Collections.max(List.of(deltas.getUrgency(), expiry.getUrgency()));
  }

  @Override
  public PartialMetadata captureMetadata() {
    return new PartialMetadata(
        deltas.captureCursors(),
        changes.captureState(),
        /* mayPrecedeLostState= */ false,
        expiry == null ? null : expiry.captureState());
  }

  @Override
  public void handleConfirmation() {
    deltas.handleConfirmation();
    if (expiry != null) {
      expiry.handleConfirmation();
    }
  }

  /**
   * A reset task is empty at the offsets of its reset. Rows at those cursors come from an earlier
   * release's backup, which has no state name, and the owners have them in frozen slots.
   */
  private void checkRowsFollowReset(TaskStore store) {
    JobTopology job = context.getTopology();
    TaskId task = context.getId();
    if (job.repairs().countResets(task) == 0
        || (changes.countKeys() == 0 && store.getStateBytes() == 0)) {
      return;
    }
    List<Long> resetOffsets =
        job.repairs()
            .listInitialCursors(task, job.getGroup(job.findGroup(task.stage())).startOffsets());
    if (Arrays.stream(deltas.copyCursors()).boxed().toList().equals(resetOffsets)) {
      throw new PermanentFailureException(
          "the task's saved state has rows from before its rebuild, which its owners have already counted",
          Diagnosis.ofKind(Diagnosis.Kind.STATE_LOST));
    }
  }

  private void handleOwnerStatus(Message message) {
    if (output.handleStatus(message, isPublishing())) {
      nextEpochCheckNanos = 0;
    }
  }

  /**
   * A superseded owner must get no event of a partition that was added after its successor's
   * placement. A fence notice can start that successor with a barrier that lacks the partition
   * (R7).
   */
  private void maybeCloseSupersededEdges(long nowNanos) {
    int partitionCount = context.getTopology().countSources();
    if (nowNanos >= nextEpochCheckNanos || partitionCount > checkedPartitionCount) {
      nextEpochCheckNanos = nowNanos + context.getSettings().statusIntervalNanos();
      checkedPartitionCount = partitionCount;
      owners.closeSupersededEdges();
    }
  }

  private void applyDelta(byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
    int edge = output.findEdge(key, offset, length);
    if (expiry != null
        && !expiry.admitEvents(
            output.findChildEdge(key, offset, length),
            key,
            offset,
            length,
            delta[RowLayout.VERSION])) {
      return;
    }
    long stamp = changes.recordChange(key, offset, length);
    System.arraycopy(delta, 0, deltaBuffer, 0, delta.length);
    deltaBuffer[layout.getStampWord()] = stamp;
    int row = table.mergeRow(key, offset, length, deltaBuffer);
    table.mergeBlobs(row, blobs);
    output.addChangedRow(edge, row, stamp);
  }
}

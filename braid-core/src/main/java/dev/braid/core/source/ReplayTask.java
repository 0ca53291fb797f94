package dev.braid.core.source;

import static dev.braid.core.connector.RecordBatch.UNKNOWN_LEADER_EPOCH;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.TaskId;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.task.TaskContext;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves recovering receivers in place of a source task that cannot (R7). It derives their deltas
 * from Kafka up to one fixed head, and neither reads nor writes a checkpoint.
 *
 * <p>A receiver whose records it cannot read waits for the source task, whose checkpoint may have
 * the missing hot sets. See journal/replay-tasks.md.
 */
public final class ReplayTask implements Backfill.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayTask.class);
  private static final int FIRST_LEADER_EPOCH = 0;

  /**
   * The parts that exist once the head is known.
   *
   * @param leaderEpoch the partition's leader epoch at a time when it had all records below the
   *     head
   */
  private record Output(DeltaSender sender, Backfill backfill, long head, int leaderEpoch) {}

  private final TaskContext context;
  private final int replayNumber;
  private final ReplayBasis basis;
  private final ChunkBudget chunkBudget;
  private final long startOffset;
  private final long maxHead;
  private final long startNanos;
  private final PartitionGaps gaps;
  private final Receivers receivers;
  private final TruncationEvidence evidence;
  private final InputPartition input;
  private final PartitionMonitor monitor;
  private final OutputBuffer buffer;
  private final ChecksumCheck checksums;
  private final InheritedPositionCheck inheritedPosition;

  /** The selected receivers among those whose status {@link #checksums} withholds. */
  private final Set<TaskId> selectedReceivers = new HashSet<>();

  private @Nullable Output output;
  private long firstServableOffset;
  private boolean isTrimOffsetKnown;

  /** The highest offset up to which the partition is known to have had records. */
  private long highestSeenOffset;

  /**
   * Every earlier epoch of the source must be fenced (R6).
   *
   * @param replayNumber positive, and unique within the epoch
   * @param maxHead an offset beyond which no epoch has sent or will send while this task runs
   * @param uncheckedPosition that of the earlier epochs, unless the source task has checked it
   */
  public ReplayTask(
      TaskContext context,
      int replayNumber,
      ReplayBasis basis,
      long maxHead,
      @Nullable SourceChecksum uncheckedPosition,
      ChunkBudget chunkBudget) {
    int partition = context.getId().index();
    this.context = context;
    this.replayNumber = replayNumber;
    this.basis = basis;
    this.maxHead = maxHead;
    this.startNanos = context.getNanos();
    this.chunkBudget = chunkBudget;
    this.startOffset = context.getTopology().input().startOffsets().get(partition);
    this.gaps = new PartitionGaps(context.getTopology(), partition);
    this.receivers = new Receivers(context, basis.leaderEpochs());
    this.evidence =
        new TruncationEvidence(context, basis.checkedLeaderEpoch(), basis.progress().truncation());
    this.input =
        RepairedPartition.openPartition(
            context.getServices().connectors(), context.getTopology(), partition);
    this.monitor =
        new PartitionMonitor(
            context,
            input,
            new PartitionClocks(
                context,
                SourceMetadata.createInitial(context.getTopology(), context.getId().index())
                    .clocks()),
            basis.leaderEpochs(),
            gaps,
            this::handleOffsets);
    this.buffer = new OutputBuffer(context.openMemoryAccount(MemoryArea.OUTPUT_BUFFERS));
    this.checksums =
        new ChecksumCheck(
            context,
            input,
            message ->
                offerStatus(
                    message,
                    DeltaStatus.readFrom(message.copyPayload().payload()),
                    selectedReceivers.remove(message.header().sender())));
    this.firstServableOffset = basis.trimOffset();
    this.isTrimOffsetKnown = firstServableOffset != ReplayBasis.UNKNOWN_TRIM_OFFSET;
    this.inheritedPosition = new InheritedPositionCheck(context, input, checksums);
    inheritedPosition.startCheck(uncheckedPosition, gaps);
    this.highestSeenOffset =
        Math.max(basis.progress().head(), inheritedPosition.getCheck().offset());
  }

  /**
   * Takes any receiver's status as evidence of a truncation, and serves the receiver if it {@code
   * isSelected}. Returns whether this task is now responsible for the subscription.
   */
  public boolean offerStatus(Message message, DeltaStatus status, boolean isSelected) {
    if (checksums.withholdStatus(message, status)) {
      boolean isServable = isSelected && status.cursor() >= firstServableOffset;
      if (isServable) {
        selectedReceivers.add(message.header().sender());
      } else {
        selectedReceivers.remove(message.header().sender());
      }
      return isServable;
    }
    recordCursor(status.cursor(), status.leaderEpoch());
    recordCursor(status.getAppliedOffset(), status.getAppliedLeaderEpoch());
    evidence.recordStatus(message.header(), status);
    updateTruncationStatus();
    isTrimOffsetKnown |= provesNothingIsTrimmed(status);
    if (!isSelected || status.cursor() < firstServableOffset) {
      receivers.unsubscribeTask(message.header().sender());
      return false;
    }
    // A recovering receiver repeats its status, so one that arrives too early can be dropped.
    if (output != null
        && monitor.isIntactThrough(status.cursor())
        && !mayHaveReplacedRecords(output)
        && !mayHaveLostState(message.header().sender(), status, output.head())) {
      output.sender().handleStatus(message);
    }
    return true;
  }

  /** Does a bounded amount of work, and returns the time of the next call. */
  public long step(long nowNanos) {
    long seenOffset = Math.max(highestSeenOffset, checksums.getMissingEndOffset());
    long deadline = Math.min(checksums.step(nowNanos), monitor.step(nowNanos, seenOffset));
    PartitionOffsets offsets = monitor.getOffsets();
    if (offsets != null && !inheritedPosition.isPassed()) {
      deadline = Math.min(deadline, inheritedPosition.step(nowNanos));
      handleOffsets(offsets);
    }
    updateTruncationStatus();
    if (output != null) {
      deadline = Math.min(deadline, output.sender().step(nowNanos));
      deadline = Math.min(deadline, output.backfill().step(nowNanos));
      // The header has the checksum of the last record that the backfill has read.
      output.sender().invalidateHeader();
      buffer.evictOverBudget();
    }
    return deadline;
  }

  public void handlePlacement() {
    if (receivers.adoptDroppedViews()) {
      evidence.adoptDroppedViews();
    }
  }

  /** Returns the highest offset to which this task has advanced a receiver, or zero. */
  public long getSentOffset() {
    return receivers.getSentOffset();
  }

  /**
   * Returns an offset below the head whose record waits for its Avro schema, and which no task had
   * passed at this task's start.
   */
  public OptionalLong findUnreadOffset() {
    Output current = output;
    return current == null
        ? OptionalLong.empty()
        : current.backfill().findUnreadOffset(startNanos).stream()
            .filter(offset -> offset < current.head())
            .findFirst();
  }

  /** Returns a batch that covers all that this task has sent, or null. */
  public @Nullable SourceChecksum findSentPosition() {
    return output == null
        ? null
        : SourceChecksum.ofBatch(
            SourceChecksum.REPLAY_EPOCH, output.backfill().getPolledChecksum());
  }

  public long getBackfilledRecordCount() {
    return output == null ? 0 : output.backfill().getBackfilledRecordCount();
  }

  public void close() {
    buffer.close();
    if (output != null) {
      output.backfill().close();
    }
    input.close();
  }

  @Override
  public void checkBatch(RecordBatch batch) {
    int headEpoch = output == null ? UNKNOWN_LEADER_EPOCH : output.leaderEpoch();
    if (headEpoch != UNKNOWN_LEADER_EPOCH && batch.leaderEpoch() > headEpoch) {
      throw new PermanentFailureException(
          "the partition was truncated: offset %d existed in leader epoch %d, but is now from epoch %d"
              .formatted(batch.fromOffset(), headEpoch, batch.leaderEpoch()),
          Diagnosis.ofKind(Diagnosis.Kind.DIVERGED));
    }
    basis.leaderEpochs().insertRange(batch.fromOffset(), batch.toOffset(), batch.leaderEpoch());
  }

  @Override
  public BatchChecksum getKnownBatch() {
    SourceChecksum sourceChecksum = basis.progress().checksum();
    BatchChecksum batch = checksums.getLastPresentBatch();
    return sourceChecksum == null ? batch : batch.selectLater(sourceChecksum.batch());
  }

  @Override
  public void handleLoss(int receiver, Diagnosis.Kind kind, long resumeOffset, String cause) {
    long cursor = receivers.getCursor(receiver);
    if (cursor >= firstServableOffset) {
      LOGGER.warn(
          "Replays from offset {} have to wait for task {}: {}", cursor, context.getName(), cause);
      firstServableOffset = Math.max(resumeOffset, cursor + 1);
    }
    receivers.unsubscribe(receiver);
  }

  /**
   * A leader whose records no source task has read may have truncated the partition, at an offset
   * that only the source's checkpoint covers. The repair of that reads the new records again, so no
   * receiver may have them.
   */
  private boolean mayHaveReplacedRecords(Output current) {
    TruncationCheck lastRead = basis.leaderEpochs().createCheck();
    return current.leaderEpoch() > Math.max(FIRST_LEADER_EPOCH, lastRead.leaderEpoch())
        && current.head() > gaps.skipOmitted(Math.max(startOffset, lastRead.offset()));
  }

  /** Only a trim offset tells deleted checkpoints from those that were never written. */
  private boolean mayHaveLostState(TaskId receiver, DeltaStatus status, long head) {
    return !isTrimOffsetKnown
        && status.cursor() <= startOffset
        && status.cursor() < head
        && !context.getTopology().repairs().permitsRewind(receiver);
  }

  /** A source trims only offsets that every receiver has acknowledged. */
  private boolean provesNothingIsTrimmed(DeltaStatus status) {
    return status.retainedCursor() <= startOffset
        && TaskContext.getSubscriberEpoch(status.subscription().id()) == 1
        && status.subscription().senderEpoch() == context.getEpoch();
  }

  private void recordCursor(long cursor, int leaderEpoch) {
    if (leaderEpoch != UNKNOWN_LEADER_EPOCH && gaps.skipOmitted(cursor - 1) < cursor) {
      basis.leaderEpochs().checkCursor(cursor, leaderEpoch);
      if (cursor > basis.leaderEpochs().createCheck().offset()) {
        basis.leaderEpochs().insertRange(cursor - 1, cursor, leaderEpoch);
        highestSeenOffset = Math.max(highestSeenOffset, cursor);
      }
    }
  }

  private void updateTruncationStatus() {
    if (output != null && evidence.updateStatus(monitor::isIntactThrough)) {
      output.sender().requestNotices();
    }
  }

  private void handleOffsets(PartitionOffsets offsets) {
    // A stored head counts only while no epoch sends beyond it (R14).
    if (output != null
        || !inheritedPosition.isPassed()
        || context.getPlacement().findInputLoss(context.getId()).isPresent()) {
      return;
    }
    long head = Math.min(maxHead, chooseHead(offsets));
    evidence.recordHeadLeader(offsets);
    highestSeenOffset = Math.max(highestSeenOffset, head);
    DeltaSender sender =
        new DeltaSender(context, receivers, buffer, () -> describeProgress(head), 0, head);
    Backfill backfill =
        new Backfill(
            context,
            input.withSchemaIdChecks(),
            receivers,
            sender,
            buffer,
            basis.hotSets(),
            this,
            chunkBudget);
    backfill.disableRefill();
    sender.start();
    output = new Output(sender, backfill, head, offsets.leaderEpoch());
  }

  /**
   * A head of the source task is final, because it may have stored an emit limit or proposed a rule
   * switch just above it. A source task without a head has done neither.
   */
  private long chooseHead(PartitionOffsets offsets) {
    if (basis.hasHead()) {
      return basis.progress().head();
    }
    return context.isFirstEpoch() ? 0 : gaps.skipOmitted(offsets.stableOffset());
  }

  /** A receiver at the head is as current as those that have not restarted. */
  private SourceProgress describeProgress(long head) {
    SourceProgress last = basis.progress();
    return new SourceProgress(
        head,
        last.completeThroughMillis(),
        last.completeThroughOffset(),
        context.getTopology().countSources(),
        /* isCurrent= */ true,
        /* hasBacklog= */ false,
        evidence.getStatus(),
        evidence.listSilentPartialTasks(),
        evidence.getCheckProgressCount(),
        replayNumber,
        findSentPosition(),
        last.eventTimes());
  }
}

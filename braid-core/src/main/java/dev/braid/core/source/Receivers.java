package dev.braid.core.source;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.NoticeBatch;
import dev.braid.core.channel.ReplayRefusal;
import dev.braid.core.edge.Subscribers;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.routing.Shard;
import dev.braid.core.task.TaskContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a source knows of each receiver, in parallel arrays.
 *
 * <p>A subscribed receiver is <em>live</em> if it has no deltas between its cursor and the end of
 * the last batch, so that a new batch can be sent to it directly. Otherwise it is <em>behind</em>,
 * and is served from the output buffer. Here a cursor is where the receiver will be once it has
 * applied all sent frames.
 */
final class Receivers {
  private static final long UNKNOWN_CURSOR = Long.MIN_VALUE;

  private final TaskContext context;
  private final ReceiverIndex index;
  private final Subscribers subscribers;
  private final BitSet behindReceivers = new BitSet();

  /** The receivers that have been behind ever since they subscribed. */
  private final BitSet recoveringReceivers = new BitSet();

  /** The receivers that subscribed after passing their barrier, and have not advanced since. */
  private final BitSet resumingReceivers = new BitSet(0);

  /** The receivers that replay what their lost checkpoints had covered, until they are live. */
  private final BitSet restoringReceivers = new BitSet(0);

  /** The receivers of dropped views, which are never served and need no offset. */
  private BitSet droppedReceivers = new BitSet(0);

  private long droppedViewMask;
  private final LeaderEpochHistory leaderEpochs;
  private final long[] cursors;

  /** The leader epoch in which each receiver got the offset before its cursor. */
  private final int[] cursorLeaderEpochs;

  private final long[] retainedCursors;
  private final long[] backupCursors;

  /** The highest {@link DeltaStatus#pendingBackupCursor}. Its copy can outlive its epoch. */
  private final long[] pendingBackupCursors;

  /** By leader epoch, the highest {@link DeltaStatus#slotPosition} that the source has not read. */
  private final Map<Integer, Long> unreadSlotOffsets = new TreeMap<>();

  // These three wrap around, and are only subtracted.
  private final int[] sentBytes;
  private final int[] creditBytes;
  private final int[] heardMillis;

  /** By receiver, all children of a subscribed parent, whose sections it gets together (R16). */
  private final Int2ObjectMap<int[]> childrenByParent = new Int2ObjectRBTreeMap<>();

  private int subscribedAggregateCount;
  private long sentOffset;

  Receivers(TaskContext context, LeaderEpochHistory leaderEpochs) {
    this.context = context;
    this.index = ReceiverIndex.of(context.getTopology(), context.getFirstView());
    this.subscribers = new Subscribers(context, index.size());
    this.leaderEpochs = leaderEpochs;
    this.cursors = new long[index.size()];
    this.cursorLeaderEpochs = new int[index.size()];
    this.retainedCursors = new long[index.size()];
    this.backupCursors = new long[index.size()];
    Arrays.fill(backupCursors, UNKNOWN_CURSOR);
    this.pendingBackupCursors = new long[index.size()];
    Arrays.fill(pendingBackupCursors, DeltaStatus.NO_BACKUP);
    this.sentBytes = new int[index.size()];
    this.creditBytes = new int[index.size()];
    this.heardMillis = new int[index.size()];
    adoptDroppedViews();
  }

  /**
   * Must be called with each new topology, because batches then lack the deltas of its dropped
   * views. Returns whether a view was dropped since the last call.
   */
  boolean adoptDroppedViews() {
    long viewMask = context.getTopology().plan().computeDroppedViewMask();
    if (viewMask == droppedViewMask) {
      return false;
    }
    droppedViewMask = viewMask;
    droppedReceivers = index.selectReceivers(viewMask);
    for (int receiver : droppedReceivers.stream().toArray()) {
      if (isSubscribed(receiver)) {
        unsubscribe(receiver);
      }
      retainedCursors[receiver] = Long.MAX_VALUE;
      backupCursors[receiver] = DeltaStatus.NO_BACKUP;
      pendingBackupCursors[receiver] = DeltaStatus.NO_BACKUP;
    }
    return true;
  }

  int size() {
    return index.size();
  }

  /** Records a status. Returns the receiver if it has opened a subscription, and otherwise -1. */
  int recordStatus(Message message) {
    int receiver = index.getReceiver(message.header().sender());
    if (droppedReceivers.get(receiver)) {
      return -1;
    }
    DeltaStatus status = DeltaStatus.readFrom(message.payload());
    boolean wasSubscribed = isSubscribed(receiver);
    Subscribers.Match match =
        subscribers.matchStatus(receiver, status.subscription(), message.origin());
    if (match == Subscribers.Match.STALE) {
      return -1;
    }
    if (status.slotPosition() != null) {
      addUnreadOffset(status.getAppliedOffset(), status.getAppliedLeaderEpoch());
    }
    backupCursors[receiver] = status.backupCursor();
    pendingBackupCursors[receiver] =
        Math.max(pendingBackupCursors[receiver], status.pendingBackupCursor());
    if (match == Subscribers.Match.NEW) {
      subscribedAggregateCount += !wasSubscribed && index.isAggregate(receiver) ? 1 : 0;
      cursors[receiver] = status.cursor();
      cursorLeaderEpochs[receiver] = status.leaderEpoch();
      sentBytes[receiver] = 0;
      recoveringReceivers.set(receiver);
      resumingReceivers.set(receiver, !status.isRecovering());
      if (status.isRestoring() || status.cursor() < retainedCursors[receiver]) {
        restoringReceivers.set(receiver);
      }
      if (mayRewind(receiver)) {
        retainedCursors[receiver] = Math.min(retainedCursors[receiver], status.cursor());
      }
    }
    if (match == Subscribers.Match.NEW || status.creditBytes() - creditBytes[receiver] > 0) {
      creditBytes[receiver] = status.creditBytes();
    }
    retainedCursors[receiver] = Math.max(retainedCursors[receiver], status.retainedCursor());

    heardMillis[receiver] = toWrappingMillis(context.getNanos());
    recordChildren(receiver, message.header());
    return match == Subscribers.Match.NEW ? receiver : -1;
  }

  /** Each child starts from its parent's checkpoints, so what those hold applies to all of them. */
  private void recordChildren(int receiver, MessageHeader header) {
    Parallelism parallelism = context.getTopology().parallelism();
    if (Shard.countCoveredReceivers(parallelism, header) == 1) {
      childrenByParent.remove(receiver);
      return;
    }
    int[] children = index.listCoveredReceivers(parallelism, header);
    childrenByParent.put(receiver, children);
    for (int child : children) {
      if (!isSubscribed(child)) {
        retainedCursors[child] = retainedCursors[receiver];
        backupCursors[child] = backupCursors[receiver];
        pendingBackupCursors[child] = pendingBackupCursors[receiver];
      }
    }
  }

  boolean isParent(int receiver) {
    return childrenByParent.containsKey(receiver);
  }

  IntSet getParents() {
    return childrenByParent.keySet();
  }

  /**
   * Returns a batch of {@code buffer} that continues the receiver's deltas from {@code cursor}, or
   * null.
   */
  @Nullable DeltaBatch findBatch(OutputBuffer buffer, int receiver, long cursor) {
    if (isParent(receiver)) {
      for (int child : childrenByParent.get(receiver)) {
        if (buffer.findBatch(child, cursor) == null) {
          return null;
        }
      }
    }
    return buffer.findBatch(receiver, cursor);
  }

  /** Appends the receiver's deltas in {@code batch} from {@code cursor} on to {@code target}. */
  void copySections(DeltaBatch batch, int receiver, long cursor, ByteWriter target) {
    if (!isParent(receiver)) {
      batch.copyDeltas(receiver, cursor, target);
      return;
    }
    for (int child : childrenByParent.get(receiver)) {
      batch.copyDeltas(child, cursor, target);
    }
  }

  /** Makes each frame check that the record before {@code offset} is from {@code leaderEpoch}. */
  void addUnreadOffset(long offset, int leaderEpoch) {
    unreadSlotOffsets.merge(leaderEpoch, offset, Math::max);
  }

  /** Stops the source if a cursor covers another record than the source has read at that offset. */
  void checkCursors() {
    checkSlotPositions();
    for (int receiver = 0; receiver < size(); receiver++) {
      if (isSubscribed(receiver)) {
        leaderEpochs.checkCursor(cursors[receiver], cursorLeaderEpochs[receiver]);
      }
    }
  }

  /**
   * Returns the highest offset that an owner's slots cover and the source has not read, or zero.
   */
  long getUnreadSlotOffset() {
    return unreadSlotOffsets.isEmpty() ? 0 : Collections.max(unreadSlotOffsets.values());
  }

  private void checkSlotPositions() {
    if (!unreadSlotOffsets.isEmpty()) {
      unreadSlotOffsets.forEach((epoch, offset) -> leaderEpochs.checkCursor(offset, epoch));
      long readOffset = leaderEpochs.createCheck().offset();
      unreadSlotOffsets.values().removeIf(offset -> offset <= readOffset);
    }
  }

  void unsubscribe(int receiver) {
    subscribedAggregateCount -= index.isAggregate(receiver) ? 1 : 0;
    subscribers.unsubscribe(receiver);
    behindReceivers.clear(receiver);
  }

  void unsubscribeTask(TaskId task) {
    int receiver = index.getReceiver(task);
    if (isSubscribed(receiver)) {
      unsubscribe(receiver);
    }
  }

  /** Returns the highest offset to which a receiver was advanced, or zero. */
  long getSentOffset() {
    return sentOffset;
  }

  /** Returns the index of the receiver's view among those of this source. */
  int getView(int receiver) {
    return index.getTask(receiver).stage() - context.getFirstView();
  }

  boolean isSubscribed(int receiver) {
    return subscribers.isSubscribed(receiver);
  }

  boolean isResuming(int receiver) {
    return resumingReceivers.get(receiver);
  }

  boolean isRestoring(int receiver) {
    return restoringReceivers.get(receiver) || isRebuilt(receiver);
  }

  private boolean isRebuilt(int receiver) {
    return context.getTopology().repairs().permitsRewind(index.getTask(receiver));
  }

  /**
   * Returns each {@link DeltaStatus#backupCursor}, or nothing until all receivers have sent one.
   */
  Optional<LongStream> streamBackupCursors() {
    return Arrays.stream(backupCursors).anyMatch(cursor -> cursor == UNKNOWN_CURSOR)
        ? Optional.empty()
        : Optional.of(
            IntStream.range(0, size())
                .filter(receiver -> !droppedReceivers.get(receiver))
                .mapToLong(receiver -> backupCursors[receiver]));
  }

  /** Returns the known cursors of the backups and of their replacements that are being copied. */
  LongStream streamRestorableCursors() {
    LongStream pendingCursors =
        IntStream.range(0, size())
            .filter(receiver -> pendingBackupCursors[receiver] > backupCursors[receiver])
            .mapToLong(receiver -> pendingBackupCursors[receiver]);
    return LongStream.concat(Arrays.stream(backupCursors), pendingCursors)
        .filter(cursor -> cursor >= 0);
  }

  /**
   * Returns whether the receiver may be served from its cursor, even below the trim offset. Without
   * a backup or a repair, only that offset may reveal that a replay would return expired windows or
   * lack the events of a gap.
   */
  boolean mayRewind(int receiver) {
    JobTopology job = context.getPlacement().getTopology();
    TaskId task = index.getTask(receiver);
    return backupCursors[receiver] >= 0
        || isRebuilt(receiver)
        || !(job.sealsWindows(task) || job.repairs().hasInputGap());
  }

  boolean isBehind(int receiver) {
    return behindReceivers.get(receiver);
  }

  void setBehind(int receiver, boolean isBehind) {
    behindReceivers.set(receiver, isBehind);
    if (!isBehind) {
      recoveringReceivers.clear(receiver);
      restoringReceivers.clear(receiver);
    }
  }

  /** Returns the first receiver from {@code receiver} on that is behind, or -1. */
  int findNextBehind(int receiver) {
    return behindReceivers.nextSetBit(receiver);
  }

  long getCursor(int receiver) {
    return cursors[receiver];
  }

  boolean hasCredit(int receiver) {
    return getRemainingCreditBytes(receiver) > 0;
  }

  int getRemainingCreditBytes(int receiver) {
    return creditBytes[receiver] - sentBytes[receiver];
  }

  /** Sends all of the receiver's deltas from its cursor up to {@code toOffset}. */
  void sendFrame(int receiver, MessageHeader header, long toOffset, ByteReader deltas) {
    long fromOffset = advanceCursor(receiver, toOffset);
    DeltaFrame frame =
        new DeltaFrame(
            subscribers.getSubscriptionId(receiver),
            fromOffset,
            toOffset,
            cursorLeaderEpochs[receiver],
            deltas);
    subscribers.sendMessage(receiver, header, index.getTask(receiver), frame);
    sentBytes[receiver] += deltas.getRemaining();
  }

  /**
   * Advances the receivers that match {@code hasNoDeltas} to {@code toOffset}, with one message for
   * each stage and event loop.
   */
  void sendNoticeBatches(MessageHeader header, long toOffset, IntPredicate hasNoDeltas) {
    int leaderEpoch = leaderEpochs.findEpochBefore(toOffset);
    Map<Endpoint, NoticeBatch> batches = new LinkedHashMap<>();
    int receiver = 0;
    while (receiver < size()) {
      TaskId firstTask = index.getTask(receiver);
      int taskCount = index.isAggregate(receiver) ? index.aggregateCount() : index.partialCount();
      for (int taskIndex = 0; taskIndex < taskCount; taskIndex++, receiver++) {
        if (hasNoDeltas.test(receiver)) {
          batches
              .computeIfAbsent(
                  subscribers.getEndpoint(receiver), key -> new NoticeBatch(toOffset, leaderEpoch))
              .addNotice(
                  taskIndex,
                  subscribers.getSubscriptionId(receiver),
                  advanceCursor(receiver, toOffset));
        }
      }
      batches.forEach((endpoint, batch) -> context.sendMessage(endpoint, header, firstTask, batch));
      batches.clear();
    }
  }

  void sendRefusal(int receiver, Diagnosis diagnosis, String cause) {
    ReplayRefusal refusal =
        new ReplayRefusal(subscribers.getSubscriptionId(receiver), cause, diagnosis);
    subscribers.sendMessage(
        receiver,
        context.createHeader(MessageType.REPLAY_REFUSAL),
        index.getTask(receiver),
        refusal);
  }

  /** Returns the lowest offset that any receiver may still ask for. */
  long findLowestNeededOffset() {
    long lowest = Long.MAX_VALUE;
    for (int receiver = 0; receiver < size(); receiver++) {
      lowest = Math.min(lowest, getNeededOffset(receiver));
    }
    return lowest;
  }

  long getNeededOffset(int receiver) {
    return isSubscribed(receiver)
        ? Math.min(retainedCursors[receiver], cursors[receiver])
        : retainedCursors[receiver];
  }

  /**
   * Returns whether most of the responsive aggregate tasks are behind (R4). One that is behind and
   * silent is down, and partial tasks are mostly idle, so neither counts. Recovering tasks count
   * only if no other one does.
   */
  boolean isMajorityBehind(long nowNanos) {
    int activeCount = 0;
    int silentCount = 0;
    int recoveringCount = 0;
    for (int receiver = findNextBehind(0); receiver >= 0; receiver = findNextBehind(receiver + 1)) {
      if (index.isAggregate(receiver)) {
        long silentMillis =
            Integer.toUnsignedLong(toWrappingMillis(nowNanos) - heardMillis[receiver]);
        boolean isActive =
            TimeUnit.MILLISECONDS.toNanos(silentMillis)
                < context.getSettings().activityTimeoutNanos();
        activeCount += isActive ? 1 : 0;
        silentCount += isActive ? 0 : 1;
        recoveringCount += isActive && recoveringReceivers.get(receiver) ? 1 : 0;
      }
    }
    if (recoveringCount < subscribedAggregateCount - silentCount) {
      activeCount -= recoveringCount;
      silentCount += recoveringCount;
    }
    return 2 * activeCount > subscribedAggregateCount - silentCount;
  }

  /** Returns where the receiver was before. Stops the source if the partition has lost records. */
  private long advanceCursor(int receiver, long toOffset) {
    long fromOffset = cursors[receiver];
    leaderEpochs.checkCursor(fromOffset, cursorLeaderEpochs[receiver]);
    checkSlotPositions();
    if (toOffset > fromOffset) {
      cursorLeaderEpochs[receiver] = leaderEpochs.findEpochBefore(toOffset);
      sentOffset = Math.max(sentOffset, toOffset);
      resumingReceivers.clear(receiver);
    }
    cursors[receiver] = toOffset;
    return fromOffset;
  }

  private static int toWrappingMillis(long nanos) {
    return (int) TimeUnit.NANOSECONDS.toMillis(nanos);
  }
}

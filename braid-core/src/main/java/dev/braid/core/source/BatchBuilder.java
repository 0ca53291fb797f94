package dev.braid.core.source;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.ColumnarEvaluator;
import dev.braid.core.record.ColumnarView;
import dev.braid.core.record.DeltaConsumer;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.routing.HotSet;
import dev.braid.core.routing.HotSetHistory;
import dev.braid.core.routing.KeyRouter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes, routes and combines consecutive records of one partition. Live reading and backfill both
 * use it, so they cannot route differently (R1).
 */
final class BatchBuilder implements DeltaConsumer {
  /** G1 rounds an array of 512 KiB or more up to whole regions, which no budget would count. */
  static final int DEFAULT_MAX_BATCH_BYTES = 400 << 10;

  static final int NO_VIEW = -1;

  private static final int RECORDS_PER_DEADLINE_CHECK = 32;

  /** A columnar group takes at most this part of the overrun, since a batch cannot end in it. */
  private static final int COLUMNAR_OVERRUN_DIVISOR = 4;

  private final int partition;
  private final int blockSize;
  private final KeyRouter router;
  private final ReceiverIndex receiverIndex;
  private final PartitionGaps gaps;
  private JobPlan plan;

  /** All copies of an id must meet in one row of its owner (R17). */
  private final boolean splitsKeys;

  private final DeltaGroup[] groups;
  private final Combiner[] combiners;

  private final ByteWriter entryBytes = new ByteWriter(0);
  private final ByteWriter sectionBytes = new ByteWriter();
  private final long[] sampledTimestamps;
  private final EarlierGroups earlierGroups = new EarlierGroups();

  /**
   * Of one final class, since a second one would deoptimize the loop of every source of the JVM.
   */
  private PartitionObserver observer;

  private HotSetHistory history;
  private PartitionRules rules;
  private InputRules evaluatorRules;

  /** The number of aggregate switches before the offsets that the evaluators are for. */
  private int reachedSwitchCount;

  private RecordEvaluator evaluator;

  /** Takes the records that it can in place of {@link #evaluator}. Null if the plan has none. */
  private @Nullable ColumnarEvaluator columnar;

  private final int[] columnarSampleBits = new int[ColumnarEvaluator.CAPACITY];
  private final long[] columnarOffsets = new long[ColumnarEvaluator.CAPACITY];
  private long fromOffset;
  private long position;
  private long recordCount;
  private int sizeBytes;
  private int maxBatchBytes = DEFAULT_MAX_BATCH_BYTES;
  private int maxOverrunBytes = Integer.MAX_VALUE;
  private int maxColumnarRecordCount = ColumnarEvaluator.CAPACITY;
  private int maxRecordBytes;
  private HotSet hotSet;
  private int candidate;
  private int sampleBit;
  private long recordOffset;
  private boolean isCombining = true;
  private boolean isInGap;
  private int onlyView = BackfillTurns.ALL_VIEWS;
  private int[] omittedReceivers = {};
  private int requiredView = NO_VIEW;
  private Runnable onProgress = () -> {};

  /**
   * A bit for each view that has had a delta beyond {@link #maxOverrunBytes}. The open batch serves
   * none of their receivers, so the {@link Backfill} derives it again for them (R3).
   */
  private long deferredViews;

  /** Creates a builder that {@link #seek} positions later. */
  BatchBuilder(JobTopology topology, int partition) {
    this(topology, partition, new PartitionObserver(topology, partition, 0), 0);
  }

  /** Creates a builder that takes its hot sets from {@code observer}. */
  BatchBuilder(JobTopology topology, int partition, PartitionObserver observer, long offset) {
    this.partition = partition;
    this.blockSize = topology.hotKeyPolicy().blockSize();
    this.router = new KeyRouter(topology);
    this.receiverIndex = ReceiverIndex.of(topology);
    this.gaps = new PartitionGaps(topology, partition);
    this.sampledTimestamps = new long[blockSize];
    this.plan = topology.plan();
    this.splitsKeys = !plan.deduplicates();
    this.rules = PartitionRules.of(topology, partition);
    this.evaluatorRules = rules.getRules(offset);
    this.reachedSwitchCount = rules.aggregates().countReachedSwitches(offset);
    JobPlan offsetPlan = rules.aggregates().selectPlan(plan, offset);
    this.evaluator = new RecordEvaluator(offsetPlan, evaluatorRules);
    this.columnar = ColumnarEvaluator.tryCreate(offsetPlan, evaluatorRules);
    this.combiners = new Combiner[topology.plan().views().size()];
    Arrays.setAll(combiners, view -> new Combiner(topology, view, entryBytes));
    this.groups = new DeltaGroup[combiners.length];
    Arrays.setAll(groups, view -> new DeltaGroup(topology.plan().views().get(view).layout()));
    this.observer = observer;
    this.history = observer.getHistory();
    this.fromOffset = offset;
    this.position = offset;
    this.hotSet = HotSet.createEmpty(combiners.length);
  }

  /** Continues at {@code offset}. The builder must be empty. */
  void seek(PartitionObserver newObserver, HotSetHistory newHistory, long offset) {
    observer = newObserver;
    history = newHistory;
    for (Combiner combiner : combiners) {
      combiner.forgetSentMarkers();
    }
    fromOffset = offset;
    position = offset;
  }

  /** Returns whether the builder has the row layouts that {@code newRules} need. */
  boolean canApplyRules(PartitionRules newRules) {
    return newRules.aggregates().switches().size() == rules.aggregates().switches().size();
  }

  /** Replaces the rules of the topology that the builder was created with. */
  void setRules(PartitionRules newRules) {
    rules = newRules;
  }

  /**
   * Lets the builder find the records that a source of earlier views counts as well, and ends the
   * deltas of dropped views.
   */
  void setWholeJob(JobTopology wholeJob, TaskId source) {
    if (earlierGroups.setJob(wholeJob, source)) {
      JobPlan current = wholeJob.selectGroup(source.stage()).plan();
      if (current.computeDroppedViewMask() != plan.computeDroppedViewMask()) {
        plan = current;
        replaceEvaluators();
      }
    }
  }

  /**
   * Derives only {@code view}. The sections of the other views' {@code receivers} count as
   * discarded, and the observer does not see those views.
   */
  void restrictToView(int view, int[] receivers) {
    onlyView = view;
    omittedReceivers = receivers;
    requiredView = view;
  }

  /** Makes each batch serve the receivers of {@code view}, however many deltas a record has. */
  void requireView(int view) {
    requiredView = view;
  }

  /** See {@link RecordEvaluator#setProgressListener}. */
  void setProgressListener(Runnable listener) {
    onProgress = listener;
    earlierGroups.setProgressListener(listener);
  }

  /** Applies to the records that are added from now on. See {@link UncombinedRange}. */
  void setCombining(boolean isCombining) {
    this.isCombining = isCombining;
    for (Combiner combiner : combiners) {
      combiner.setCombining(isCombining);
    }
  }

  void setLimits(DecodingLimits limits) {
    maxBatchBytes = limits.maxBatchBytes();
    maxOverrunBytes = limits.maxOverrunBytes();
    long recordBytes = 0;
    for (int view = 0; view < combiners.length; view++) {
      recordBytes +=
          combiners[view].computeMaxDeltaBytes(
              ColumnarEvaluator.MAX_KEY_BYTES, plan.views().get(view).layout().canErase());
    }
    maxColumnarRecordCount =
        (int) Math.max(1, maxOverrunBytes / COLUMNAR_OVERRUN_DIVISOR / recordBytes);
  }

  /** Returns the size of the tables and buffers, which keep their capacity from batch to batch. */
  long getMemoryBytes() {
    // The evaluator's buffers double until they fit the texts of the longest record.
    long memoryBytes =
        sectionBytes.getArray().length
            + entryBytes.getArray().length
            + 2L * maxRecordBytes
            + (long) Long.BYTES * (sampledTimestamps.length + columnarOffsets.length)
            + (columnar == null ? 0 : columnar.getMemoryBytes());
    for (int view = 0; view < combiners.length; view++) {
      memoryBytes += combiners[view].getMemoryBytes() + groups[view].getMemoryBytes();
    }
    return memoryBytes;
  }

  /** Returns the first offset that has not been added. */
  long getPosition() {
    return position;
  }

  /** Returns the number of records added since the builder was created. */
  long getRecordCount() {
    return recordCount;
  }

  boolean isEmpty() {
    return position == fromOffset;
  }

  /** Returns whether the batch must be finished before more records are added. */
  boolean isFull(int maxDeltaCount) {
    int deltaCount = 0;
    for (Combiner combiner : combiners) {
      deltaCount += combiner.getDeltaCount();
    }
    return deltaCount >= maxDeltaCount || sizeBytes >= maxBatchBytes;
  }

  /**
   * Adds the records from the position up to {@code endOffset}, the end of {@code records}, or the
   * block's end. It stops earlier at the size limit of a batch, and at the rule switch.
   */
  void addRecords(RecordBatch records, long endOffset) {
    addRecords(records, endOffset, () -> false);
  }

  /** Also stops soon after {@code isOverdue} has become true. */
  void addRecords(RecordBatch records, long endOffset, BooleanSupplier isOverdue) {
    if (rules.getRules(position) != evaluatorRules
        || rules.aggregates().countReachedSwitches(position) != reachedSwitchCount) {
      evaluatorRules = rules.getRules(position);
      replaceEvaluators();
    }
    long block = position / blockSize;
    long blockEnd = (block + 1) * blockSize;
    long stopOffset = Math.min(blockEnd, Math.min(endOffset, records.toOffset()));
    stopOffset = Math.min(stopOffset, rules.findNextSwitch(position));
    InputRules blockRules = rules.getRules(block * blockSize);
    hotSet =
        gaps.skipUnsplit(position) > position
            ? HotSet.createEmpty(combiners.length)
            : history.getHotSet(block);
    candidate = router.chooseCandidate(partition, block);
    if (gaps.skipOmitted(position) > position) {
      position = Math.min(gaps.skipOmitted(position), Math.min(endOffset, records.toOffset()));
      observer.observeBlockEnd(block, blockRules);
      return;
    }
    isInGap = gaps.skipUncounted(position) > position;
    stopOffset = isInGap ? Math.min(stopOffset, gaps.skipUncounted(position)) : stopOffset;
    limitSamples(block, blockRules);
    int endIndex = records.findIndex(stopOffset);
    evaluator.setSchemas(records.schemas());
    evaluator.setProgressListener(onProgress);
    int stopIndex = evaluateRecords(records, records.findIndex(position), endIndex, isOverdue);
    evaluator.releaseRecords();
    combineColumnarGroup();
    for (int view = 0; view < groups.length; view++) {
      combineGroup(view);
      combiners[view].markSplitKeys(block);
    }
    position = stopIndex < endIndex ? records.offsets()[stopIndex] : stopOffset;
    if (position == blockEnd) {
      observer.observeBlockEnd(block, blockRules);
    }
  }

  private void replaceEvaluators() {
    reachedSwitchCount = rules.aggregates().countReachedSwitches(position);
    JobPlan offsetPlan = rules.aggregates().selectPlan(plan, position);
    evaluator = new RecordEvaluator(offsetPlan, evaluatorRules);
    columnar = ColumnarEvaluator.tryCreate(offsetPlan, evaluatorRules);
  }

  private void limitSamples(long block, InputRules blockRules) {
    for (int view = 0; view < combiners.length; view++) {
      WindowPlan window = plan.views().get(view).window();
      if (!plan.views().get(view).unnests().isEmpty()) {
        observer.limitUnnestedSample(view);
      } else if (window != null && window.countWindowsPerEvent() > 1 && !usesPanes(view)) {
        observer.limitSample(view, window.countWindowsPerEvent(), block, blockRules);
      }
    }
  }

  /** Returns the index of the first record that it has not added. */
  private int evaluateRecords(
      RecordBatch records, int fromIndex, int toIndex, BooleanSupplier isOverdue) {
    long[] offsets = records.offsets();
    long[] timestamps = records.timestamps();
    int sampleCount = 0;
    int index = fromIndex;
    try {
      for (; index < toIndex && sizeBytes < maxBatchBytes; index++) {
        boolean checksDeadline =
            (index - fromIndex + 1) % RECORDS_PER_DEADLINE_CHECK == 0
                || ((evaluator.hasUnnest() || evaluator.isLastRecordCostly()) && index > fromIndex);
        if (checksDeadline && isOverdue.getAsBoolean()) {
          break;
        }
        maxRecordBytes = Math.max(maxRecordBytes, records.valueLengths()[index]);
        recordOffset = offsets[index];
        sampleBit = observer.computeSampleBit(recordOffset);
        sampledTimestamps[sampleCount] = timestamps[index];
        sampleCount += sampleBit;
        if (tryAddColumnarRecord(records, index)) {
          continue;
        }
        String rejection =
            evaluator.evaluateRecord(
                records.valueArrays()[index],
                records.valueStarts()[index],
                records.valueLengths()[index],
                this);
        if (rejection != null || evaluator.isUnmatched()) {
          long kafkaOffset = JobOffsets.toKafkaOffset(offsets[index]);
          observer
              .getRejections()
              .addOutcome(
                  kafkaOffset, rejection, evaluator, earlierGroups.evaluateRecord(records, index));
        }
      }
    } catch (PermanentFailureException failure) {
      throw failure.getDiagnosis().kind() == Diagnosis.Kind.FUNCTION_FAILED
          ? failure.withDiagnosis(
              Diagnosis.ofRange(Diagnosis.Kind.UNREADABLE, offsets[index], offsets[index] + 1))
          : failure;
    }
    observer.observeTimestamps(sampledTimestamps, sampleCount);
    recordCount += index - fromIndex;
    return index;
  }

  private boolean tryAddColumnarRecord(RecordBatch records, int index) {
    ColumnarEvaluator group = columnar;
    if (group == null) {
      return false;
    }
    byte[] array = records.valueArrays()[index];
    if (group.isFull(array) || group.getRecordCount() >= maxColumnarRecordCount) {
      combineColumnarGroup();
    }
    columnarSampleBits[group.getRecordCount()] = sampleBit;
    columnarOffsets[group.getRecordCount()] = recordOffset;
    return group.tryAddRecord(array, records.valueStarts()[index], records.valueLengths()[index]);
  }

  private void combineColumnarGroup() {
    if (columnar == null || columnar.getRecordCount() == 0) {
      return;
    }
    columnar.evaluateFilters();
    for (int view = 0; view < groups.length; view++) {
      if ((onlyView == BackfillTurns.ALL_VIEWS || view == onlyView)
          && !plan.views().get(view).isDropped()) {
        combineGroup(view);
        ColumnarView deltas = columnar.getView(view);
        DeltaGroup group = groups[view];
        group.setKeys(deltas, columnar.getArray(), columnarSampleBits);
        if (!isCombining) {
          group.setOffsets(deltas, columnarOffsets);
        }
        observeGroup(view);
        if (!isInGap) {
          addSizeBytes(combiners[view].addColumnarDeltas(group, deltas, hotSet, candidate));
        }
        group.clear();
      }
    }
    columnar.clearRecords();
  }

  @Override
  public void acceptDelta(
      int view, byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
    if (onlyView != BackfillTurns.ALL_VIEWS && view != onlyView) {
      return;
    }
    if (sizeBytes - maxBatchBytes > maxOverrunBytes && view != requiredView) {
      deferredViews |= 1L << view;
    }
    if (usesPanes(view)) {
      addSizeBytes(
          omitsDeltas(view) ? 0 : combiners[view].addPaneDelta(key, offset, length, delta, blobs));
    } else if (groups[view].addDelta(key, offset, length, delta, blobs, sampleBit, recordOffset)) {
      combineGroup(view);
    }
  }

  @Override
  public boolean usesPanes(int view) {
    return combiners[view].hasPanes();
  }

  private void combineGroup(int view) {
    DeltaGroup group = groups[view];
    observeGroup(view);
    if (!omitsDeltas(view)) {
      addSizeBytes(combiners[view].addDeltas(group, hotSet, candidate));
    }
    group.clear();
  }

  private void observeGroup(int view) {
    groups[view].hashKeys();
    if (splitsKeys) {
      observer.observeSample(view, groups[view], hotSet);
    }
  }

  private void addSizeBytes(int byteCount) {
    sizeBytes += byteCount;
  }

  private boolean omitsDeltas(int view) {
    return isInGap || (deferredViews & (1L << view)) != 0;
  }

  /** Returns everything added since the last batch. */
  DeltaBatch finishBatch() {
    IntArrayList receivers = new IntArrayList();
    IntArrayList sectionStarts = new IntArrayList();
    sectionBytes.clear();
    EntryIndex.Builder entryIndex =
        Arrays.stream(combiners).anyMatch(Combiner::hasUncombinedRows)
            ? new EntryIndex.Builder()
            : null;
    for (Combiner combiner : combiners) {
      combiner.drainSections(receivers, sectionStarts, sectionBytes, entryIndex);
    }
    sectionStarts.add(sectionBytes.size());
    DeltaBatch batch =
        new DeltaBatch(
            fromOffset,
            position,
            receivers.toIntArray(),
            sectionStarts.toIntArray(),
            sectionBytes.toByteArray(),
            entryIndex == null ? null : entryIndex.buildIndex(sectionBytes.size()));
    if (sectionBytes.size() > 2L * maxBatchBytes) {
      // The memory areas reserve no buffer for a batch that one record has overrun this far.
      sectionBytes.releaseArray();
    }
    fromOffset = position;
    sizeBytes = 0;
    if (deferredViews != 0) {
      batch =
          batch.discardSections(receiverIndex.selectReceivers(deferredViews).stream().toArray());
      deferredViews = 0;
    }
    return omittedReceivers.length == 0 ? batch : batch.discardSections(omittedReceivers);
  }
}

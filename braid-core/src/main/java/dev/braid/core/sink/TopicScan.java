package dev.braid.core.sink;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.KeyCodec;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.TaskContext;
import dev.braid.state.store.DiskCache;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Reads ranges of a sink task's partitions, and holds the versions of some owners' keys in them.
 */
final class TopicScan {
  /** What all scans of one sink task share. */
  record Resources(
      ResultWriter writer,
      DiskCache disk,
      PoolAccount memory,
      VersionHasher hasher,
      LongAdder scanStepCount) {}

  private enum State {
    RUNNING,
    /** Kafka has failed a request, which {@link TopicScan#resumeScan} repeats. */
    PAUSED,
    COMPLETE,
    FAILED,
    CLOSED
  }

  /**
   * A request reads about one record of each partition for this many bytes of a frame's size limit.
   */
  private static final int FRAME_BYTES_PER_RECORD = 4;

  private static final int MIN_REQUEST_RECORD_COUNT = 1024;

  /** The memory for versions, as a multiple of the size limit of a frame. */
  private static final int BUFFER_SIZE_FACTOR = 12;

  /** While the worker lacks memory, the buffer is up to this many times smaller. */
  private static final int MAX_BUFFER_DIVISOR = 16;

  private static final int MIN_BUFFER_ENTRY_COUNT = 4;

  private final TaskContext context;
  private final KeyRouter router;
  private final int viewIndex;
  private final ResultFormat format;
  private final KeyCodec keyCodec;
  private final PoolAccount memory;
  private final ResultWriter writer;
  private final LongAdder scanStepCount;
  private final OffsetRanges ranges;
  private final Consumer<Exception> onFailure;
  private final BitSet ownerIndexes;
  private final List<RowFrame> selectedFrames;
  private final TemporaryFiles files;
  private final WrittenVersions versions;
  private State state = State.RUNNING;
  private OffsetRanges unreadRanges;
  private long requestOffsetCount;
  private long reservedBytes;

  /**
   * Prepares a scan for the keys of the owners with {@code ownerIndexes}.
   *
   * @param selectedFrames if not empty, the scan keeps only the keys of these frames, and so needs
   *     no disk
   */
  TopicScan(
      TaskContext context,
      Resources resources,
      OffsetRanges ranges,
      BitSet ownerIndexes,
      List<RowFrame> selectedFrames,
      Consumer<Exception> onFailure) {
    long scanId = context.getServices().random().nextLong();
    String taskPrefix = context.getTopology().getStoragePrefix(context.getId());
    this.context = context;
    this.router = context.getRouter();
    this.viewIndex = context.getTopology().plan().sinks().get(context.getId().stage()).view();
    this.format = ResultFormat.createFormat(context.getTopology(), context.getId().stage());
    this.keyCodec = new KeyCodec(getView(context));
    this.memory = resources.memory();
    this.writer = resources.writer();
    this.scanStepCount = resources.scanStepCount();
    this.ranges = ranges;
    this.unreadRanges = ranges;
    this.requestOffsetCount = getRequestRecordCount();
    this.onFailure = onFailure;
    this.ownerIndexes = ownerIndexes;
    this.selectedFrames = selectedFrames;
    this.files =
        new TemporaryFiles(
            resources.disk(), taskPrefix + "written-versions/" + Long.toHexString(scanId) + "-");
    this.versions =
        new WrittenVersions(
            files,
            selectedFrames.isEmpty() ? reserveBuffer() : Integer.MAX_VALUE,
            resources.hasher());
  }

  /** Starts to read. The task gets a step when the scan is complete. */
  void startScan() {
    if (selectedFrames.isEmpty()) {
      readNextRange();
      return;
    }
    RowLayout layout = getView(context).layout();
    context
        .getServices()
        .background()
        .submit(() -> addSelectedKeys(layout), createCallback(keyCount -> readNextRange()));
  }

  /** Like {@link #startScan}, but takes the ranges' records from {@link RecentVersions}. */
  void loadEntries(List<byte[]> commits) {
    unreadRanges = OffsetRanges.NONE;
    context
        .getServices()
        .background()
        .submit(
            () -> {
              for (byte[] entries : commits) {
                for (int offset = 0; offset < entries.length; offset += VersionEntry.BYTES) {
                  versions.addEntry(VersionEntry.readFrom(entries, offset));
                }
              }
              return !versions.isOnDisk();
            },
            createCallback(this::prepareLookups));
  }

  /** Returns whether {@code failure} invalidates what a scan has read, or would recur. */
  static boolean isFatalFailure(Exception failure) {
    return failure instanceof UncheckedIOException || failure instanceof PermanentFailureException;
  }

  /** Continues after a failed request. The partitions must still hold what the scan has read. */
  void resumeScan() {
    if (state == State.PAUSED) {
      state = State.RUNNING;
      readNextRange();
    }
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  boolean isComplete() {
    return state == State.COMPLETE;
  }

  /** Returns whether the scan has, or will have, every key of its owners in its ranges. */
  boolean coversAllKeys() {
    return state != State.FAILED && selectedFrames.isEmpty();
  }

  /** Returns whether the scan has, or will have, the keys of {@code frame} in {@code needed}. */
  boolean coversFrame(RowFrame frame, OffsetRanges needed) {
    return state != State.FAILED
        && ranges.containsRanges(needed)
        && (selectedFrames.isEmpty() || selectedFrames.contains(frame));
  }

  OffsetRanges getRanges() {
    return ranges;
  }

  WrittenVersions getVersions() {
    return versions;
  }

  /** Cancels the scan if it is running, and deletes its files. No callback runs afterwards. */
  void close() {
    state = State.CLOSED;
    setReservedBytes(0);
    if (files.close()) {
      context
          .getServices()
          .background()
          .submit(
              () -> {
                files.deleteAllFiles();
                return files;
              },
              Callback.of(deleted -> {}, failure -> {}));
    }
  }

  /** A failed request is repeated from its start, which leaves each key's last record the same. */
  private void readNextRange() {
    if (unreadRanges.isEmpty()) {
      prepareLookups(!versions.isOnDisk());
      return;
    }
    long[] fromOffsets = unreadRanges.getFirstStartOffsets();
    long[] toOffsets = unreadRanges.getFirstEndOffsets();
    Arrays.setAll(toOffsets, index -> limitEndOffset(fromOffsets[index], toOffsets[index]));
    boolean isOwnRange = followsJobStart(fromOffsets, toOffsets);
    writer.scanRecords(
        fromOffsets,
        toOffsets,
        new ResultWriter.RecordVisitor() {
          @Override
          public void visitRecord(byte[] key, byte[] value) {
            addRecord(keyCodec.restoreHeader(key), value, isOwnRange);
          }

          @Override
          public boolean needsAllRecords() {
            return format.needsAllRecords();
          }
        },
        createCallback(
            recordCount -> {
              unreadRanges = unreadRanges.subtractRanges(OffsetRanges.ofPrefix(toOffsets));
              // After compaction or retention, most offsets may have no record.
              requestOffsetCount =
                  2 * recordCount < getRequestRecordCount()
                      ? Math.min(Integer.MAX_VALUE, 2 * requestOffsetCount)
                      : getRequestRecordCount();
              readNextRange();
            }));
  }

  /** Returns whether the range excludes the records that the topic had before this job. */
  private boolean followsJobStart(long[] fromOffsets, long[] toOffsets) {
    ResultTopic topic = context.getTopology().results().get(context.getId().stage());
    int[] partitions = topic.listPartitions(context.getId().index());
    // A topic that has replaced the first one was empty.
    return JobOffsets.getGeneration(toOffsets[0]) > 0
        || ResultPosition.isAtMost(
            Arrays.stream(partitions).mapToLong(topic.startOffsets()::get).toArray(), fromOffsets);
  }

  static ViewPlan getView(TaskContext context) {
    JobPlan plan = context.getTopology().plan();
    return plan.views().get(plan.sinks().get(context.getId().stage()).view());
  }

  private int getRequestRecordCount() {
    return Math.max(
        MIN_REQUEST_RECORD_COUNT, context.getSettings().maxFrameBytes() / FRAME_BYTES_PER_RECORD);
  }

  /** An offset of an earlier generation denotes the start of the topic. */
  private long limitEndOffset(long fromOffset, long toOffset) {
    long topicStartOffset = JobOffsets.fromKafkaOffset(JobOffsets.getGeneration(toOffset), 0);
    return Math.min(toOffset, Math.max(fromOffset, topicStartOffset) + requestOffsetCount);
  }

  /** Returns the number of entries for which it has reserved memory. */
  private int reserveBuffer() {
    int maxBytes = BUFFER_SIZE_FACTOR * context.getSettings().maxFrameBytes();
    int maxEntryCount = Integer.highestOneBit(maxBytes / VersionBuffer.PEAK_BYTES_PER_ENTRY);
    int minEntryCount = Math.max(MIN_BUFFER_ENTRY_COUNT, maxEntryCount / MAX_BUFFER_DIVISOR);
    for (int entryCount = maxEntryCount; entryCount > minEntryCount; entryCount /= 2) {
      long byteCount = (long) entryCount * VersionBuffer.PEAK_BYTES_PER_ENTRY;
      if (memory.tryReserve(byteCount)) {
        reservedBytes = byteCount;
        return entryCount;
      }
    }
    setReservedBytes((long) minEntryCount * VersionBuffer.PEAK_BYTES_PER_ENTRY);
    return minEntryCount;
  }

  private void setReservedBytes(long byteCount) {
    memory.addBytes(byteCount - reservedBytes);
    reservedBytes = byteCount;
  }

  /** Gives each selected key the version 0, which no row has. */
  private int addSelectedKeys(RowLayout layout) {
    int keyCount = 0;
    for (RowFrame frame : selectedFrames) {
      ByteReader rows = frame.rows();
      keyCount +=
          EntryCodec.readEntries(
              new ByteReader(rows.getArray(), rows.getPosition(), rows.getRemaining()),
              layout,
              (key, offset, length, row, blobs) -> versions.addRecord(key, offset, length, 0, 0));
    }
    return keyCount;
  }

  /** Runs on the connector's thread. */
  private void addRecord(byte[] key, byte[] value, boolean isOwnRange) {
    files.checkOpen();
    scanStepCount.increment();
    if (ownerIndexes.get(router.getOwner(viewIndex, key).index())
        && (selectedFrames.isEmpty() || versions.findEntry(key, 0, key.length) != null)) {
      versions.addRecord(
          key,
          0,
          key.length,
          format.hashValue(value, value.length),
          isOwnRange ? format.parseVersion(value) : 0);
    }
  }

  private void prepareLookups(boolean isPrepared) {
    scanStepCount.increment();
    if (isPrepared) {
      state = State.COMPLETE;
      setReservedBytes(versions.getBufferBytes());
      return;
    }
    context
        .getServices()
        .background()
        .submit(versions::prepareLookups, createCallback(this::prepareLookups));
  }

  private <T> Callback<T> createCallback(Consumer<T> onSuccess) {
    return context.createCallback(
        result -> {
          if (isRunning()) {
            onSuccess.accept(result);
          }
        },
        failure -> {
          if (isRunning()) {
            state = isFatalFailure(failure) || unreadRanges.isEmpty() ? State.FAILED : State.PAUSED;
            onFailure.accept(failure);
          }
        });
  }
}

package dev.braid.core.sink;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.TaskContext;
import dev.braid.state.store.DiskCache;
import dev.braid.state.table.KeyHash;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Reads a range of a sink task's partitions, and holds the versions of some owners' keys in it. */
final class TopicScan {
  /** The offsets {@code [fromOffsets, toOffsets)} of each partition. */
  record Range(long[] fromOffsets, long[] toOffsets) {
    boolean isEmpty() {
      return ResultPosition.isAtMost(toOffsets, fromOffsets);
    }

    boolean containsRange(Range other) {
      return ResultPosition.isAtMost(fromOffsets, other.fromOffsets)
          && ResultPosition.isAtMost(other.toOffsets, toOffsets);
    }

    Range extendTo(Range other) {
      Range extended = new Range(fromOffsets.clone(), toOffsets.clone());
      Arrays.setAll(
          extended.fromOffsets, index -> Math.min(fromOffsets[index], other.fromOffsets[index]));
      Arrays.setAll(
          extended.toOffsets, index -> Math.max(toOffsets[index], other.toOffsets[index]));
      return extended;
    }
  }

  private enum State {
    RUNNING,
    COMPLETE,
    CLOSED
  }

  /** The memory for versions, as a multiple of the size limit of a frame. */
  private static final int BUFFER_SIZE_FACTOR = 12;

  /** While the worker lacks memory, the buffer is up to this many times smaller. */
  private static final int MAX_BUFFER_DIVISOR = 16;

  private static final int MIN_BUFFER_ENTRY_COUNT = 4;

  private final TaskContext context;
  private final KeyRouter router;
  private final PoolAccount memory;
  private final Range range;
  private final BitSet ownerIndexes;
  private final List<RowFrame> selectedFrames;
  private final TemporaryFiles files;
  private final WrittenVersions versions;
  private State state = State.RUNNING;
  private long reservedBytes;

  /**
   * Prepares a scan for the keys of the owners with {@code ownerIndexes}.
   *
   * @param selectedFrames if not empty, the scan keeps only the keys of these frames, and so needs
   *     no disk
   */
  TopicScan(
      TaskContext context,
      DiskCache disk,
      PoolAccount memory,
      Range range,
      BitSet ownerIndexes,
      List<RowFrame> selectedFrames) {
    long seed = context.getServices().random().nextLong();
    String taskPrefix = context.getTopology().getStoragePrefix(context.getId());
    this.context = context;
    this.router = context.getRouter();
    this.memory = memory;
    this.range = range;
    this.ownerIndexes = ownerIndexes;
    this.selectedFrames = selectedFrames;
    this.files =
        new TemporaryFiles(disk, taskPrefix + "written-versions/" + Long.toHexString(seed) + "-");
    this.versions =
        new WrittenVersions(
            files, selectedFrames.isEmpty() ? reserveBuffer() : Integer.MAX_VALUE, seed);
  }

  /** Starts to read. The task gets a step when the scan is complete. */
  void startScan(ResultWriter writer, Consumer<Exception> onFailure) {
    Runnable readRecords =
        () ->
            writer.scanRecords(
                range.fromOffsets(),
                range.toOffsets(),
                this::visitRecord,
                createCallback(
                    recordCount -> prepareLookups(!versions.isOnDisk(), onFailure), onFailure));
    if (selectedFrames.isEmpty()) {
      readRecords.run();
      return;
    }
    JobPlan plan = context.getTopology().plan();
    RowLayout layout = plan.views().get(plan.sinks().get(context.getId().stage()).view()).layout();
    context
        .getServices()
        .background()
        .submit(
            () -> addSelectedKeys(layout),
            createCallback(keyCount -> readRecords.run(), onFailure));
  }

  boolean isRunning() {
    return state == State.RUNNING;
  }

  /**
   * Returns whether the scan has read every record in {@code needed} of the keys of {@code frame}.
   */
  boolean coversFrame(RowFrame frame, Range needed) {
    return state == State.COMPLETE
        && range.containsRange(needed)
        && (selectedFrames.isEmpty() || selectedFrames.contains(frame));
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
              (key, offset, length, row, blobs) -> versions.addRecord(key, offset, length, 0));
    }
    return keyCount;
  }

  /** Runs on the connector's thread. */
  private void visitRecord(byte[] key, byte[] value) {
    files.checkOpen();
    if (ownerIndexes.get(router.getOwnerIndex(key, 0, key.length))
        && (selectedFrames.isEmpty() || versions.findEntry(key, 0, key.length) != null)) {
      versions.addRecord(key, 0, key.length, KeyHash.hashKey(value, 0, value.length));
    }
  }

  private void prepareLookups(boolean isPrepared, Consumer<Exception> onFailure) {
    if (isPrepared) {
      state = State.COMPLETE;
      setReservedBytes(versions.getBufferBytes());
      return;
    }
    context
        .getServices()
        .background()
        .submit(
            versions::prepareLookups,
            createCallback(result -> prepareLookups(result, onFailure), onFailure));
  }

  private <T> Callback<T> createCallback(Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    return context.createCallback(
        result -> {
          if (isRunning()) {
            onSuccess.accept(result);
          }
        },
        failure -> {
          if (isRunning()) {
            onFailure.accept(failure);
          }
        });
  }
}

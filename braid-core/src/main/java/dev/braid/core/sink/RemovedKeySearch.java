package dev.braid.core.sink;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import dev.braid.core.read.ReadQuery;
import dev.braid.core.read.ReadReply;
import dev.braid.core.read.ReadResult;
import dev.braid.core.task.TaskContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that have a row in a sink task's partitions, but that their owner no longer has
 * after an accepted loss (R10). It reads the partitions in ranges, and asks the owner for the keys
 * of each. The owner's first frame waits meanwhile, so no new row of a key can precede its
 * tombstone, and a failure of either task repeats the search.
 */
final class RemovedKeySearch {
  private static final int MAX_REQUEST_OFFSET_COUNT = 1 << 20;
  private static final int MAX_QUERY_KEY_COUNT = 1024;
  private static final int MAX_QUERY_BYTES = 64 << 10;
  private static final int MIN_BUFFER_BYTES = 64 << 10;
  private static final int KEY_OVERHEAD_BYTES = 64;

  private final TaskContext context;
  private final ResultWriter writer;
  private final LongAdder scanStepCount;
  private final TaskId owner;
  private final RowFrame firstFrame;
  private final Consumer<Exception> onFailure;
  private final Map<Integer, byte[]> uncheckedKeys = new TreeMap<>();
  private final List<byte[]> removedKeys = new ArrayList<>();
  private KeyBuffer unverifiedKeys = new KeyBuffer();
  private KeyBuffer keysWithoutTombstone = new KeyBuffer();
  private OffsetRanges unverifiedRanges = OffsetRanges.NONE;
  private boolean areRemovedKeysVerified;
  private @Nullable OffsetRanges unreadRanges;
  private int requestOffsetCount = MAX_QUERY_KEY_COUNT;
  private boolean isReading;
  private long queryId;
  private long nextQueryNanos;

  /** The owner's keys in one range. Only the connector's thread uses it during the request. */
  private static final class KeyBuffer {
    final Set<byte[]> keys = new TreeSet<>(Arrays::compare);
    long sizeBytes;

    void addRecord(byte[] key, byte[] value) {
      if (value.length == 0) {
        keys.remove(key);
      } else {
        addKey(key);
      }
    }

    void addKey(byte[] key) {
      if (keys.add(key.clone())) {
        sizeBytes += key.length + KEY_OVERHEAD_BYTES;
      }
    }
  }

  RemovedKeySearch(
      TaskContext context,
      ResultWriter writer,
      LongAdder scanStepCount,
      TaskId owner,
      RowFrame firstFrame,
      Consumer<Exception> onFailure) {
    this.context = context;
    this.writer = writer;
    this.scanStepCount = scanStepCount;
    this.owner = owner;
    this.firstFrame = firstFrame;
    this.onFailure = onFailure;
  }

  /** An owner that was rebuilt, or has skipped a gap, has all its rows compared with the topic. */
  static boolean isNeeded(TaskContext context, RowFrame firstFrame, long[] endOffsets) {
    return context.getTopology().repairs().hasInputGap()
        && ResultPosition.isAtMost(
            firstFrame.scanOffsets(), TopicScan.computeJobStartOffsets(context, endOffsets));
  }

  RowFrame getFirstFrame() {
    return firstFrame;
  }

  boolean hasRemovedKeys() {
    return !removedKeys.isEmpty();
  }

  List<byte[]> takeRemovedKeys() {
    List<byte[]> keys = List.copyOf(removedKeys);
    removedKeys.clear();
    return keys;
  }

  /**
   * Returns whether the last record of each removed key is known to be a row. Otherwise it
   * withholds the keys until a scan has excluded those whose tombstone is in another range.
   */
  boolean verifyRemovedKeys() {
    if (!areRemovedKeysVerified) {
      takeRemovedKeys().forEach(unverifiedKeys::addKey);
      context.requestStep();
    }
    return areRemovedKeysVerified;
  }

  boolean isFinished() {
    return unreadRanges != null
        && unreadRanges.isEmpty()
        && uncheckedKeys.isEmpty()
        && unverifiedKeys.keys.isEmpty()
        && removedKeys.isEmpty();
  }

  /** Returns the time of the next call. All the owner's rows must precede {@code endOffsets}. */
  long advanceSearch(long nowNanos, long[] endOffsets) {
    if (unreadRanges == null) {
      unreadRanges =
          OffsetRanges.ofRange(TopicScan.computeJobStartOffsets(context, endOffsets), endOffsets)
              .subtractRanges(firstFrame.settledRanges());
    }
    if (!uncheckedKeys.isEmpty()) {
      if (nowNanos >= nextQueryNanos) {
        nextQueryNanos = nowNanos + context.getSettings().getMaxRetryIntervalNanos();
        sendQuery();
      }
      return nextQueryNanos;
    }
    if (!isReading && removedKeys.isEmpty()) {
      if (unverifiedKeys.sizeBytes > (unreadRanges.isEmpty() ? 0 : getBufferBytes())) {
        verifyNextRange(endOffsets);
      } else if (!unreadRanges.isEmpty()) {
        readNextRange(unreadRanges);
      }
    }
    return Clock.NEVER;
  }

  void handleReply(ReadReply reply) {
    if (reply.readId() != queryId) {
      return;
    }
    for (int position = 0; position < reply.results().size(); position++) {
      ReadResult.Status status = reply.results().get(position).status();
      if (status == ReadResult.Status.UNAVAILABLE) {
        continue;
      }
      byte[] key = uncheckedKeys.remove(reply.indexes().getInt(position));
      if (key != null) {
        nextQueryNanos = context.getNanos();
        if (status == ReadResult.Status.ABSENT) {
          removedKeys.add(key);
          areRemovedKeysVerified = false;
        }
      }
    }
  }

  /** A range whose keys exceed the buffer is read again in smaller requests. */
  private void readNextRange(OffsetRanges ranges) {
    long[] fromOffsets = ranges.getFirstStartOffsets();
    long[] toOffsets = ranges.getFirstEndOffsets();
    Arrays.setAll(
        toOffsets, index -> Math.min(toOffsets[index], fromOffsets[index] + requestOffsetCount));
    long bufferBytes = getBufferBytes();
    long maxBytes = requestOffsetCount == 1 ? Long.MAX_VALUE : bufferBytes;
    var router = context.getRouter();
    KeyBuffer buffer = new KeyBuffer();
    isReading = true;
    writer.scanRecords(
        fromOffsets,
        toOffsets,
        (key, value) -> {
          scanStepCount.increment();
          if (buffer.sizeBytes <= maxBytes
              && router.getOwnerIndex(key, 0, key.length) == owner.index()) {
            buffer.addRecord(key, value);
          }
        },
        context.createCallback(
            recordCount -> {
              isReading = false;
              if (buffer.sizeBytes > maxBytes) {
                requestOffsetCount /= 2;
                return;
              }
              if (2 * buffer.sizeBytes < bufferBytes) {
                requestOffsetCount = Math.min(MAX_REQUEST_OFFSET_COUNT, 2 * requestOffsetCount);
              }
              unreadRanges = ranges.subtractRanges(OffsetRanges.ofPrefix(toOffsets));
              buffer.keys.forEach(key -> uncheckedKeys.put(uncheckedKeys.size(), key));
              queryId = context.getServices().random().nextLong();
              nextQueryNanos = context.getNanos();
            },
            onFailure));
  }

  /** Continues a scan of all the job's records for the last record of each unverified key. */
  private void verifyNextRange(long[] endOffsets) {
    if (unverifiedRanges.isEmpty()) {
      unverifiedRanges =
          OffsetRanges.ofRange(TopicScan.computeJobStartOffsets(context, endOffsets), endOffsets);
    }
    long[] fromOffsets = unverifiedRanges.getFirstStartOffsets();
    long[] toOffsets = unverifiedRanges.getFirstEndOffsets();
    Arrays.setAll(
        toOffsets,
        index -> Math.min(toOffsets[index], fromOffsets[index] + MAX_REQUEST_OFFSET_COUNT));
    Set<byte[]> keys = unverifiedKeys.keys;
    KeyBuffer buffer = keysWithoutTombstone;
    isReading = true;
    writer.scanRecords(
        fromOffsets,
        toOffsets,
        (key, value) -> {
          scanStepCount.increment();
          if (keys.contains(key)) {
            buffer.addRecord(key, value);
          }
        },
        context.createCallback(
            recordCount -> {
              isReading = false;
              unverifiedRanges = unverifiedRanges.subtractRanges(OffsetRanges.ofPrefix(toOffsets));
              if (unverifiedRanges.isEmpty()) {
                removedKeys.addAll(buffer.keys);
                areRemovedKeysVerified = true;
                unverifiedKeys = new KeyBuffer();
                keysWithoutTombstone = new KeyBuffer();
              }
            },
            onFailure));
  }

  private long getBufferBytes() {
    return Math.max(MIN_BUFFER_BYTES, context.getSettings().maxFrameBytes());
  }

  private void sendQuery() {
    ReadQuery query = new ReadQuery(queryId, new IntArrayList(), new ArrayList<>());
    int keyBytes = 0;
    for (Map.Entry<Integer, byte[]> entry : uncheckedKeys.entrySet()) {
      if (query.keys().size() == MAX_QUERY_KEY_COUNT || keyBytes >= MAX_QUERY_BYTES) {
        break;
      }
      query.indexes().add(entry.getKey().intValue());
      query.keys().add(entry.getValue());
      keyBytes += entry.getValue().length;
    }
    Endpoint endpoint = context.getPlacement().getEndpoint(owner);
    if (endpoint != null) {
      context.sendMessage(endpoint, context.createHeader(MessageType.READ_QUERY), owner, query);
    }
  }
}

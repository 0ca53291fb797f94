package dev.braid.core.sink;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.channel.Subscription;
import dev.braid.core.channel.VersionQuery;
import dev.braid.core.channel.VersionReply;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.record.KeyCodec;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.TaskContext;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;

/**
 * Finds lost input that only the result topic shows (R7). See journal/input-truncation.md.
 *
 * <p>It holds a first frame with {@link RowFrame#needsVersionCheck} until the owner has compared
 * its rows with all of its records after {@link RowFrame#confirmedPosition}. The owner's checkpoint
 * covers the earlier ones. The input positions in those records must also pass a {@link
 * PublishedInputCheck}. Each scan starts at the lowest offset that an owner needs, so owners that
 * recover together share the scans.
 */
final class VersionCheck {
  /** The sink task. */
  interface Listener {
    /** Takes a first frame whose owner has no lower version than the topic. */
    void handleCheckedFrame(int edge, RowFrame frame);

    void handleLowerVersion();

    void handleScanFailure(Exception failure);
  }

  private static final int MAX_QUERY_ENTRY_COUNT = 256;

  /** The size of a query, and the queue size from which an owner joins no further scan. */
  private static final int MAX_QUERY_BYTES = 32 << 10;

  private static final int ENTRY_OVERHEAD_BYTES = 48;
  private static final int FRAME_BYTES_PER_SCANNED_OFFSET = 128;
  private static final int MIN_SCAN_OFFSET_COUNT = 8;

  private static final class Edge {
    final RowFrame frame;
    final TaskId owner;
    final BitSet uncheckedPartitions;

    /** The scanned records that the owner has not answered, in the order of their scans. */
    final Queue<VersionQuery.Entry> entries = new ArrayDeque<>();

    /** The keys whose last answered record has a higher version than the owner's row. */
    final Set<ByteBuffer> lowerKeys = new HashSet<>();

    /** The unscanned range. Both are empty while the owner has rows in the open transaction. */
    long[] nextOffsets = new long[0];

    long[] endOffsets = new long[0];
    long entryBytes;
    long answeredCount;
    long nextQueryNanos = Long.MIN_VALUE;
    long retryIntervalNanos;

    Edge(RowFrame frame, TaskId owner) {
      this.frame = frame;
      this.owner = owner;
      this.uncheckedPartitions = BitSet.valueOf(frame.uncheckedPartitions());
    }

    boolean needsScan(int index) {
      return index < nextOffsets.length && nextOffsets[index] < endOffsets[index];
    }

    boolean isComplete() {
      return endOffsets.length > 0 && entries.isEmpty() && Arrays.equals(nextOffsets, endOffsets);
    }
  }

  private final TaskContext context;
  private final ResultWriter writer;
  private final RowReceiver owners;
  private final LongAdder scanStepCount;
  private final Listener listener;
  private final MessageHeader header;
  private final PublishedInputCheck inputCheck;
  private final Map<Integer, Edge> edges = new TreeMap<>();
  private boolean isScanning;

  VersionCheck(
      TaskContext context,
      ResultWriter writer,
      RowReceiver owners,
      LongAdder scanStepCount,
      Listener listener) {
    this.context = context;
    this.writer = writer;
    this.owners = owners;
    this.scanStepCount = scanStepCount;
    this.listener = listener;
    this.inputCheck = new PublishedInputCheck(context);
    this.header = context.createHeader(MessageType.VERSION_QUERY);
  }

  void addFrame(int edge, RowFrame frame) {
    edges.put(edge, new Edge(frame, owners.getSender(edge)));
  }

  void close() {
    inputCheck.close();
  }

  boolean hasFrames() {
    return !edges.isEmpty();
  }

  long computeUsedBytes() {
    return edges.isEmpty() ? 0 : edges.values().stream().mapToLong(edge -> edge.entryBytes).sum();
  }

  void handleReply(Message message) {
    VersionReply reply = VersionReply.readFrom(message.payload());
    int edgeIndex = owners.findEdge(message.header().sender());
    Edge edge = edges.get(edgeIndex);
    if (edge == null
        || !owners.isCurrent(edgeIndex, edge.frame)
        || reply.subscription() != edge.frame.subscription()
        || reply.firstIndex() != edge.answeredCount) {
      return;
    }
    for (boolean isLower : reply.lowerVersionFlags()) {
      VersionQuery.Entry entry = edge.entries.remove();
      edge.entryBytes -= computeEntryBytes(entry);
      edge.answeredCount++;
      if (isLower) {
        edge.lowerKeys.add(ByteBuffer.wrap(entry.key()));
      } else {
        edge.lowerKeys.remove(ByteBuffer.wrap(entry.key()));
      }
    }
    edge.nextQueryNanos = Long.MIN_VALUE;
    edge.retryIntervalNanos = 0;
    // An earlier release may have lowered a row, so after its gap only a key's last record counts.
    if (!edge.lowerKeys.isEmpty()
        && (edge.isComplete() || !context.getTopology().repairs().hasInputGap())) {
      listener.handleLowerVersion();
    }
  }

  /**
   * Returns the time of the next call.
   *
   * @param endOffsets all committed rows lie before these offsets
   */
  long step(long nowNanos, long[] endOffsets, IntPredicate isInOpenTransaction) {
    long deadline = inputCheck.step(nowNanos);
    for (int edgeIndex : List.copyOf(edges.keySet())) {
      Edge edge = Objects.requireNonNull(edges.get(edgeIndex));
      if (edge.endOffsets.length == 0 && !isInOpenTransaction.test(edgeIndex)) {
        initializeRange(edge, endOffsets);
      }
      if (!owners.isCurrent(edgeIndex, edge.frame)) {
        edges.remove(edgeIndex);
      } else if (edge.isComplete() && !inputCheck.hasUncheckedPosition(edge.uncheckedPartitions)) {
        edges.remove(edgeIndex);
        finishCheck(edgeIndex, edge);
      } else if (!edge.entries.isEmpty()) {
        deadline = Math.min(deadline, maybeSendQuery(edge, nowNanos));
      }
    }
    for (int index = 0; index < endOffsets.length && !isScanning; index++) {
      maybeStartScan(index, endOffsets);
    }
    return deadline;
  }

  private void finishCheck(int edgeIndex, Edge edge) {
    if (edge.lowerKeys.isEmpty()) {
      listener.handleCheckedFrame(edgeIndex, edge.frame);
    } else {
      listener.handleLowerVersion();
    }
  }

  /** Excludes the offsets of earlier generations, and the records from before the job. */
  private void initializeRange(Edge edge, long[] endOffsets) {
    ResultTopic topic = context.getTopology().results().get(context.getId().stage());
    int[] partitions = topic.listPartitions(context.getId().index());
    long[] confirmedOffsets =
        edge.frame.confirmedPosition().isNone()
            ? edge.frame.scanOffsets()
            : edge.frame.confirmedPosition().offsets();
    edge.endOffsets = endOffsets.clone();
    edge.nextOffsets = new long[endOffsets.length];
    for (int index = 0; index < endOffsets.length; index++) {
      long startOffset =
          Math.max(
              topic.startOffsets().get(partitions[index]),
              JobOffsets.fromKafkaOffset(JobOffsets.getGeneration(endOffsets[index]), 0));
      edge.nextOffsets[index] =
          Math.min(endOffsets[index], Math.max(startOffset, confirmedOffsets[index]));
    }
  }

  private long maybeSendQuery(Edge edge, long nowNanos) {
    if (nowNanos < edge.nextQueryNanos) {
      return edge.nextQueryNanos;
    }
    List<VersionQuery.Entry> entries = new ArrayList<>();
    long queryBytes = 0;
    for (VersionQuery.Entry entry : edge.entries) {
      entries.add(entry);
      queryBytes += computeEntryBytes(entry);
      if (entries.size() == MAX_QUERY_ENTRY_COUNT || queryBytes >= MAX_QUERY_BYTES) {
        break;
      }
    }
    Endpoint endpoint = context.getPlacement().getEndpoint(edge.owner);
    if (endpoint != null) {
      Subscription subscription =
          new Subscription(context.getPlacement().getEpoch(edge.owner), edge.frame.subscription());
      context.sendMessage(
          endpoint,
          header,
          edge.owner,
          new VersionQuery(subscription, edge.answeredCount, entries));
    }
    edge.retryIntervalNanos =
        Math.min(
            context.getSettings().getMaxRetryIntervalNanos(),
            Math.max(context.getSettings().retryIntervalNanos(), 2 * edge.retryIntervalNanos));
    edge.nextQueryNanos = nowNanos + edge.retryIntervalNanos;
    return edge.nextQueryNanos;
  }

  /** Scans the partition at {@code index}, up to the offset from which another owner can join. */
  private void maybeStartScan(int index, long[] endOffsets) {
    List<Edge> candidates =
        edges.values().stream()
            .filter(edge -> edge.needsScan(index) && edge.entryBytes < MAX_QUERY_BYTES)
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    long fromOffset =
        candidates.stream().mapToLong(edge -> edge.nextOffsets[index]).min().orElseThrow();
    long[] fromOffsets = endOffsets.clone();
    long[] toOffsets = endOffsets.clone();
    fromOffsets[index] = fromOffset;
    toOffsets[index] =
        fromOffset
            + Math.max(
                MIN_SCAN_OFFSET_COUNT,
                context.getSettings().maxFrameBytes() / FRAME_BYTES_PER_SCANNED_OFFSET);
    List<Edge> sharingEdges = new ArrayList<>();
    for (Edge edge : candidates) {
      boolean isSharing = edge.nextOffsets[index] == fromOffset;
      long limitOffset = isSharing ? edge.endOffsets[index] : edge.nextOffsets[index];
      toOffsets[index] = Math.min(toOffsets[index], limitOffset);
      if (isSharing) {
        sharingEdges.add(edge);
      }
    }
    startScan(sharingEdges, index, fromOffsets, toOffsets);
  }

  private void startScan(List<Edge> sharingEdges, int index, long[] fromOffsets, long[] toOffsets) {
    // Only the visitor's thread uses these collections until the scan completes.
    Map<Integer, Map<ByteBuffer, VersionQuery.Entry>> versionsByOwner = new HashMap<>();
    sharingEdges.forEach(edge -> versionsByOwner.put(edge.owner.index(), new LinkedHashMap<>()));
    InputPositionSet positions = new InputPositionSet();
    KeyRouter router = context.getRouter();
    KeyCodec keyCodec = new KeyCodec(TopicScan.getView(context));
    isScanning = true;
    int view = context.getTopology().plan().sinks().get(context.getId().stage()).view();
    ResultFormat format = ResultFormat.createFormat(context.getTopology(), context.getId().stage());
    writer.scanRecords(
        fromOffsets,
        toOffsets,
        new ResultWriter.RecordVisitor() {
          @Override
          public void visitInputPositions(byte[] inputPositions) {
            InputPosition.readList(new ByteReader(inputPositions)).forEach(positions::addPosition);
          }

          @Override
          public void visitRecord(byte[] recordKey, byte[] value) {
            scanStepCount.increment();
            byte[] key = keyCodec.restoreHeader(recordKey);
            var versions = versionsByOwner.get(router.getOwner(view, key).index());
            if (versions != null) {
              var entry = new VersionQuery.Entry(key.clone(), format.parseVersion(value));
              versions.put(ByteBuffer.wrap(entry.key()), entry);
            }
          }
        },
        context.createCallback(
            recordCount -> {
              isScanning = false;
              for (Edge edge : sharingEdges) {
                edge.nextOffsets[index] = toOffsets[index];
                positions.getPositions().stream()
                    .filter(position -> edge.uncheckedPartitions.get(position.partition()))
                    .forEach(inputCheck::addPosition);
                addEntries(edge, Objects.requireNonNull(versionsByOwner.get(edge.owner.index())));
              }
            },
            failure -> {
              isScanning = false;
              if (sharingEdges.stream().anyMatch(edges::containsValue)) {
                listener.handleScanFailure(failure);
              }
            }));
  }

  private static void addEntries(Edge edge, Map<ByteBuffer, VersionQuery.Entry> versions) {
    for (VersionQuery.Entry entry : versions.values()) {
      edge.entries.add(entry);
      edge.entryBytes += computeEntryBytes(entry);
    }
  }

  private static int computeEntryBytes(VersionQuery.Entry entry) {
    return entry.key().length + ENTRY_OVERHEAD_BYTES;
  }
}

package dev.braid.simulation.kafka;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.simulation.runtime.InterruptionPoint;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.runtime.SimulationContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A source task's connection to its partition. Fetches complete on another thread, so a step that
 * pauses may afterwards poll records that were produced during the pause.
 */
final class SimulatedInputPartition implements InputPartition {
  private static final int MAX_PREFETCHED_BATCHES = 2;
  private static final long RETRY_DELAY_NANOS = 100 * MILLISECOND;

  private final SimulationContext context;
  private final SimulatedKafka kafka;
  private final SimulatedThread thread;
  private final SimulatedThread fetchThread;
  private final String taskName;
  private final String topicId;
  private final int topicIndex;
  private final InputLog log;
  private long reportedStartOffset;

  SimulatedInputPartition(
      SimulationContext context,
      SimulatedKafka kafka,
      SimulatedThread thread,
      SimulatedThread fetchThread,
      String taskName,
      String topicId,
      int topicIndex,
      InputLog log) {
    this.topicIndex = topicIndex;
    this.topicId = topicId;
    this.context = context;
    this.kafka = kafka;
    this.thread = thread;
    this.fetchThread = fetchThread;
    this.taskName = taskName;
    this.log = log;
    kafka.recordOpened(this, thread);
  }

  @Override
  public RecordReader openReader(long offset, int lastLeaderEpoch, Runnable onAvailable) {
    return openReader(offset, lastLeaderEpoch, BatchChecksum.NONE, onAvailable);
  }

  @Override
  public void requestBatchStatus(BatchChecksum checksum, Callback<BatchStatus> callback) {
    Callable<BatchStatus> lookup =
        () -> {
          kafka.checkInputTopic(topicId);
          return log.compareBatch(checksum);
        };
    kafka.getService().sendRequest(thread, "compareBatch", taskName, lookup, callback);
  }

  @Override
  public RecordReader openReader(
      long offset, int lastLeaderEpoch, BatchChecksum lastBatch, Runnable onAvailable) {
    Reader reader = new Reader(offset, lastLeaderEpoch, lastBatch, onAvailable);
    kafka.recordOpened(reader, thread);
    reader.maybeFetch();
    return reader;
  }

  @Override
  public void requestOffsetsAndEpochEnd(int leaderEpoch, Callback<PartitionOffsets> callback) {
    Consumer<PartitionOffsets> onSuccess =
        offsets ->
            kafka
                .getOffsetReplies()
                .passItem(
                    taskName,
                    () -> {
                      reportedStartOffset = offsets.startOffset();
                      callback.handleSuccess(offsets);
                    });
    kafka
        .getService()
        .sendRequest(
            thread,
            "listOffsets",
            taskName,
            () -> getOffsets(leaderEpoch),
            Callback.of(onSuccess, callback::handleFailure));
  }

  /** Returns the start offset that the source last learned, from which it measures its margin. */
  long getReportedStartOffset() {
    return reportedStartOffset;
  }

  @Override
  public void close() {
    kafka.recordClosed(this);
  }

  private PartitionOffsets getOffsets(int leaderEpoch) {
    kafka.checkInputTopic(topicId);
    return new PartitionOffsets(
            log.getStartOffset(),
            log.getStableOffset(),
            log.getEndOffset(),
            kafka.countPartitions(topicIndex),
            log.getLeaderEpoch(),
            leaderEpoch == RecordBatch.UNKNOWN_LEADER_EPOCH || leaderEpoch >= log.getLeaderEpoch()
                ? Long.MAX_VALUE
                : log.findEpochEnd(leaderEpoch))
        .withUncleanElection(log.permitsUncleanElection());
  }

  private record Response(RecordBatch batch, BatchChecksum firstChecksum, BatchChecksum checksum) {}

  private final class Reader implements RecordReader, Callback<Response> {
    private final Runnable onAvailable;
    private final Queue<Response> batches = new ArrayDeque<>();
    private BatchChecksum lastBatch;
    private BatchChecksum firstChecksum = BatchChecksum.NONE;
    private BatchChecksum polledChecksum = BatchChecksum.NONE;
    private long fetchOffset;
    private int lastLeaderEpoch;
    private @Nullable PermanentFailureException permanentFailure;
    private boolean isFetching;
    private boolean isPollWaiting = true;
    private boolean isClosed;

    Reader(long offset, int lastLeaderEpoch, BatchChecksum lastBatch, Runnable onAvailable) {
      this.lastBatch = lastBatch;
      this.lastLeaderEpoch = lastLeaderEpoch;
      this.fetchOffset = offset;
      this.onAvailable = onAvailable;
    }

    @Override
    public @Nullable RecordBatch pollBatch() {
      thread.passPoint(InterruptionPoint.BEFORE_POLL);
      Response response = batches.poll();
      if (response == null && permanentFailure != null) {
        throw permanentFailure;
      }
      isPollWaiting = response == null;
      maybeFetch();
      if (response == null) {
        return null;
      }
      polledChecksum = response.checksum();
      firstChecksum = response.firstChecksum();
      return response.batch();
    }

    @Override
    public BatchChecksum getLastChecksum() {
      return polledChecksum;
    }

    @Override
    public BatchChecksum getFetchedChecksum() {
      return batches.stream()
          .map(Response::checksum)
          .reduce(polledChecksum, BatchChecksum::selectLater);
    }

    @Override
    public BatchChecksum getFirstChecksum() {
      return firstChecksum;
    }

    @Override
    public long getKnownEndOffset() {
      return log.getStableOffset();
    }

    @Override
    public void close() {
      isClosed = true;
      kafka.recordClosed(this);
    }

    @Override
    public void handleSuccess(Response response) {
      RecordBatch batch = response.batch();
      if (batch.toOffset() > fetchOffset) {
        fetchOffset = batch.toOffset();
        lastLeaderEpoch = batch.leaderEpoch();
        lastBatch = lastBatch.selectLater(response.checksum());
        batches.add(response);
        notifyCaller();
      }
      finishFetch();
    }

    @Override
    public void handleFailure(Exception failure) {
      if (failure instanceof PermanentFailureException permanent) {
        permanentFailure = permanent;
        notifyCaller();
      } else {
        context.scheduler().schedule(RETRY_DELAY_NANOS, this::finishFetch);
      }
    }

    private void maybeFetch() {
      if (isFetching || isClosed || batches.size() >= MAX_PREFETCHED_BATCHES) {
        return;
      }
      isFetching = true;
      long offset = fetchOffset;
      int offsetEpoch = lastLeaderEpoch;
      BatchChecksum expectedBatch = lastBatch;
      if (offset == log.getStableOffset() && !isReplaced(expectedBatch)) {
        log.awaitAppend(this::finishFetch);
        return;
      }
      Callable<Response> fetch =
          () -> {
            kafka.checkInputTopic(topicId);
            RecordBatch batch = log.readBatch(offset, offsetEpoch, kafka.drawFetchOffsetCount());
            if (isReplaced(expectedBatch)) {
              throw expectedBatch.createMismatchFailure("the log");
            }
            if (!expectedBatch.isNone() && log.compareBatch(expectedBatch) == BatchStatus.MISSING) {
              throw new IOException("the log lacks offset " + expectedBatch.lastOffset());
            }
            return batch.toOffset() > offset
                ? new Response(
                    batch, log.getChecksum(offset), log.getChecksum(batch.toOffset() - 1))
                : new Response(batch, BatchChecksum.NONE, BatchChecksum.NONE);
          };
      kafka.getService().sendRequest(fetchThread, "fetch", taskName, fetch, this);
    }

    private boolean isReplaced(BatchChecksum checksum) {
      return !checksum.isNone() && log.compareBatch(checksum) == BatchStatus.REPLACED;
    }

    private void finishFetch() {
      isFetching = false;
      maybeFetch();
    }

    private void notifyCaller() {
      if (isPollWaiting && !isClosed) {
        isPollWaiting = false;
        thread.post(onAvailable);
      }
    }
  }
}

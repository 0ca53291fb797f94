package dev.braid.core.sink;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the rows of its result partitions in transactions (R10). It has no checkpoint: owners keep
 * what it has not confirmed.
 *
 * <p>It confirms committed frames once in each commit interval. Owners answer a confirmation with
 * their next frame, so their frames arrive together and share a transaction.
 */
public final class SinkTask implements Task, RowReceiver.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkTask.class);

  /** The size at which a transaction ends, as a multiple of the size limit of a frame. */
  private static final int TRANSACTION_SIZE_FACTOR = 16;

  private final TaskContext context;
  private final ResultWriter writer;
  private final ResultEncoder encoder;
  private final RowReceiver owners;
  private final SnapshotFilter filter;
  private final long commitIntervalNanos;
  private final List<SinkFrame> readyFrames = new ArrayList<>();
  private final List<SinkFrame> committedFrames = new ArrayList<>();
  private List<SinkFrame> openFrames = List.of();
  private @Nullable ResultBatch encodedBatch;
  private long[] endOffsets = new long[0];
  private boolean isStarted;
  private boolean isInitialized;

  /** Whether an initialization, an encoding or a commit is running. */
  private boolean isBusy;

  private long initializeNanos;
  private long lingerEndNanos;
  private long nextConfirmationNanos;
  private long writtenRowCount;
  private long transactionCount;

  public SinkTask(TaskContext context) {
    JobTopology topology = context.getTopology();
    SinkPlan plan = topology.plan().sinks().get(context.getId().stage());
    this.context = context;
    this.commitIntervalNanos = TimeUnit.MILLISECONDS.toNanos(plan.commitIntervalMillis());
    this.encoder = new ResultEncoder(topology, context.getId());
    this.owners =
        new RowReceiver(
            context, context.getRouter().listSinkSenders(plan.view(), context.getId()), this);
    this.writer =
        RepairedResultWriter.openWriter(
            context.getServices().connectors(), topology, context.getId());
    this.filter =
        new SnapshotFilter(context, writer, owners, this::addReadyFrame, this::handleWriterFailure);
  }

  @Override
  public void start() {
    isStarted = true;
  }

  @Override
  public void handleMessage(Message message) {
    if (message.header().type() != MessageType.ROW_FRAME) {
      throw new FormatException("a sink task got a message of type " + message.header().type());
    }
    owners.handleFrame(message);
  }

  @Override
  public void handleFrame(int edge, RowFrame frame) {
    if (!frame.isNotice()) {
      filter.addFrame(edge, frame);
    } else if (frame.scanOffsets().length > 0) {
      filter.announceSnapshot(edge, frame.scanOffsets());
    }
  }

  @Override
  public long[] getResultOffsets() {
    return endOffsets;
  }

  @Override
  public void handlePlacement() {
    owners.handlePlacement();
  }

  @Override
  public long step(long nowNanos) {
    if (!isInitialized) {
      return isStarted && !isBusy ? maybeInitialize(nowNanos) : Clock.NEVER;
    }
    long deadline =
        filter.maybeStartScan(
            nowNanos, edge -> openFrames.stream().anyMatch(open -> open.edge() == edge));
    deadline = Math.min(deadline, owners.step(nowNanos));
    if (encodedBatch != null) {
      commitBatch(encodedBatch);
    }
    if (!isBusy) {
      deadline =
          Math.min(deadline, Math.min(maybeConfirmFrames(nowNanos), maybeEncodeFrames(nowNanos)));
    }
    return deadline;
  }

  @Override
  public boolean isPublishing() {
    return isInitialized;
  }

  @Override
  public boolean isCurrent() {
    return owners.hasCaughtUp();
  }

  /** An open transaction would have to be aborted before the successor could write. */
  @Override
  public boolean prepareHandover(long requestNanos) {
    return !isBusy && encodedBatch == null;
  }

  @Override
  public void collectStatistics(TaskStatistics statistics) {
    statistics.values().put(TaskMetric.ROWS_WRITTEN, writtenRowCount);
    statistics.values().put(TaskMetric.TRANSACTIONS, transactionCount);
  }

  @Override
  public void close() {
    writer.close();
  }

  /**
   * The subscriptions leave only after a lease check, so a fenced epoch that initializes gets no
   * rows.
   */
  private long maybeInitialize(long nowNanos) {
    if (nowNanos < initializeNanos) {
      return initializeNanos;
    }
    openFrames = List.of();
    encodedBatch = null;
    isBusy = true;
    writer.initialize(
        createWriterCallback(
            offsets -> {
              isInitialized = true;
              filter.recordInitialization(offsets);
              owners.subscribeAll();
            }));
    return Clock.NEVER;
  }

  private void addReadyFrame(SinkFrame frame) {
    if (readyFrames.isEmpty()) {
      lingerEndNanos = context.getNanos() + commitIntervalNanos / 10;
    }
    readyFrames.add(frame);
  }

  private long maybeEncodeFrames(long nowNanos) {
    readyFrames.removeIf(ready -> !owners.isCurrent(ready.edge(), ready.frame()));
    if (readyFrames.isEmpty()) {
      return Clock.NEVER;
    }
    boolean mayGetMoreFrames = readyFrames.size() + committedFrames.size() < owners.getEdgeCount();
    if (mayGetMoreFrames && nowNanos < lingerEndNanos) {
      return lingerEndNanos;
    }
    List<SinkFrame> frames = List.copyOf(readyFrames);
    long maxBytes = (long) TRANSACTION_SIZE_FACTOR * context.getSettings().maxFrameBytes();
    openFrames = frames;
    isBusy = true;
    context.computeInBackground(
        () -> encoder.encodeFrames(frames, maxBytes),
        transaction -> {
          isBusy = false;
          encodedBatch = transaction.batch();
          openFrames = frames.subList(0, transaction.frameCount());
          readyFrames.subList(0, transaction.frameCount()).clear();
        });
    return Clock.NEVER;
  }

  private void commitBatch(ResultBatch batch) {
    encodedBatch = null;
    if (batch.getRecordCount() == 0) {
      openFrames.forEach(open -> owners.confirmFrame(open.edge(), open.frame()));
      openFrames = List.of();
      context.requestStep();
      return;
    }
    isBusy = true;
    writer.commitBatch(
        batch,
        createWriterCallback(
            offsets -> {
              writtenRowCount += batch.getRecordCount();
              transactionCount++;
              for (SinkFrame open : openFrames) {
                filter.recordCommit(open.edge(), offsets);
                if (open.frame().needsImmediateConfirmation()) {
                  owners.confirmFrame(open.edge(), open.frame());
                } else {
                  committedFrames.add(open);
                }
              }
              openFrames = List.of();
            }));
  }

  private long maybeConfirmFrames(long nowNanos) {
    if (committedFrames.isEmpty()) {
      return Clock.NEVER;
    }
    if (nowNanos < nextConfirmationNanos) {
      return nextConfirmationNanos;
    }
    nextConfirmationNanos = nowNanos + commitIntervalNanos;
    committedFrames.forEach(committed -> owners.confirmFrame(committed.edge(), committed.frame()));
    committedFrames.clear();
    return Clock.NEVER;
  }

  private Callback<long[]> createWriterCallback(Consumer<long[]> onEndOffsets) {
    return context.createCallback(
        offsets -> {
          isBusy = false;
          endOffsets = offsets;
          onEndOffsets.accept(offsets);
        },
        failure -> {
          isBusy = false;
          handleWriterFailure(failure);
        });
  }

  /**
   * Every pending frame belongs to a subscription that ends here, so none of them will be written.
   */
  private void handleWriterFailure(Exception failure) {
    if (failure instanceof PermanentFailureException permanentFailure) {
      throw permanentFailure;
    }
    LOGGER.warn(
        "Task {} will initialize its producer again: {}", context.getName(), failure.toString());
    initializeNanos =
        context.getNanos() + (isInitialized ? 0 : context.getSettings().getMaxRetryIntervalNanos());
    isInitialized = false;
    owners.suspend();
  }
}

package dev.braid.simulation.kafka;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * A transactional producer. A transaction takes two requests, and either may fail or be late. So
 * does a write that becomes visible in parts, each of which publishes half of the rows.
 */
final class SimulatedResultWriter implements ResultWriter {
  private record Initialization(int producerEpoch, long[] endOffsets) {}

  private static final int NO_EPOCH = -1;

  private final SimulationContext context;
  private final SimulatedKafka kafka;
  private final SimulatedThread thread;
  private final String taskName;
  private final ResultLogs logs;
  private int producerEpoch = NO_EPOCH;
  private boolean isRequestPending;
  private boolean hasCommitted;

  SimulatedResultWriter(
      SimulationContext context,
      SimulatedKafka kafka,
      SimulatedThread thread,
      String taskName,
      ResultLogs logs) {
    this.context = context;
    this.kafka = kafka;
    this.thread = thread;
    this.taskName = taskName;
    this.logs = logs;
    kafka.recordOpened(this, thread);
  }

  @Override
  public void initialize(Callback<long[]> callback) {
    sendRequest(
        "initialize",
        () -> {
          if (logs.hasOpenTransaction()) {
            context.coverage().countPath("open result transaction aborted");
          }
          return new Initialization(logs.initializeProducer(), logs.copyEndOffsets());
        },
        result -> {
          producerEpoch = result.producerEpoch();
          hasCommitted = false;
          callback.handleSuccess(result.endOffsets());
        },
        callback);
  }

  @Override
  public void commitBatch(ResultBatch batch, Callback<long[]> callback) {
    int epoch = producerEpoch;
    checkContract(epoch != NO_EPOCH, "committed without initializing after a failure");
    if (hasCommitted && kafka.permitsAppends()) {
      int middleIndex = batch.getRecordCount() / 2;
      sendRequest(
          "append",
          () -> appendRecords(epoch, batch, 0, middleIndex),
          firstOffsets ->
              sendRequest(
                  "append",
                  () -> appendRecords(epoch, batch, middleIndex, batch.getRecordCount()),
                  callback::handleSuccess,
                  callback),
          callback);
      return;
    }
    // After a failure, the next initialization resets it.
    hasCommitted = true;
    Callable<long[]> commit =
        () -> {
          checkNotFenced(epoch);
          logs.commitTransaction();
          return logs.copyEndOffsets();
        };
    sendRequest(
        "produce",
        () -> {
          checkNotFenced(epoch);
          logs.appendBatch(batch);
          return batch;
        },
        appended -> sendRequest("commit", commit, callback::handleSuccess, callback),
        callback);
  }

  @Override
  public void scanRecords(
      long[] fromOffsets, long[] toOffsets, RecordVisitor visitor, Callback<Long> callback) {
    long[] from = fromOffsets.clone();
    long[] to = toOffsets.clone();
    // A late or repeated attempt must not reach the visitor after the scan has completed.
    boolean[] isComplete = {false};
    Callable<Long> scan =
        () -> {
          kafka.checkResultTopic(logs.getTopicId());
          long recordCount = isComplete[0] ? 0 : logs.scanRecords(from, to, visitor);
          context.coverage().countPath("result records scanned by a sink", recordCount);
          return recordCount;
        };
    Callback<Long> completion =
        Callback.of(
            recordCount -> {
              isComplete[0] = true;
              callback.handleSuccess(recordCount);
            },
            failure -> {
              isComplete[0] = true;
              callback.handleFailure(failure);
            });
    kafka.getService().sendRequest(thread, "scan", taskName, scan, completion);
  }

  @Override
  public void findEpochEnds(int[] leaderEpochs, Callback<ResultPosition> callback) {
    Callable<ResultPosition> lookup =
        () -> {
          kafka.checkResultTopic(logs.getTopicId());
          return logs.findEpochEnds(leaderEpochs);
        };
    kafka.getService().sendRequest(thread, "findEpochEnds", taskName, lookup, callback);
  }

  @Override
  public long countTransactions() {
    return kafka.getPartialCommitCount();
  }

  @Override
  public void findMarkerChecksums(long[] endOffsets, Callback<int[]> callback) {
    callback.handleSuccess(logs.findMarkerChecksums(endOffsets));
  }

  @Override
  public RecordSizeLimit getSizeLimit() {
    return kafka.getSizeLimit();
  }

  /** Requests that are under way continue, as those that a producer has already sent do. */
  @Override
  public void close() {
    kafka.recordClosed(this);
  }

  private long[] appendRecords(int epoch, ResultBatch batch, int fromIndex, int toIndex)
      throws IOException {
    checkNotFenced(epoch);
    logs.appendVisibleRecords(batch, fromIndex, toIndex);
    return logs.copyEndOffsets();
  }

  private <T> void sendRequest(
      String operation, Callable<T> action, Consumer<T> onSuccess, Callback<?> caller) {
    checkContract(!isRequestPending, "sent " + operation + " while a request was pending");
    isRequestPending = true;
    Callable<T> checkedAction =
        () -> {
          kafka.checkResultTopic(logs.getTopicId());
          return action.call();
        };
    Callback<T> callback =
        Callback.of(
            result -> {
              isRequestPending = false;
              onSuccess.accept(result);
            },
            failure -> {
              isRequestPending = false;
              producerEpoch = NO_EPOCH;
              caller.handleFailure(failure);
            });
    kafka.getService().sendRequest(thread, operation, taskName, checkedAction, callback);
  }

  private void checkNotFenced(int epoch) throws IOException {
    if (logs.isFenced(epoch)) {
      context.coverage().countPath("result producer fenced");
      throw new IOException("producer epoch " + epoch + " of " + taskName + " is fenced");
    }
  }

  private void checkContract(boolean condition, String description) {
    if (!condition && thread.getProcess().isAlive()) {
      throw new Violation(SimulatedKafka.class, taskName + " " + description);
    }
  }
}

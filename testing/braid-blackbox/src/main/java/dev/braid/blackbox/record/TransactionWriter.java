package dev.braid.blackbox.record;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.Event.Outcome;
import dev.braid.blackbox.history.HistoryWriter;
import dev.braid.blackbox.history.InputTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Writes transactions that stay open for a moment after their records are stored, or abort. */
final class TransactionWriter implements AutoCloseable {
  private static final double ABORT_SHARE = 0.25;
  private static final int MAX_OPEN_MILLIS = 100;

  private final TrackedJob job;
  private final HistoryWriter history;
  private final SplittableRandom random;
  private @Nullable KafkaProducer<byte[], byte[]> producer;
  private long startMicros;

  /** The partitions of a transaction that may be open. */
  private List<Integer> openPartitions = List.of();

  TransactionWriter(TrackedJob job, HistoryWriter history, long seed) {
    this.job = job;
    this.history = history;
    this.random = new SplittableRandom(seed);
  }

  /** {@code planner} is told whether the transaction will abort, and returns its events. */
  void writeTransaction(Function<Boolean, List<PlannedEvent>> planner) throws InterruptedException {
    boolean isAborted = random.nextDouble() < ABORT_SHARE;
    List<PlannedEvent> events = planner.apply(isAborted);
    if (events.isEmpty()) {
      return;
    }
    long[] offsets = new long[events.size()];
    Arrays.fill(offsets, -1);
    Outcome outcome = Outcome.ABORTED;
    long commitMicros = Event.NEVER;
    try {
      KafkaProducer<byte[], byte[]> activeProducer = getProducer();
      startMicros = RecorderClock.getMicros();
      openPartitions = events.stream().map(PlannedEvent::partition).distinct().toList();
      activeProducer.beginTransaction();
      List<Future<RecordMetadata>> sends = new ArrayList<>();
      for (PlannedEvent event : events) {
        sends.add(activeProducer.send(event.createRecord(job.getInputTopic())));
      }
      for (int index = 0; index < offsets.length; index++) {
        offsets[index] = sends.get(index).get().offset();
      }
      Thread.sleep(random.nextInt(MAX_OPEN_MILLIS));
      if (isAborted) {
        activeProducer.abortTransaction();
      } else {
        outcome = Outcome.UNKNOWN;
        commitMicros = RecorderClock.getMicros();
        activeProducer.commitTransaction();
        outcome = Outcome.ACKNOWLEDGED;
      }
      recordTransactionEnd();
    } catch (KafkaException | ExecutionException failure) {
      closeProducer();
    }
    for (int index = 0; index < offsets.length; index++) {
      history.appendEntry(events.get(index).createEntry(offsets[index], outcome, commitMicros));
    }
  }

  @Override
  public void close() {
    if (!openPartitions.isEmpty()) {
      getProducer();
    }
    closeProducer();
  }

  /** A new producer first ends the transaction that a failed one has left open. */
  private KafkaProducer<byte[], byte[]> getProducer() {
    if (producer == null) {
      producer =
          KafkaClients.createProducer(
              job, Map.of("transactional.id", job.name() + "-load", "retry.backoff.ms", 20));
      producer.initTransactions();
      recordTransactionEnd();
    }
    return producer;
  }

  private void recordTransactionEnd() {
    if (!openPartitions.isEmpty()) {
      history.appendEntry(
          new InputTransaction(startMicros, RecorderClock.getMicros(), openPartitions));
      openPartitions = List.of();
    }
  }

  private void closeProducer() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }
}

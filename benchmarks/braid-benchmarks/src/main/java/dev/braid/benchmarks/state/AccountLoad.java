package dev.braid.benchmarks.state;

import dev.braid.cli.CommandException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a schedule's events at a fixed rate, and records their acknowledgements. All events of an
 * account go to one partition, in order.
 */
final class AccountLoad implements AutoCloseable {
  private static final int BATCH_BYTES = 64 << 10;
  private static final int LINGER_MILLIS = 5;

  private final AccountJob job;
  private final EventSchedule schedule;
  private final KafkaProducer<byte[], byte[]> producer;
  private final int partitionCount;
  private final long[] acknowledgedNanos;
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
  private @Nullable Thread sender;
  private long startNanos;
  private volatile int sentCount;
  private volatile boolean isStopping;

  AccountLoad(String kafka, AccountJob job, EventSchedule schedule) {
    this.job = job;
    this.schedule = schedule;
    producer = createProducer(kafka);
    partitionCount = producer.partitionsFor(AccountJob.INPUT_TOPIC).size();
    acknowledgedNanos = new long[schedule.getEventCount()];
  }

  /** Writes events that the view filters out, which advance every task's cursor. */
  static void sendIgnoredEvents(String kafka, long eventCount) {
    try (KafkaProducer<byte[], byte[]> producer = createProducer(kafka)) {
      byte[] event = AccountJob.encodeEvent("", 0);
      for (long index = 0; index < eventCount; index++) {
        var unused = producer.send(new ProducerRecord<>(AccountJob.INPUT_TOPIC, 0, null, event));
      }
    }
  }

  /** {@code onAcknowledged} gets each event's index, on the producer's thread. */
  void startLoad(IntConsumer onAcknowledged) {
    startNanos = System.nanoTime();
    sender = new Thread(() -> sendEvents(onAcknowledged), "account-load");
    sender.start();
  }

  /** Returns once every event that was sent is acknowledged. */
  void stopLoad() throws InterruptedException {
    isStopping = true;
    if (sender != null) {
      sender.join();
    }
    producer.flush();
    Exception cause = failure.get();
    if (cause != null) {
      throw new CommandException("Kafka did not acknowledge an event: " + cause, cause);
    }
  }

  /** Returns the number of events that Kafka may have received. */
  int getSentCount() {
    return sentCount;
  }

  long getDueNanos(int index) {
    return startNanos + TimeUnit.SECONDS.toNanos(index) / schedule.getEventsPerSecond();
  }

  /** Valid after {@link #stopLoad}. */
  long getAcknowledgedNanos(int index) {
    return acknowledgedNanos[index];
  }

  int getPartition(int rank) {
    return rank % partitionCount;
  }

  @Override
  public void close() {
    isStopping = true;
    producer.close(Duration.ZERO);
  }

  private void sendEvents(IntConsumer onAcknowledged) {
    try {
      for (int index = 0; index < schedule.getEventCount() && !isStopping; index++) {
        while (System.nanoTime() - getDueNanos(index) < 0) {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        sentCount = index + 1;
        sendEvent(index, onAcknowledged);
      }
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }

  private void sendEvent(int index, IntConsumer onAcknowledged) {
    int rank = schedule.getRank(index);
    byte[] event =
        AccountJob.encodeEvent(
            job.formatKey(rank), Totals.getEventAmount(rank, schedule.getOrdinal(index)));
    var unused =
        producer.send(
            new ProducerRecord<>(AccountJob.INPUT_TOPIC, getPartition(rank), null, event),
            (metadata, exception) -> {
              if (exception != null) {
                failure.compareAndSet(null, exception);
              } else {
                acknowledgedNanos[index] = System.nanoTime();
                onAcknowledged.accept(index);
              }
            });
  }

  private static KafkaProducer<byte[], byte[]> createProducer(String kafka) {
    Map<String, Object> configuration =
        Map.of(
            ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, kafka,
            ProducerConfig.BATCH_SIZE_CONFIG, BATCH_BYTES,
            ProducerConfig.LINGER_MS_CONFIG, LINGER_MILLIS,
            ProducerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    return new KafkaProducer<>(configuration, new ByteArraySerializer(), new ByteArraySerializer());
  }
}

package dev.braid.benchmarks.soak;

import dev.braid.cli.CommandException;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends events, and adds them to the expected rows. A quarter of the events belong to one seller,
 * who changes. Three quarters go through all items in turn, so that the state reaches its size and
 * later changes rows that have left memory. The other keys follow a power law.
 */
final class SoakProducer implements AutoCloseable {
  private static final int EVENTS_PER_CELEBRITY = 500_000;
  private static final int EVENTS_PER_BATCH = 256;
  private static final int MAX_AMOUNT_CENTS = 10_000;

  private final KafkaProducer<String, String> producer;
  private final SoakView sellers;
  private final SoakView items;
  private final SplittableRandom random;
  private int celebrity;
  private int nextItem;
  private volatile @Nullable Exception sendFailure;

  SoakProducer(String kafka, SoakView sellers, SoakView items, long seed) {
    this.sellers = sellers;
    this.items = items;
    random = new SplittableRandom(seed);
    // The producer is idempotent and retries through any outage, so each event is stored once.
    producer =
        new KafkaProducer<>(
            Map.of(
                ProducerConfig.BOOTSTRAP_SERVERS_CONFIG,
                kafka,
                ProducerConfig.COMPRESSION_TYPE_CONFIG,
                "zstd",
                ProducerConfig.BATCH_SIZE_CONFIG,
                16 << 10,
                ProducerConfig.LINGER_MS_CONFIG,
                20,
                ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                Integer.MAX_VALUE,
                ProducerConfig.MAX_BLOCK_MS_CONFIG,
                Integer.MAX_VALUE,
                ProducerConfig.ENABLE_METRICS_PUSH_CONFIG,
                false),
            new StringSerializer(),
            new StringSerializer());
  }

  long getSentCount() {
    return items.expected().getEventCount();
  }

  /** Sends at a fixed rate until {@code isFinished}. */
  void sendEvents(long eventsPerSecond, BooleanSupplier isFinished) throws InterruptedException {
    long batchNanos = TimeUnit.SECONDS.toNanos(EVENTS_PER_BATCH) / eventsPerSecond;
    for (long dueNanos = System.nanoTime(); !isFinished.getAsBoolean(); dueNanos += batchNanos) {
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      for (int index = 0; index < EVENTS_PER_BATCH; index++) {
        sendEvent();
      }
      Exception failure = sendFailure;
      if (failure != null) {
        throw new CommandException("Kafka did not acknowledge an event: " + failure, failure);
      }
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private void sendEvent() {
    if (getSentCount() % EVENTS_PER_CELEBRITY == 0) {
      celebrity = random.nextInt(sellers.expected().getKeyCount());
    }
    int seller = random.nextInt(4) == 0 ? celebrity : drawSkewedKey(sellers);
    int item = random.nextInt(4) == 0 ? drawSkewedKey(items) : nextItem++;
    nextItem %= items.expected().getKeyCount();
    int percentile = random.nextInt(100);
    String type = percentile < 80 ? "click" : percentile < 92 ? "cart" : "payment";
    int amountCents = random.nextInt(MAX_AMOUNT_CENTS);
    sellers.expected().addEvent(seller, type, amountCents);
    items.expected().addEvent(item, type, amountCents);
    String event =
        "{\"type\":\""
            + type
            + "\",\"seller_id\":\""
            + sellers.formatKey(seller)
            + "\",\"item_id\":\""
            + items.formatKey(item)
            + "\",\"amount_cents\":"
            + amountCents
            + "}";
    var unused =
        producer.send(
            new ProducerRecord<>(PollenfeedJob.INPUT_TOPIC, event),
            (metadata, failure) -> {
              if (failure != null) {
                sendFailure = failure;
              }
            });
  }

  private int drawSkewedKey(SoakView view) {
    return (int) Math.pow(view.expected().getKeyCount(), random.nextDouble()) - 1;
  }
}

package dev.braid.benchmarks.scale;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventWriter;
import dev.braid.cli.load.KafkaEventWriter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/** Writes events in the order of their indexes, and reports the acknowledgement of each. */
final class TimedEventWriter implements EventWriter {
  private final KafkaEventWriter kafka;
  private final IntUnaryOperator partitioner;
  private final IntConsumer onAcknowledged;
  private final AtomicInteger sentCount = new AtomicInteger();

  /** Both functions take an event's index. Closing this writer closes {@code kafka}. */
  TimedEventWriter(
      KafkaEventWriter kafka, IntUnaryOperator partitioner, IntConsumer onAcknowledged) {
    this.kafka = kafka;
    this.partitioner = partitioner;
    this.onAcknowledged = onAcknowledged;
  }

  /** Returns how many events Kafka may have. Thread-safe. */
  int getSentCount() {
    return sentCount.get();
  }

  @Override
  public void writeEvents(long firstIndex, List<Event> events) throws IOException {
    for (Event event : events) {
      int index = sentCount.getAndIncrement();
      kafka.writeEvent(event, partitioner.applyAsInt(index), () -> onAcknowledged.accept(index));
    }
  }

  @Override
  public void close() throws IOException {
    kafka.close();
  }
}

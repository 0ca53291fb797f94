package dev.braid.benchmarks.stubs;

import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventEncoder;
import dev.braid.cli.load.EventType;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Times events with an item of their own, from Kafka's acknowledgement to a real owner's row. */
final class OwnerProbes {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final Duration READ_TIMEOUT = Duration.ofMillis(100);
  private static final Duration END_TIMEOUT = Duration.ofSeconds(30);

  private final String kafka;
  private final BraidClient ownerWorker;
  private final Predicate<String> hasRealOwner;
  private int nextSeller = Workload.DEFAULT_SELLER_COUNT;

  OwnerProbes(String kafka, BraidClient ownerWorker, Predicate<String> hasRealOwner) {
    this.kafka = kafka;
    this.ownerWorker = ownerWorker;
    this.hasRealOwner = hasRealOwner;
  }

  /** Writes probes to all partitions in turn, at a fixed rate, and returns their figures. */
  String measureDelays(Duration duration) throws InterruptedException {
    Map<String, Long> acknowledgementNanos = new ConcurrentHashMap<>();
    LongStream.Builder delaysNanos = LongStream.builder();
    long probeCount = duration.toNanos() / PERIOD_NANOS;
    long writtenCount = 0;
    long arrivedCount = 0;
    try (KafkaEventWriter writer =
        KafkaEventWriter.openLowRateWriter(
            kafka, PollenfeedJob.INPUT_TOPIC, EventEncoder.DEFAULT)) {
      long startNanos = System.nanoTime();
      long elapsedNanos = 0;
      while (arrivedCount < probeCount && elapsedNanos < duration.plus(END_TIMEOUT).toNanos()) {
        for (; writtenCount < Math.min(probeCount, elapsedNanos / PERIOD_NANOS); writtenCount++) {
          Event probe = createProbe();
          writer.writeEvent(
              probe,
              (int) (writtenCount % writer.getPartitionCount()),
              () -> acknowledgementNanos.put(formatKey(probe), System.nanoTime()));
        }
        for (KeyResult result : readRows(List.copyOf(acknowledgementNanos.keySet()))) {
          Long sinceNanos =
              result.row() == null ? null : acknowledgementNanos.remove(result.key().asText());
          if (sinceNanos != null) {
            delaysNanos.add(System.nanoTime() - sinceNanos);
            arrivedCount++;
          }
        }
        TimeUnit.NANOSECONDS.sleep(PERIOD_NANOS);
        elapsedNanos = System.nanoTime() - startNanos;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    Percentiles delays = Percentiles.ofNanos(delaysNanos.build());
    return "probe_ms=%d/%s missing_probes=%d"
        .formatted(delays.p50Millis(), delays.formatTail(), probeCount - arrivedCount);
  }

  private List<KeyResult> readRows(List<String> keys) {
    return keys.isEmpty()
        ? List.of()
        : ownerWorker.getRows(PollenfeedJob.NAME, View.ITEMS.getViewName(), keys, READ_TIMEOUT);
  }

  private Event createProbe() {
    Event probe;
    do {
      int seller = nextSeller++;
      probe = new Event(seller, 0, EventType.CLICK, seller, seller * Event.ITEMS_PER_SELLER, 0, 0);
    } while (!hasRealOwner.test(formatKey(probe)));
    return probe;
  }

  private static String formatKey(Event probe) {
    return View.ITEMS.formatKey(probe.item());
  }
}

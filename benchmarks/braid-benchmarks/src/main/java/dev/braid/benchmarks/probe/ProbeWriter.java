package dev.braid.benchmarks.probe;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventWriter;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.LoadRunner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Writes probes at a fixed rate through one producer. Every 20th goes to the celebrity, in each
 * partition in turn. The others go to the cold sellers in turn, each in its own fixed partition.
 */
public final class ProbeWriter implements EventWriter {
  public static final int PROBES_PER_SECOND = 2_000;

  private static final int HOT_PROBE_PERIOD = 20;
  private static final long NANOS_PER_PROBE = 1_000_000_000 / PROBES_PER_SECOND;

  private final ProbeKeys keys;
  private final KafkaEventWriter writer;
  private final List<ProbeTracker> trackers;
  private final List<Probe> probes = new ArrayList<>();
  private long startNanos;

  /** Takes ownership of {@code writer}. */
  public ProbeWriter(ProbeKeys keys, KafkaEventWriter writer, List<ProbeTracker> trackers) {
    this.keys = keys;
    this.writer = writer;
    this.trackers = trackers;
  }

  public LoadRunner startProbes() {
    startNanos = System.nanoTime();
    return LoadRunner.startLoad(
        this::createEvent, PROBES_PER_SECOND, Long.MAX_VALUE, List.of(this));
  }

  /** Returns all probes in order. Call it after the load has completed. */
  public List<Probe> listProbes() {
    return List.copyOf(probes);
  }

  @Override
  public void writeEvents(long firstIndex, List<Event> events) throws IOException {
    long dueNanos = startNanos + firstIndex * NANOS_PER_PROBE;
    for (Event event : events) {
      long slot =
          keys.isCelebrity(event.seller())
              ? event.id() / HOT_PROBE_PERIOD
              : keys.getColdIndex(event.seller());
      Probe probe = new Probe(event, (int) (slot % writer.getPartitionCount()), dueNanos);
      probes.add(probe);
      trackers.forEach(tracker -> tracker.addProbe(probe));
      writer.writeEvent(
          event, probe.getPartition(), () -> probe.recordAcknowledgement(System.nanoTime()));
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private Event createEvent(long index) {
    long hotSequence = index / HOT_PROBE_PERIOD;
    if (index % HOT_PROBE_PERIOD == 0) {
      return keys.createHotEvent(
          index, AmountCode.createAmount(hotSequence, new SplittableRandom(index)));
    }
    long coldSequence = index - hotSequence - 1;
    return keys.createColdEvent((int) (coldSequence % ProbeKeys.COLD_SELLER_COUNT), index);
  }
}

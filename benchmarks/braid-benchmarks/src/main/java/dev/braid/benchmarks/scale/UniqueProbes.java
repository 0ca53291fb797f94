package dev.braid.benchmarks.scale;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.load.EventWriter;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.pollenfeed.View;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.kafka.common.utils.Utils;

/**
 * Events that each have a seller and an item of their own, so that the first row of a key times its
 * event, and the probes sample all pairs of a source and an owner. Thread-safe.
 */
final class UniqueProbes {
  static final int PROBES_PER_SECOND = 1000;

  /** The time of what has not happened. All other times are epoch milliseconds. */
  static final long NEVER = 0;

  /** A way to read a probe's row. HTTP is asked only for sellers. */
  enum Channel {
    HTTP(View.SELLERS),
    SELLER_TOPIC(View.SELLERS),
    ITEM_TOPIC(View.ITEMS);

    final View view;

    Channel(View view) {
      this.view = view;
    }
  }

  private final int firstSeller;
  private final int partitionCount;
  private final AtomicLongArray acknowledgementMillis;
  private final AtomicLongArray arrivalMillis;
  private final AtomicLongArray completenessAgeMillis;
  private final AtomicLongArray readMillis;

  /** {@code firstSeller} is above every seller of the load. */
  UniqueProbes(int firstSeller, int probeCount, int partitionCount) {
    this.firstSeller = firstSeller;
    this.partitionCount = partitionCount;
    acknowledgementMillis = new AtomicLongArray(probeCount);
    completenessAgeMillis = new AtomicLongArray(probeCount);
    readMillis = new AtomicLongArray(probeCount);
    arrivalMillis = new AtomicLongArray(probeCount * Channel.values().length);
  }

  int size() {
    return acknowledgementMillis.length();
  }

  int getSellerLimit() {
    return firstSeller + size();
  }

  Event createEvent(long probe) {
    int seller = firstSeller + (int) probe;
    return new Event(probe, 0, EventType.CLICK, seller, seller * Event.ITEMS_PER_SELLER, 0, 0);
  }

  int getPartition(int probe) {
    return probe % partitionCount;
  }

  String formatKey(int probe, View view) {
    return view.formatKey(view.getKey(createEvent(probe)));
  }

  long getAcknowledgementMillis(int probe) {
    return acknowledgementMillis.get(probe);
  }

  long getArrivalMillis(int probe, Channel channel) {
    return arrivalMillis.get(getSlot(probe, channel));
  }

  long getDelayMillis(int probe, Channel channel) {
    return Math.max(0, getArrivalMillis(probe, channel) - getAcknowledgementMillis(probe));
  }

  /** Returns the age of {@code complete_through} in the probe's row over HTTP, or zero. */
  long getCompletenessAgeMillis(int probe) {
    return completenessAgeMillis.get(probe);
  }

  void recordCompletenessAge(int probe, long ageMillis) {
    completenessAgeMillis.set(probe, ageMillis);
  }

  /**
   * Returns the duration of the HTTP request that first showed the probe, which its delay includes.
   */
  long getReadMillis(int probe) {
    return readMillis.get(probe);
  }

  void recordHttpArrival(int probe, long requestMillis, long nowMillis) {
    if (arrivalMillis.compareAndSet(getSlot(probe, Channel.HTTP), NEVER, nowMillis)) {
      readMillis.set(probe, nowMillis - requestMillis);
    }
  }

  void recordAcknowledgement(int probe, long nowMillis) {
    acknowledgementMillis.set(probe, nowMillis);
  }

  void recordArrival(int probe, Channel channel, long nowMillis) {
    arrivalMillis.compareAndSet(getSlot(probe, channel), NEVER, nowMillis);
  }

  /** Returns the hash that selects the probe's owner and its result partition. */
  int hashKey(int probe, View view) {
    return Utils.toPositive(Utils.murmur2(formatKey(probe, view).getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns the probe with this seller or item number, or a negative number for another key. */
  int findProbe(View view, int number) {
    int probe = (view == View.SELLERS ? number : number / Event.ITEMS_PER_SELLER) - firstSeller;
    return probe < size() ? probe : -1;
  }

  /** Returns a writer of the events of {@link #createEvent}, which owns {@code kafka}. */
  EventWriter createWriter(KafkaEventWriter kafka) {
    return new TimedEventWriter(
        kafka,
        this::getPartition,
        probe -> recordAcknowledgement(probe, System.currentTimeMillis()));
  }

  @SuppressWarnings("EnumOrdinal")
  private int getSlot(int probe, Channel channel) {
    return channel.ordinal() * size() + probe;
  }
}

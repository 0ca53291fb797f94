package dev.braid.benchmarks.scale;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.pollenfeed.View;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Events of the main job whose rows tell exactly which events they cover: event {@code i} of a key
 * is a payment of {@code 2^i} cents. Each active key gets one event a second, and after {@link
 * #EVENTS_PER_KEY} seconds new keys replace them. Keys are numbered from 0. Thread-safe.
 */
final class TrackedEvents {
  static final int EVENTS_PER_KEY = 48;
  static final int ACTIVE_KEY_COUNT = 2000;

  /** A key's events go to this many partitions in turn. */
  private static final int MAX_PARTITIONS_PER_KEY = 4;

  private final int firstSeller;
  private final int partitionCount;
  private final AtomicLongArray acknowledgementMillis;

  /** {@code firstSeller} is above every other seller of the input. */
  TrackedEvents(int firstSeller, int durationSeconds, int partitionCount) {
    this.firstSeller = firstSeller;
    this.partitionCount = partitionCount;
    acknowledgementMillis =
        new AtomicLongArray(Math.multiplyExact(durationSeconds, ACTIVE_KEY_COUNT));
  }

  int countEvents() {
    return acknowledgementMillis.length();
  }

  int countKeys() {
    return getKey(countEvents() - 1) + 1;
  }

  int getSellerLimit() {
    return firstSeller + countKeys();
  }

  /** Event {@code i} of a key follows event {@code i} minus this in its partition. */
  int getPartitionsPerKey() {
    return Math.min(partitionCount, MAX_PARTITIONS_PER_KEY);
  }

  static int getKey(long index) {
    return (int)
        (index / ACTIVE_KEY_COUNT / EVENTS_PER_KEY * ACTIVE_KEY_COUNT + index % ACTIVE_KEY_COUNT);
  }

  Event createEvent(long index) {
    int seller = firstSeller + getKey(index);
    return new Event(
        index,
        0,
        EventType.PAYMENT,
        seller,
        seller * Event.ITEMS_PER_SELLER,
        0,
        1L << getBit(index));
  }

  String formatKey(View view, int key) {
    return view.formatKey(view.getKey(createEvent(getIndex(key, 0))));
  }

  /** Returns the key with this seller or item number, or a negative number if it is not tracked. */
  int findKey(View view, int number) {
    return (view == View.SELLERS ? number : number / Event.ITEMS_PER_SELLER) - firstSeller;
  }

  /** Returns the bits of the key's events whose indexes are below {@code eventCount}. */
  static long getBits(int key, long eventCount) {
    long count =
        Math.floorDiv(eventCount - getIndex(key, 0) + ACTIVE_KEY_COUNT - 1, ACTIVE_KEY_COUNT);
    return (1L << Math.max(0, Math.min(EVENTS_PER_KEY, count))) - 1;
  }

  /**
   * Returns the bits of the key's events that this process saw acknowledged before {@code millis}.
   */
  long getAcknowledgedBits(int key, long millis) {
    long bits = 0;
    for (int bit = 0; bit < EVENTS_PER_KEY && getIndex(key, bit) < countEvents(); bit++) {
      long eventMillis = acknowledgementMillis.get(getIndex(key, bit));
      bits |= eventMillis != UniqueProbes.NEVER && eventMillis < millis ? 1L << bit : 0;
    }
    return bits;
  }

  void recordAcknowledgement(int index, long nowMillis) {
    acknowledgementMillis.set(index, nowMillis);
  }

  /** Returns a writer of the events of {@link #createEvent}, which owns {@code kafka}. */
  TimedEventWriter createWriter(KafkaEventWriter kafka) {
    return new TimedEventWriter(
        kafka,
        index -> (getKey(index) + getBit(index) % getPartitionsPerKey()) % partitionCount,
        index -> recordAcknowledgement(index, System.currentTimeMillis()));
  }

  private static int getBit(long index) {
    return (int) (index / ACTIVE_KEY_COUNT % EVENTS_PER_KEY);
  }

  private static int getIndex(int key, int bit) {
    return (key / ACTIVE_KEY_COUNT * EVENTS_PER_KEY + bit) * ACTIVE_KEY_COUNT
        + key % ACTIVE_KEY_COUNT;
  }
}

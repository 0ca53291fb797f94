package dev.braid.cli.pollenfeed;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.load.IdentifierFormat;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The rows that both views must have after a given input. */
public final class ExpectedRows {
  private static final int CHUNK_SIZE = 1 << 18;

  /** The threads for each view. Each key has one, so rows need no lock. */
  private static final int SHARD_COUNT = 4;

  private final IdentifierFormat identifiers;
  private final Map<View, RowArray> rowsByView = new EnumMap<>(View.class);
  private final Map<View, Long> removedEventCounts = new EnumMap<>(View.class);
  private long eventCount;

  /** {@code sellerCount} exceeds every seller in the input. */
  public ExpectedRows(int sellerCount, IdentifierFormat identifiers) {
    this.identifiers = identifiers;
    for (View view : View.values()) {
      rowsByView.put(view, new RowArray(view.countKeys(sellerCount)));
    }
  }

  /** Adds the events with indexes from 0 to {@code count - 1}. */
  public void countEvents(LongFunction<Event> events, long count) {
    View[] views = View.values();
    for (long index = 0; index < count; index += CHUNK_SIZE) {
      Event[] chunk =
          LongStream.range(index, Math.min(count, index + CHUNK_SIZE))
              .parallel()
              .mapToObj(events)
              .toArray(Event[]::new);
      IntStream.range(0, views.length * SHARD_COUNT)
          .parallel()
          .forEach(part -> countShard(chunk, views[part / SHARD_COUNT], part % SHARD_COUNT));
    }
    eventCount += count;
  }

  private void countShard(Event[] events, View view, int shard) {
    RowArray rows = getRows(view);
    for (Event event : events) {
      int key = view.getKey(event);
      if (key % SHARD_COUNT == shard) {
        rows.setRow(key, addEvent(rows.getRow(key), event));
      }
    }
  }

  /** Expects no row for the keys of {@code view} that do not match {@code isRetained}. */
  public void retainKeys(View view, Predicate<String> isRetained) {
    RowArray rows = getRows(view);
    for (int key = 0; key < rows.getKeyCount(); key++) {
      long version = rows.getRow(key).version();
      if (version > 0 && !isRetained.test(identifiers.formatIdentifier(view.getKeyPrefix(), key))) {
        removedEventCounts.merge(view, version, Long::sum);
        rows.setRow(key, Row.ABSENT);
      }
    }
  }

  /** Returns the number of events that the expected rows of {@code view} cover. */
  long getEventCount(View view) {
    return eventCount - removedEventCounts.getOrDefault(view, 0L);
  }

  long getEventCount() {
    return eventCount;
  }

  IdentifierFormat getIdentifiers() {
    return identifiers;
  }

  RowArray getRows(View view) {
    return Objects.requireNonNull(rowsByView.get(view));
  }

  private static Row addEvent(Row row, Event event) {
    boolean isPayment = event.type() == EventType.PAYMENT;
    return new Row(
        row.clicks() + (event.type() == EventType.CLICK ? 1 : 0),
        row.carts() + (event.type() == EventType.CART ? 1 : 0),
        row.payments() + (isPayment ? 1 : 0),
        row.revenueCents() + (isPayment ? event.amountCents() : 0),
        row.version() + 1);
  }
}

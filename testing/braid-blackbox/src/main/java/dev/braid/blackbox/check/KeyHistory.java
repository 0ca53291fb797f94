package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.InputRecord;
import dev.braid.blackbox.history.KeyPath;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The part of a history that concerns one key. */
final class KeyHistory {
  final String key;

  /** By index. */
  final Map<Integer, Event> events = new HashMap<>();

  final List<Observation> observations = new ArrayList<>();

  /** The offsets of the events that are known to be committed, invalid ones too, by index. */
  final Map<Integer, Long> committedOffsets = new HashMap<>();

  /** The valid events that are known to be committed. */
  final BitSet requiredIndexes = new BitSet();

  /** The required events, and the valid ones whose outcome stays unknown. */
  final BitSet allowedIndexes = new BitSet();

  @Nullable KeyPath path;

  private KeyHistory(String key) {
    this.key = key;
  }

  static Collection<KeyHistory> groupByKey(History history) {
    Map<String, KeyHistory> keys = new HashMap<>();
    for (Event event : history.events()) {
      keys.computeIfAbsent(event.key(), KeyHistory::new).events.put(event.index(), event);
    }
    for (InputRecord record : history.inputRecords()) {
      keys.computeIfAbsent(record.key(), KeyHistory::new)
          .committedOffsets
          .put(record.index(), record.offset());
    }
    for (Observation observation : history.observations()) {
      keys.computeIfAbsent(observation.key(), KeyHistory::new).observations.add(observation);
    }
    for (KeyPath path : history.paths()) {
      keys.computeIfAbsent(path.key(), KeyHistory::new).path = path;
    }
    keys.values().forEach(key -> key.classifyEvents(history.ending().expectsConvergence()));
    return new TreeMap<>(keys).values();
  }

  /** Returns the required events. */
  List<Event> getRequiredEvents() {
    return events.values().stream().filter(event -> requiredIndexes.get(event.index())).toList();
  }

  /**
   * Gives {@code visitor} each valid, acknowledged event with the end of the first of {@code
   * orderedObservations} that covers it, or with {@code defaultMicros} if none does.
   */
  void visitFirstObservations(
      List<Observation> orderedObservations, long defaultMicros, ObjLongConsumer<Event> visitor) {
    BitSet unseenIndexes = (BitSet) requiredIndexes.clone();
    for (Observation observation : orderedObservations) {
      Row row = observation.row();
      if (row != null) {
        BitSet newIndexes = row.parseIndexes();
        newIndexes.and(unseenIndexes);
        unseenIndexes.andNot(newIndexes);
        visitAcknowledgedEvents(newIndexes, observation.endMicros(), visitor);
      }
    }
    visitAcknowledgedEvents(unseenIndexes, defaultMicros, visitor);
  }

  private void visitAcknowledgedEvents(
      BitSet indexes, long micros, ObjLongConsumer<Event> visitor) {
    indexes.stream()
        .mapToObj(events::get)
        .filter(event -> event.outcome() == Event.Outcome.ACKNOWLEDGED)
        .forEach(event -> visitor.accept(event, micros));
  }

  /** Returns the elements of {@code indexes} that {@code otherIndexes} lacks. */
  static BitSet subtractIndexes(BitSet indexes, BitSet otherIndexes) {
    BitSet difference = (BitSet) indexes.clone();
    difference.andNot(otherIndexes);
    return difference;
  }

  private void classifyEvents(boolean wasInputScanned) {
    for (Event event : events.values()) {
      if (!wasInputScanned && event.outcome() == Event.Outcome.ACKNOWLEDGED) {
        committedOffsets.put(event.index(), event.offset());
      }
      boolean isCommitted =
          event.outcome() == Event.Outcome.ACKNOWLEDGED
              || (event.outcome() == Event.Outcome.UNKNOWN
                  && committedOffsets.containsKey(event.index()));
      boolean isUnknown = !wasInputScanned && event.outcome() == Event.Outcome.UNKNOWN;
      requiredIndexes.set(event.index(), event.isValid() && isCommitted);
      allowedIndexes.set(event.index(), event.isValid() && (isCommitted || isUnknown));
    }
  }
}

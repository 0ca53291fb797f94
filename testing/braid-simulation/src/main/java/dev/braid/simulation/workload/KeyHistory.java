package dev.braid.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.base.runtime.Clock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One key of one view, and its events in the order in which they were produced. */
public final class KeyHistory {
  /** Stands for an event of the same key in another window. It is never acknowledged. */
  private static final InputEvent OUTSIDE_WINDOW = new InputEvent(0, -1);

  private final long expiryNanos;
  private final int view;
  private final String name;
  private final BitSet lostEvents = new BitSet();
  private final List<InputEvent> events = new ArrayList<>();
  private final List<InputEvent> erasures = new ArrayList<>();
  private final List<InputEvent> lostErasures = new ArrayList<>();

  KeyHistory(int view, String name, long expiryNanos) {
    this.expiryNanos = expiryNanos;
    this.view = view;
    this.name = name;
  }

  public int getView() {
    return view;
  }

  public String getName() {
    return name;
  }

  /** Returns the key as tasks and result topics have it. */
  public byte[] encodeKey() {
    return name.getBytes(UTF_8);
  }

  /** Returns all events, including those of aborted and open transactions. */
  public List<InputEvent> getEvents() {
    return Collections.unmodifiableList(events);
  }

  /** Returns the indexes of the events that match {@code filter}. */
  public BitSet selectEvents(Predicate<InputEvent> filter) {
    BitSet selected = new BitSet();
    for (int index = 0; index < events.size(); index++) {
      if (filter.test(events.get(index))) {
        selected.set(index);
      }
    }
    return selected;
  }

  /** Names the first few of the events with the given {@code indexes}. */
  public String describeEvents(BitSet indexes) {
    return indexes.stream()
        .limit(4)
        .mapToObj(index -> index < events.size() ? events.get(index).toString() : "unknown event")
        .collect(Collectors.joining(", ", indexes.cardinality() + " events [", "]"));
  }

  /** Declares that the selected events need not be counted. Once published, they must stay. */
  public void markLostEvents(Predicate<InputEvent> filter) {
    lostEvents.or(selectEvents(filter));
    erasures.stream().filter(filter).forEach(lostErasures::add);
  }

  /** Returns whether a record that erases the key is acknowledged. It may be lost. */
  public boolean mayBeErased() {
    return erasures.stream().anyMatch(InputEvent::isAcknowledged);
  }

  /** Returns when the first erasure that is not lost was acknowledged, or {@link Clock#NEVER}. */
  public long findErasureNanos() {
    return erasures.stream()
        .filter(erasure -> !lostErasures.contains(erasure))
        .mapToLong(InputEvent::getAcknowledgedNanos)
        .reduce(Clock.NEVER, Math::min);
  }

  void addErasure(InputEvent erasure) {
    erasures.add(erasure);
  }

  /** Callers must not modify the result. */
  public BitSet getLostEvents() {
    return lostEvents;
  }

  /** Returns the true time before which the key's window must not expire. */
  public long getExpiryNanos() {
    return expiryNanos;
  }

  /** Returns whether {@code event} is acknowledged, and early enough that it must be counted. */
  public boolean isTimely(InputEvent event) {
    return event.getAcknowledgedNanos() < expiryNanos;
  }

  /** An event has the same {@code index} in all its windows. */
  void addEvent(int index, InputEvent event) {
    events.addAll(Collections.nCopies(index - events.size(), OUTSIDE_WINDOW));
    events.add(event);
  }

  @Override
  public String toString() {
    return "key " + name + " of view" + view;
  }
}

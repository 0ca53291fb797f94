package dev.braid.benchmarks.probe;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.pollenfeed.View;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys that get probes: the celebrity, and 256 cold sellers with one item each.
 *
 * @param firstColdSeller above every seller of the workload
 */
public record ProbeKeys(int celebrity, int firstColdSeller) {
  static final int COLD_SELLER_COUNT = 256;

  /** Returns a number above every seller, of the workload and of the probes. */
  public int getSellerLimit() {
    return firstColdSeller + COLD_SELLER_COUNT;
  }

  /** Sets the celebrity's amounts to zero, so that its revenue is the sum of its probes. */
  public Event adaptWorkloadEvent(Event event) {
    return event.seller() == celebrity ? event.withAmountCents(0) : event;
  }

  public boolean isHot(Probe probe) {
    return probe.getEvent().seller() == celebrity;
  }

  /** Returns the keys of {@code view} whose rows show probes. */
  public List<Integer> listKeys(View view) {
    IntStream coldKeys =
        IntStream.range(0, COLD_SELLER_COUNT).map(index -> view.getKey(createColdEvent(index, 0)));
    IntStream hotKeys = view == View.SELLERS ? IntStream.of(celebrity) : IntStream.empty();
    return IntStream.concat(hotKeys, coldKeys).boxed().toList();
  }

  Event createColdEvent(int coldIndex, long id) {
    return createEvent(firstColdSeller + coldIndex, id, EventType.CLICK, 0);
  }

  Event createHotEvent(long id, long amountCents) {
    return createEvent(celebrity, id, EventType.PAYMENT, amountCents);
  }

  private static Event createEvent(int seller, long id, EventType type, long amountCents) {
    int item = seller * Event.ITEMS_PER_SELLER;
    return new Event(id, System.currentTimeMillis(), type, seller, item, 0, amountCents);
  }
}

package dev.braid.benchmarks.probe;

import dev.braid.cli.CommandException;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.EventType;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.View;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The keys that get probes: the current celebrity, and 256 cold sellers with one item each. */
public final class ProbeKeys {
  static final int COLD_SELLER_COUNT = 256;

  /** Every poll reads all celebrities. */
  private static final int MAX_CELEBRITY_COUNT = 256;

  private final List<Integer> celebrities;
  private final BitSet celebritySet = new BitSet();
  private final double celebritiesPerProbe;
  private final int firstColdSeller;

  /**
   * The probes go to {@code celebrities} in turn, and stay with the last one.
   *
   * @param firstColdSeller above every seller of the workload
   */
  ProbeKeys(List<Integer> celebrities, double celebritiesPerProbe, int firstColdSeller) {
    this.celebrities = celebrities;
    this.celebritiesPerProbe = celebritiesPerProbe;
    this.firstColdSeller = firstColdSeller;
    celebrities.forEach(celebritySet::set);
  }

  /** Returns the keys for the first {@code duration} of {@code workload}. */
  public static ProbeKeys selectKeys(Workload workload, Duration duration) {
    long period = workload.celebrityPeriodEvents();
    long count = 1 + Workload.countEvents(duration, workload.eventsPerSecond()) / period;
    if (count > MAX_CELEBRITY_COUNT) {
      throw new CommandException(
          "--celebrity-period gives %d celebrities, but the limit is %d"
              .formatted(count, MAX_CELEBRITY_COUNT));
    }
    EventGenerator generator = new EventGenerator(workload);
    return new ProbeKeys(
        LongStream.range(0, count)
            .mapToObj(index -> generator.getCelebrity(index * period))
            .toList(),
        (double) workload.eventsPerSecond() / ProbeWriter.PROBES_PER_SECOND / period,
        workload.sellerCount());
  }

  /** Returns the celebrity at the time of probe {@code probeIndex}. */
  public int getCelebrity(long probeIndex) {
    return celebrities.get(
        (int) Math.min(celebrities.size() - 1, probeIndex * celebritiesPerProbe));
  }

  /** Returns a number above every seller, of the workload and of the probes. */
  public int getSellerLimit() {
    return firstColdSeller + COLD_SELLER_COUNT;
  }

  /** Sets a celebrity's amounts to zero, so that its revenue is the sum of its probes. */
  public Event adaptWorkloadEvent(Event event) {
    return isCelebrity(event.seller()) ? event.withAmountCents(0) : event;
  }

  public boolean isHot(Probe probe) {
    return isCelebrity(probe.getEvent().seller());
  }

  /** Returns the keys of {@code view} whose rows show probes. */
  public List<Integer> listKeys(View view) {
    IntStream coldKeys =
        IntStream.range(0, COLD_SELLER_COUNT).map(index -> view.getKey(createColdEvent(index, 0)));
    IntStream hotKeys = view == View.SELLERS ? celebritySet.stream() : IntStream.empty();
    return IntStream.concat(hotKeys, coldKeys).boxed().toList();
  }

  boolean isCelebrity(int seller) {
    return celebritySet.get(seller);
  }

  int getColdIndex(int seller) {
    return seller - firstColdSeller;
  }

  Event createColdEvent(int coldIndex, long id) {
    return createEvent(firstColdSeller + coldIndex, id, EventType.CLICK, 0);
  }

  Event createHotEvent(long id, long amountCents) {
    return createEvent(getCelebrity(id), id, EventType.PAYMENT, amountCents);
  }

  private static Event createEvent(int seller, long id, EventType type, long amountCents) {
    int item = seller * Event.ITEMS_PER_SELLER;
    return new Event(id, System.currentTimeMillis(), type, seller, item, 0, amountCents);
  }
}

package dev.braid.cli.load;

import java.util.SplittableRandom;

/**
 * Computes event {@code index} as a pure function of a {@link Workload}. Thread-safe.
 *
 * <p>The celebrity takes its share, and the other events follow a {@link SellerDistribution} over
 * all sellers. A seller's items are equally likely.
 */
public final class EventGenerator {
  /** How likely each seller is, apart from the celebrity's share. */
  public enum SellerDistribution {
    /** Zipf's law with exponent 1.05. */
    ZIPF,
    UNIFORM
  }

  private static final int CLICK_PERCENT = 85;
  private static final int CART_PERCENT = 12;
  private static final int PAYMENTS_PER_REFUND = 20;
  private static final int MIN_AMOUNT_CENTS = 99;
  private static final int MAX_AMOUNT_CENTS = 9_999;
  private static final int USER_COUNT = 50_000_000;

  /** The Zipf exponent is 1 + 1 / this, so that the inverse distribution is an integer power. */
  private static final int INVERSE_POWER = 20;

  private final Workload workload;
  private final SellerDistribution distribution;
  private final long eventSeed;
  private final long celebritySeed;
  private final int topSeller;
  private final double firstRankBound;
  private final double lastRankBound;

  public EventGenerator(Workload workload) {
    this(workload, SellerDistribution.ZIPF);
  }

  public EventGenerator(Workload workload, SellerDistribution distribution) {
    this.workload = workload;
    this.distribution = distribution;
    SplittableRandom random = new SplittableRandom(workload.seed());
    eventSeed = random.nextLong();
    celebritySeed = random.nextLong();
    topSeller = random.nextInt(workload.sellerCount());
    firstRankBound = StrictMath.pow(0.5, -1.0 / INVERSE_POWER);
    lastRankBound = StrictMath.pow(workload.sellerCount() + 0.5, -1.0 / INVERSE_POWER);
  }

  public Event generateEvent(long index) {
    long id = new SplittableRandom(eventSeed + index).nextLong();
    SplittableRandom random = new SplittableRandom(id);
    int seller =
        random.nextDouble() < workload.celebrityShare()
            ? getCelebrity(index)
            : selectSeller(random.nextDouble());
    int item = seller * Event.ITEMS_PER_SELLER + random.nextInt(Event.ITEMS_PER_SELLER);
    EventType type = selectType(random.nextInt(100));
    int amountCents = random.nextInt(MIN_AMOUNT_CENTS, MAX_AMOUNT_CENTS + 1);
    boolean isRefund = type == EventType.PAYMENT && random.nextInt(PAYMENTS_PER_REFUND) == 0;
    return new Event(
        id,
        workload.startMillis() + index * 1_000 / workload.eventsPerSecond(),
        type,
        seller,
        item,
        random.nextInt(USER_COUNT),
        isRefund ? -amountCents : amountCents);
  }

  /** Returns the seller that is the celebrity at event {@code index}. */
  public int getCelebrity(long index) {
    long period = index / workload.celebrityPeriodEvents();
    return new SplittableRandom(celebritySeed + period).nextInt(workload.sellerCount());
  }

  private int selectSeller(double uniform) {
    return switch (distribution) {
      case ZIPF -> selectZipfSeller(uniform);
      case UNIFORM -> (int) (uniform * workload.sellerCount());
    };
  }

  /** Inverts the continuous power law over [0.5, sellerCount + 0.5) and rounds to a rank. */
  private int selectZipfSeller(double uniform) {
    double base = firstRankBound + uniform * (lastRankBound - firstRankBound);
    double power = 1;
    for (int step = 0; step < INVERSE_POWER; step++) {
      power *= base;
    }
    int rankFromZero = (int) (1 / power - 0.5);
    return (topSeller + rankFromZero) % workload.sellerCount();
  }

  private static EventType selectType(int percentile) {
    if (percentile < CLICK_PERCENT) {
      return EventType.CLICK;
    }
    return percentile < CLICK_PERCENT + CART_PERCENT ? EventType.CART : EventType.PAYMENT;
  }
}

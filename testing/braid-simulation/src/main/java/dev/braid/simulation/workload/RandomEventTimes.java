package dev.braid.simulation.workload;

import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Draws event times: mostly now, often late, and in each partition at most one far in the future.
 */
final class RandomEventTimes {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final SimulationContext context;
  private final SeededRandom random;
  private final double lateRate;
  private final BitSet partitionsWithFutureTime = new BitSet();
  private long lateMillis;

  RandomEventTimes(SimulationContext context, SeededRandom random) {
    this.context = context;
    this.random = random;
    this.lateRate = random.chooseDouble(0.05, 0.3, 0.6);
  }

  long drawTime(int partition) {
    long nowMillis = context.getWallMillis();
    if (!partitionsWithFutureTime.get(partition) && random.drawChance(0.03)) {
      partitionsWithFutureTime.set(partition);
      return nowMillis + DAY_MILLIS;
    }
    if (!random.drawChance(lateRate)) {
      return nowMillis;
    }
    // Late events repeat a time, so that old windows become hot too.
    if (lateMillis == 0 || random.drawChance(0.05)) {
      lateMillis = nowMillis - (random.drawChance(0.1) ? DAY_MILLIS : random.nextLong(10_000));
    }
    return lateMillis;
  }
}

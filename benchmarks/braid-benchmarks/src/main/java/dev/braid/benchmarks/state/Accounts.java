package dev.braid.benchmarks.state;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * A population of accounts with long-tailed traffic, and the history that this traffic has left in
 * a task's runs. Accounts are numbered by their rank in popularity. Everything is a pure function
 * of the seed.
 *
 * <p>An account's event rate is proportional to {@code 1 / (rank + 1000)}. The offset keeps every
 * key below the hot-key threshold, so a row always covers a prefix of its account's events.
 *
 * <p>Run 0 is the newest. It holds the accounts that had an event in one minute of traffic, and
 * each older run those of a three times longer period. The oldest run holds all accounts. An
 * account's totals differ from run to run, and only the newest are right.
 */
public final class Accounts {
  /** The approximate stored size of one entry, with its share of the index. */
  static final int ENTRY_BYTES = 41;

  /** The only account that a scenario can make hot. */
  static final int HOT_RANK = 0;

  private static final int RANK_OFFSET = 1_000;
  private static final int NEWEST_RUN_SECONDS = 60;
  private static final int RUN_GROWTH = 3;
  private static final int RANDOM_KEY_BYTES = 24;

  private final long seed;
  private final int count;
  private final double logRange;

  /** For each run but the oldest, an account's expected events times its offset rank. */
  private final double[] runIntensities;

  public Accounts(long seed, int count, int eventsPerSecond) {
    this.seed = HashCommon.murmurHash3(seed);
    this.count = count;
    this.logRange = Math.log1p((double) count / RANK_OFFSET);
    IntToDoubleFunction intensity =
        run -> NEWEST_RUN_SECONDS * Math.pow(RUN_GROWTH, run) * eventsPerSecond / logRange;
    this.runIntensities =
        IntStream.iterate(
                0,
                run -> estimateEntries(intensity.applyAsDouble(run)) < count / 2.0,
                run -> run + 1)
            .mapToDouble(intensity)
            .toArray();
  }

  /** Returns the smallest population, in steps of 1%, whose runs take {@code stateBytes}. */
  static Accounts ofStateBytes(long seed, long stateBytes, int eventsPerSecond) {
    for (long count = RANK_OFFSET; ; count += count / 100) {
      Accounts accounts = new Accounts(seed, Math.toIntExact(count), eventsPerSecond);
      double entryCount = (double) count;
      for (double intensity : accounts.runIntensities) {
        entryCount += accounts.estimateEntries(intensity);
      }
      if (entryCount * ENTRY_BYTES >= (double) stateBytes) {
        return accounts;
      }
    }
  }

  int getCount() {
    return count;
  }

  int getRunCount() {
    return runIntensities.length + 1;
  }

  /** Maps a uniform number in [0, 1) to the account of an event. */
  public int selectRank(double uniform) {
    return Math.min(count - 1, (int) (RANK_OFFSET * Math.expm1(uniform * logRange)));
  }

  /** Like {@link #selectRank(double)}, but first gives {@code hotShare} to {@link #HOT_RANK}. */
  int selectRank(double uniform, double hotShare) {
    return uniform < hotShare ? HOT_RANK : selectRank((uniform - hotShare) / (1 - hotShare));
  }

  /** Returns 24 pseudo-random bytes in Base64. */
  public byte[] encodeKey(int rank) {
    long first = HashCommon.mix(seed + rank);
    long second = HashCommon.murmurHash3(first);
    ByteBuffer bytes = ByteBuffer.allocate(RANDOM_KEY_BYTES);
    bytes.putLong(first).putLong(second).putLong(HashCommon.murmurHash3(second));
    return Base64.getUrlEncoder().encode(bytes.array());
  }

  int decodeRank(byte[] key) {
    return (int)
        (HashCommon.invMix(ByteBuffer.wrap(Base64.getUrlDecoder().decode(key)).getLong()) - seed);
  }

  boolean isInRun(int rank, int run) {
    if (run == runIntensities.length) {
      return true;
    }
    double uniform = (double) (hashEntry(rank, run) >>> 40) / (1 << 24);
    double expectedEvents = runIntensities[run] / (rank + RANK_OFFSET);
    return uniform < expectedEvents && uniform < -Math.expm1(-expectedEvents);
  }

  Totals getTotalsInRun(int rank, int run) {
    long hash = hashEntry(rank, run);
    return new Totals(1 + (hash & 0xFFF), 1 + ((hash >>> 12) & 0x3FFFFFF));
  }

  /** Returns the totals in the newest run that holds the account. */
  Totals getStoredTotals(int rank) {
    int run = 0;
    while (!isInRun(rank, run)) {
      run++;
    }
    return getTotalsInRun(rank, run);
  }

  private long hashEntry(int rank, int run) {
    return HashCommon.murmurHash3(~seed + ((long) run << 32) + rank);
  }

  /** Integrates the probability of at least one event over all ranks. */
  private double estimateEntries(double intensity) {
    int stepCount = 1_000;
    double entryCount = 0;
    for (int step = 0; step < stepCount; step++) {
      double offsetRank = RANK_OFFSET * Math.exp((step + 0.5) / stepCount * logRange);
      entryCount -= Math.expm1(-intensity / offsetRank) * offsetRank * logRange / stepCount;
    }
    return entryCount;
  }
}

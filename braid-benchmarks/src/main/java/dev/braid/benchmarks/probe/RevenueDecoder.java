package dev.braid.benchmarks.probe;

import dev.braid.cli.pollenfeed.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Decodes the hottest key, whose events are included out of order because they pass through all
 * sources and several partial tasks. Its probes are payments, and its other amounts are zero, so a
 * row's revenue is the sum of the included probes' amounts:
 *
 * <pre>
 * bits 63..20  a random signed 32-bit number, which confirms a candidate set
 * bits 19..0   only bit (sequence mod 20) is set
 * </pre>
 *
 * <p>Among 20 consecutive probes, the low bits of a rise in revenue name the included ones. The
 * decoder tries every such window, with none or with all of the older pending probes. A row that
 * fits no candidate includes nothing, which can only overstate staleness.
 */
final class RevenueDecoder implements InclusionDecoder {
  private static final int WINDOW_SIZE = 20;
  private static final long TAG_MASK = (1L << WINDOW_SIZE) - 1;

  private final List<Probe> pendingProbes = new ArrayList<>();
  private long pendingSum;
  private long includedSum;
  private long lastRevenue;

  /** Returns the amount of the key's probe number {@code sequence}. */
  static long createAmount(long sequence, RandomGenerator random) {
    return (long) random.nextInt() << WINDOW_SIZE | 1L << (sequence % WINDOW_SIZE);
  }

  @Override
  public void addProbe(Probe probe) {
    pendingProbes.add(probe);
    pendingSum += getAmount(probe);
  }

  @Override
  public List<Probe> decodeRow(Row row) {
    if (row.revenueCents() == lastRevenue) {
      return List.of();
    }
    lastRevenue = row.revenueCents();
    long rise = row.revenueCents() - includedSum;
    long olderSum = pendingSum;
    // The newest window comes first, because it is the usual one behind a long outage.
    for (int start = pendingProbes.size() - 1; start >= 0; start--) {
      olderSum -= getAmount(pendingProbes.get(start));
      List<Probe> included = matchWindow(start, rise);
      if (included.isEmpty()) {
        included = matchWindow(start, rise - olderSum);
        if (!included.isEmpty()) {
          included.addAll(pendingProbes.subList(0, start));
        }
      }
      if (!included.isEmpty()) {
        pendingProbes.removeAll(new HashSet<>(included));
        pendingSum -= rise;
        includedSum += rise;
        return included;
      }
    }
    return List.of();
  }

  @Override
  public int getPendingCount() {
    return pendingProbes.size();
  }

  /** Returns the probes from {@code start} on whose amounts add up to {@code sum}, or none. */
  private List<Probe> matchWindow(int start, long sum) {
    List<Probe> matches = new ArrayList<>();
    long remainder = sum;
    for (int index = start; index < Math.min(pendingProbes.size(), start + WINDOW_SIZE); index++) {
      Probe probe = pendingProbes.get(index);
      if ((remainder & getAmount(probe) & TAG_MASK) != 0) {
        remainder -= getAmount(probe);
        matches.add(probe);
      }
    }
    return remainder == 0 ? matches : List.of();
  }

  private static long getAmount(Probe probe) {
    return probe.getEvent().amountCents();
  }
}

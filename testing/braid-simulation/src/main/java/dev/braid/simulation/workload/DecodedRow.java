package dev.braid.simulation.workload;

import dev.braid.core.plan.RowLayout;
import java.util.BitSet;

/**
 * A row of an {@link IdentityJob}, as sets of indexes into its key's events.
 *
 * @param events the events that the row counts
 * @param repeatedEvents those of them that it counts more than once
 */
public record DecodedRow(long version, BitSet events, BitSet repeatedEvents) {
  /** An erased key's read, or its tombstone. */
  public static final DecodedRow ERASED =
      new DecodedRow(RowLayout.ERASED_VERSION, new BitSet(), new BitSet());

  public boolean isErased() {
    return version == RowLayout.ERASED_VERSION;
  }

  static DecodedRow ofSums(long version, long[] sums) {
    BitSet events = new BitSet();
    BitSet repeatedEvents = new BitSet();
    for (int sum = 0; sum < sums.length; sum++) {
      for (long bits = sums[sum]; bits != 0; bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        int event = sum * IdentityJob.EVENTS_PER_SUM + bit / 2;
        events.set(event);
        if (bit % 2 == 1) {
          repeatedEvents.set(event);
        }
      }
    }
    return new DecodedRow(version, events, repeatedEvents);
  }

  /** Returns the events of {@code other} that this row does not count. */
  public BitSet findMissingEvents(BitSet other) {
    BitSet missing = (BitSet) other.clone();
    missing.andNot(events);
    return missing;
  }
}

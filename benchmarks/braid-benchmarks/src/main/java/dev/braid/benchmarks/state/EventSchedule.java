package dev.braid.benchmarks.state;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;

/** All events that a run may send, computed beforehand, and linked by account. Immutable. */
final class EventSchedule {
  /** Above every event's index. */
  static final int NO_EVENT = Integer.MAX_VALUE;

  private static final int ACTIVE_SECONDS = 60;

  private final int eventsPerSecond;
  private final int[] ranks;
  private final int[] ordinals;
  private final int[] nextEvents;
  private final Int2IntOpenHashMap firstEvents = new Int2IntOpenHashMap();
  private final BitSet activeAccounts = new BitSet();

  /** The first fault is due together with the event {@code faultIndex}. */
  EventSchedule(
      Accounts accounts,
      long seed,
      int eventsPerSecond,
      double hotShare,
      int eventCount,
      int faultIndex) {
    this.eventsPerSecond = eventsPerSecond;
    SplittableRandom random = new SplittableRandom(seed);
    ranks =
        random
            .doubles(eventCount)
            .mapToInt(uniform -> accounts.selectRank(uniform, hotShare))
            .toArray();
    nextEvents = new int[eventCount];
    firstEvents.defaultReturnValue(NO_EVENT);
    for (int index = eventCount - 1; index >= 0; index--) {
      nextEvents[index] = firstEvents.put(ranks[index], index);
    }
    ordinals = new int[eventCount];
    Arrays.fill(ordinals, 1);
    for (int index = 0; index < eventCount; index++) {
      if (nextEvents[index] != NO_EVENT) {
        ordinals[nextEvents[index]] = ordinals[index] + 1;
      }
    }
    for (int index = Math.max(0, faultIndex - ACTIVE_SECONDS * eventsPerSecond);
        index < faultIndex;
        index++) {
      activeAccounts.set(ranks[index]);
    }
  }

  int getEventsPerSecond() {
    return eventsPerSecond;
  }

  int getEventCount() {
    return ranks.length;
  }

  int getRank(int index) {
    return ranks[index];
  }

  /** Returns the number of the account's events up to and including this one. */
  int getOrdinal(int index) {
    return ordinals[index];
  }

  int findFirstEvent(int rank) {
    return firstEvents.get(rank);
  }

  /** Returns the next event of the same account, or {@link #NO_EVENT}. */
  int findNextEvent(int index) {
    return nextEvents[index];
  }

  /** Returns how many of the first {@code eventCount} events belong to the account. */
  int countEvents(int rank, int eventCount) {
    int count = 0;
    for (int index = findFirstEvent(rank); index < eventCount; index = nextEvents[index]) {
      count++;
    }
    return count;
  }

  /** Returns whether the account has an event in the 60 s before the first fault. */
  boolean isActive(int rank) {
    return activeAccounts.get(rank);
  }

  /** Returns whether the event follows an earlier one of an active account. */
  boolean isActiveEvent(int index) {
    return ordinals[index] > 1 && isActive(ranks[index]);
  }
}

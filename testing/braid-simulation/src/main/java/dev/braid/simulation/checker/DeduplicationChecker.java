package dev.braid.simulation.checker;

import dev.braid.simulation.runtime.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * R17: the result topic gets every id, as the unchanged value of one of its records. It gets an id
 * again only with a record that was acknowledged more than the retention after the written one.
 */
public final class DeduplicationChecker {
  private record Copy(String id, long acknowledgedMillis) {}

  private final long retentionMillis;
  private final LongSupplier wallErrorRangeMillis;
  private final Map<String, Copy> copiesByValue = new HashMap<>();
  private final Map<String, Copy> lastWrittenById = new HashMap<>();
  private final Set<String> writtenValues = new HashSet<>();
  private final TreeSet<String> missingIds = new TreeSet<>();

  public DeduplicationChecker(long retentionMillis, LongSupplier wallErrorRangeMillis) {
    this.retentionMillis = retentionMillis;
    this.wallErrorRangeMillis = wallErrorRangeMillis;
  }

  /** {@code value} must differ from that of all other records. */
  public void recordCopy(String id, String value, long acknowledgedMillis) {
    copiesByValue.put(value, new Copy(id, acknowledgedMillis));
    if (!lastWrittenById.containsKey(id)) {
      missingIds.add(id);
    }
  }

  /** Returns whether the topic has had the id before. */
  public boolean checkResult(String id, String value) {
    Copy copy = copiesByValue.get(value);
    if (copy == null || !copy.id.equals(id)) {
      throw createViolation("id " + id + " has the value " + value + ", which no record of it has");
    }
    if (!writtenValues.add(value)) {
      throw createViolation("the record " + value + " was written twice");
    }
    missingIds.remove(id);
    Copy previous = lastWrittenById.put(id, copy);
    if (previous == null) {
      return false;
    }
    long distanceMillis = copy.acknowledgedMillis - previous.acknowledgedMillis;
    // No node can detect an error that a worker shares with a majority of the coordinators.
    if (distanceMillis < retentionMillis - wallErrorRangeMillis.getAsLong() - 1) {
      throw createViolation(
          "the record %s was written, although it follows a written one by only %d ms"
              .formatted(value, distanceMillis));
    }
    return true;
  }

  /** Returns the violation that the ids outside the topic amount to if they stay so, or null. */
  public @Nullable Violation findOmission() {
    return missingIds.isEmpty()
        ? null
        : createViolation(
            missingIds.size() + " ids were not written, such as " + missingIds.first());
  }

  private static Violation createViolation(String message) {
    return new Violation(DeduplicationChecker.class, message);
  }
}

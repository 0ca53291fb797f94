package dev.braid.benchmarks.soak;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * The version and a linear checksum of each key's row, in 12 bytes. One thread writes, and any may
 * read the event count.
 */
final class RowChecksums {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int[] versions;
  private final long[] checksums;
  private final AtomicLong eventCount = new AtomicLong();

  RowChecksums(int keyCount) {
    versions = new int[keyCount];
    checksums = new long[keyCount];
  }

  int getKeyCount() {
    return versions.length;
  }

  /** Returns the sum of all versions. */
  long getEventCount() {
    return eventCount.get();
  }

  void addEvent(int key, String type, long amountCents) {
    versions[key]++;
    checksums[key] +=
        switch (type) {
          case "click" -> computeChecksum(1, 0, 0, 0);
          case "cart" -> computeChecksum(0, 1, 0, 0);
          default -> computeChecksum(0, 0, 1, amountCents);
        };
    eventCount.incrementAndGet();
  }

  /** Replaces the key's row, and returns whether its version has risen. */
  boolean replaceRow(int key, JsonNode row) {
    int addedCount = row.path("version").asInt() - versions[key];
    versions[key] += addedCount;
    checksums[key] =
        computeChecksum(
            row.path("clicks").asLong(),
            row.path("carts").asLong(),
            row.path("payments").asLong(),
            row.path("revenue_cents").asLong());
    eventCount.addAndGet(addedCount);
    return addedCount > 0;
  }

  long countRows() {
    return IntStream.of(versions).filter(version -> version > 0).count();
  }

  long countDifferences(RowChecksums other) {
    return IntStream.range(0, versions.length)
        .filter(
            key -> versions[key] != other.versions[key] || checksums[key] != other.checksums[key])
        .count();
  }

  private static long computeChecksum(long clicks, long carts, long payments, long revenueCents) {
    return ((clicks * MULTIPLIER + carts) * MULTIPLIER + payments) * MULTIPLIER + revenueCents;
  }
}

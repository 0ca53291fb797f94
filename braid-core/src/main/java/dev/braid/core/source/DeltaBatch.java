package dev.braid.core.source;

import dev.braid.base.bytes.ByteReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The combined deltas of the offsets {@code [fromOffset, toOffset)}, with one section for each
 * receiver that has any. It is immutable.
 *
 * @param receivers the receiver of each section, ascending
 * @param sectionStarts where each section starts in {@code bytes}, and where the last one ends. An
 *     empty section was discarded.
 */
public record DeltaBatch(
    long fromOffset, long toOffset, int[] receivers, int[] sectionStarts, byte[] bytes) {
  private static final int OVERHEAD_BYTES = 160;

  /** In a heap of up to 2 GiB, G1 gives an array of half this size or more whole regions. */
  private static final int REGION_BYTES = 1 << 20;

  /** Returns the receiver's section, or a negative number if it has no deltas here. */
  public int findSection(int receiver) {
    return Arrays.binarySearch(receivers, receiver);
  }

  public ByteReader openSection(int section) {
    return new ByteReader(
        bytes, sectionStarts[section], sectionStarts[section + 1] - sectionStarts[section]);
  }

  /**
   * A combined section cannot be divided, so a cursor inside the batch is served only if it has
   * none.
   */
  boolean canServe(int receiver, long cursor) {
    if (cursor != fromOffset) {
      return cursor > fromOffset && cursor < toOffset && findSection(receiver) < 0;
    }
    int section = findSection(receiver);
    return section < 0 || getSectionBytes(section) > 0;
  }

  /** Returns a copy in which the sections of the receivers outside {@code isKept} are discarded. */
  DeltaBatch retainSections(IntPredicate isKept) {
    int[] keptStarts = new int[sectionStarts.length];
    for (int section = 0; section < receivers.length; section++) {
      keptStarts[section + 1] =
          keptStarts[section] + (isKept.test(receivers[section]) ? getSectionBytes(section) : 0);
    }
    byte[] keptBytes = new byte[keptStarts[receivers.length]];
    for (int section = 0; section < receivers.length; section++) {
      int length = keptStarts[section + 1] - keptStarts[section];
      System.arraycopy(bytes, sectionStarts[section], keptBytes, keptStarts[section], length);
    }
    return new DeltaBatch(fromOffset, toOffset, receivers, keptStarts, keptBytes);
  }

  /**
   * Returns a copy that serves none of the ascending {@code omitted}, even those without deltas.
   */
  DeltaBatch discardSections(int[] omitted) {
    int[] allReceivers =
        IntStream.concat(Arrays.stream(receivers), Arrays.stream(omitted))
            .sorted()
            .distinct()
            .toArray();
    int[] starts = new int[allReceivers.length + 1];
    for (int index = 0, section = 0; index < allReceivers.length; index++) {
      section += section < receivers.length && receivers[section] == allReceivers[index] ? 1 : 0;
      starts[index + 1] = sectionStarts[section];
    }
    return new DeltaBatch(fromOffset, toOffset, allReceivers, starts, bytes)
        .retainSections(receiver -> Arrays.binarySearch(omitted, receiver) < 0);
  }

  public long getMemoryBytes() {
    long paddingBytes =
        bytes.length < REGION_BYTES / 2 ? 0 : Math.floorMod(-bytes.length, REGION_BYTES);
    return OVERHEAD_BYTES + paddingBytes + bytes.length + 2L * Integer.BYTES * receivers.length;
  }

  static long sumMemoryBytes(List<DeltaBatch> batches) {
    return batches.stream().mapToLong(DeltaBatch::getMemoryBytes).sum();
  }

  private int getSectionBytes(int section) {
    return sectionStarts[section + 1] - sectionStarts[section];
  }
}

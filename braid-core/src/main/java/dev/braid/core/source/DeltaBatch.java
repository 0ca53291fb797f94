package dev.braid.core.source;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The combined deltas of the offsets {@code [fromOffset, toOffset)}, with one section for each
 * receiver that has any. It is immutable.
 *
 * @param receivers the receiver of each section, ascending
 * @param sectionStarts where each section starts in {@code bytes}, and where the last one ends. An
 *     empty section was discarded.
 * @param entryIndex null if all entries are combined
 */
public record DeltaBatch(
    long fromOffset,
    long toOffset,
    int[] receivers,
    int[] sectionStarts,
    byte[] bytes,
    @Nullable EntryIndex entryIndex) {
  private static final int OVERHEAD_BYTES = 160;

  /** In a heap of up to 2 GiB, G1 gives an array of half this size or more whole regions. */
  private static final int REGION_BYTES = 1 << 20;

  DeltaBatch(long fromOffset, long toOffset, int[] receivers, int[] sectionStarts, byte[] bytes) {
    this(fromOffset, toOffset, receivers, sectionStarts, bytes, null);
  }

  /** Returns the receiver's section, or a negative number if it has no deltas here. */
  public int findSection(int receiver) {
    return Arrays.binarySearch(receivers, receiver);
  }

  public ByteReader openSection(int section) {
    return new ByteReader(
        bytes, sectionStarts[section], sectionStarts[section + 1] - sectionStarts[section]);
  }

  /**
   * A combined entry cannot be divided, so a cursor inside the batch is served only if its section
   * has none.
   */
  boolean canServe(int receiver, long cursor) {
    if (cursor != fromOffset) {
      return cursor > fromOffset && cursor < toOffset && isDivisible(findSection(receiver));
    }
    int section = findSection(receiver);
    return section < 0 || getSectionBytes(section) > 0;
  }

  /** Appends the receiver's deltas from {@code cursor} on, which the batch {@link #canServe}. */
  void copyDeltas(int receiver, long cursor, ByteWriter target) {
    int section = findSection(receiver);
    if (section < 0) {
      return;
    }
    if (cursor == fromOffset) {
      EntryCodec.copyEntries(openSection(section), target);
    } else {
      Objects.requireNonNull(entryIndex)
          .copyEntries(bytes, sectionStarts[section], sectionStarts[section + 1], cursor, target);
    }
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
    return OVERHEAD_BYTES
        + paddingBytes
        + bytes.length
        + 2L * Integer.BYTES * receivers.length
        + (entryIndex == null ? 0 : entryIndex.getMemoryBytes());
  }

  static long sumMemoryBytes(List<DeltaBatch> batches) {
    return batches.stream().mapToLong(DeltaBatch::getMemoryBytes).sum();
  }

  private boolean isDivisible(int section) {
    return section < 0
        || (entryIndex != null
            && entryIndex.isDivisible(sectionStarts[section], sectionStarts[section + 1]));
  }

  private int getSectionBytes(int section) {
    return sectionStarts[section + 1] - sectionStarts[section];
  }
}

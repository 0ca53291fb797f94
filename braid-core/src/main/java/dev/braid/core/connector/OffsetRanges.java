package dev.braid.core.connector;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An immutable set of offsets in each result partition of one sink task. */
public final class OffsetRanges {
  /** The empty set, for any number of partitions. */
  public static final OffsetRanges NONE = new OffsetRanges(new long[0][]);

  private static final long[] NO_BOUNDS = new long[0];

  /** For each partition, the start and the exclusive end of each range, in ascending order. */
  private final long[][] bounds;

  private OffsetRanges(long[][] bounds) {
    this.bounds = bounds;
  }

  /** Returns the offsets {@code [fromOffsets, toOffsets)} of each partition. */
  public static OffsetRanges ofRange(long[] fromOffsets, long[] toOffsets) {
    long[][] bounds = new long[toOffsets.length][];
    Arrays.setAll(
        bounds,
        index ->
            fromOffsets[index] < toOffsets[index]
                ? new long[] {fromOffsets[index], toOffsets[index]}
                : NO_BOUNDS);
    return new OffsetRanges(bounds);
  }

  /** Returns all offsets before {@code toOffsets}. */
  public static OffsetRanges ofPrefix(long[] toOffsets) {
    return ofRange(new long[toOffsets.length], toOffsets);
  }

  public static OffsetRanges readFrom(ByteReader reader) {
    long[][] bounds = new long[reader.readCount()][];
    Arrays.setAll(bounds, index -> reader.readSizedWords());
    return bounds.length == 0 ? NONE : new OffsetRanges(bounds);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(bounds.length);
    for (long[] partitionBounds : bounds) {
      writer.writeSizedWords(partitionBounds);
    }
  }

  public boolean isEmpty() {
    return Arrays.stream(bounds).allMatch(partitionBounds -> partitionBounds.length == 0);
  }

  /** Returns the number of offsets in all partitions, which can exceed the range of a long. */
  public double countOffsets() {
    double offsetCount = 0;
    for (long[] partitionBounds : bounds) {
      for (int index = 0; index < partitionBounds.length; index += 2) {
        offsetCount += (double) (partitionBounds[index + 1] - partitionBounds[index]);
      }
    }
    return offsetCount;
  }

  public boolean containsRanges(OffsetRanges other) {
    return other.subtractRanges(this).isEmpty();
  }

  /** Like {@link #containsRanges} for one range, without allocating. */
  public boolean containsRange(long[] fromOffsets, long[] toOffsets) {
    for (int index = 0; index < toOffsets.length; index++) {
      long[] partitionBounds = getBounds(index);
      int boundCount = countBoundsThrough(partitionBounds, fromOffsets[index]);
      if (fromOffsets[index] < toOffsets[index]
          && (boundCount % 2 == 0 || partitionBounds[boundCount] < toOffsets[index])) {
        return false;
      }
    }
    return true;
  }

  public OffsetRanges addRanges(OffsetRanges other) {
    return combineRanges(other, (isInThis, isInOther) -> isInThis || isInOther);
  }

  public OffsetRanges subtractRanges(OffsetRanges other) {
    return combineRanges(other, (isInThis, isInOther) -> isInThis && !isInOther);
  }

  /**
   * Adds the offsets between each partition's first range, if it has one, and {@code toOffsets}.
   */
  public OffsetRanges extendFirstRanges(long[] toOffsets) {
    long[] fromOffsets = new long[toOffsets.length];
    Arrays.setAll(
        fromOffsets,
        index -> getBounds(index).length == 0 ? toOffsets[index] : getBounds(index)[0]);
    return addRanges(ofRange(fromOffsets, toOffsets));
  }

  /** Returns whether, in each partition, all offsets are higher than those of {@code other}. */
  public boolean followsRanges(OffsetRanges other) {
    return IntStream.range(0, bounds.length)
        .allMatch(
            index ->
                bounds[index].length == 0
                    || Arrays.stream(other.getBounds(index))
                        .allMatch(bound -> bound <= bounds[index][0]));
  }

  /** Returns the start of each partition's first range, or 0 if it has none. */
  public long[] getFirstStartOffsets() {
    return listBounds(0);
  }

  /** Returns the end of each partition's first range, or 0 if it has none. */
  public long[] getFirstEndOffsets() {
    return listBounds(1);
  }

  /** Returns the {@code maxRangeCount} longest ranges of each partition. */
  public OffsetRanges selectLongestRanges(int maxRangeCount) {
    return new OffsetRanges(
        Arrays.stream(bounds)
            .map(
                all ->
                    IntStream.range(0, all.length / 2)
                        .mapToObj(range -> Arrays.copyOfRange(all, 2 * range, 2 * range + 2))
                        .sorted(Comparator.comparingLong(range -> range[0] - range[1]))
                        .limit(maxRangeCount)
                        .flatMapToLong(Arrays::stream)
                        .sorted()
                        .toArray())
            .toArray(long[][]::new));
  }

  private long[] listBounds(int boundIndex) {
    return Arrays.stream(bounds).mapToLong(all -> all.length == 0 ? 0 : all[boundIndex]).toArray();
  }

  private OffsetRanges combineRanges(OffsetRanges other, BiPredicate<Boolean, Boolean> operator) {
    long[][] combined = new long[Math.max(bounds.length, other.bounds.length)][];
    for (int index = 0; index < combined.length; index++) {
      long[] left = getBounds(index);
      long[] right = other.getBounds(index);
      LongArrayList result = new LongArrayList();
      for (long offset :
          LongStream.concat(Arrays.stream(left), Arrays.stream(right)).sorted().toArray()) {
        boolean isRangeOpen = result.size() % 2 == 1;
        if (operator.test(containsOffset(left, offset), containsOffset(right, offset))
            != isRangeOpen) {
          result.add(offset);
        }
      }
      combined[index] = result.toLongArray();
    }
    return new OffsetRanges(combined);
  }

  private long[] getBounds(int index) {
    return index < bounds.length ? bounds[index] : NO_BOUNDS;
  }

  /** An offset is in a range if an odd number of bounds is at most that offset. */
  private static boolean containsOffset(long[] partitionBounds, long offset) {
    return countBoundsThrough(partitionBounds, offset) % 2 == 1;
  }

  private static int countBoundsThrough(long[] partitionBounds, long offset) {
    int index = Arrays.binarySearch(partitionBounds, offset);
    return index >= 0 ? index + 1 : ~index;
  }
}

package dev.braid.core.routing;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The hot sets of consecutive blocks. A run of blocks with the same keys has one entry. The history
 * may have gaps, which {@link #trimSets} leaves.
 */
public final class HotSetHistory {
  /** The entry at which a gap begins. It is the only one without views. */
  private static final HotSet GAP = new HotSet(new long[0][]);

  /** Bounds what the hot sets that only a backup needs add to each checkpoint of a source. */
  private static final int MAX_BACKUP_SET_COUNT = 512;

  private final NavigableMap<Long, HotSet> setsByFirstBlock;

  private HotSetHistory(NavigableMap<Long, HotSet> setsByFirstBlock) {
    this.setsByFirstBlock = setsByFirstBlock;
  }

  /** Returns a history that starts with no hot key in {@code firstBlock}. */
  static HotSetHistory startAt(long firstBlock, int viewCount) {
    return new HotSetHistory(new TreeMap<>(Map.of(firstBlock, HotSet.createEmpty(viewCount))));
  }

  /** Returns a history that has no hot set. */
  public static HotSetHistory createEmpty() {
    return new HotSetHistory(new TreeMap<>());
  }

  public HotSet getHotSet(long block) {
    return findRun(block).getValue();
  }

  public boolean hasHotSet(long block) {
    Map.Entry<Long, HotSet> run = setsByFirstBlock.floorEntry(block);
    return run != null && !isGap(run.getValue());
  }

  /** Returns the first block from {@code block} on whose hot set is missing, if there is one. */
  public OptionalLong findMissingBlock(long block) {
    return hasHotSet(block)
        ? setsByFirstBlock.tailMap(block).entrySet().stream()
            .filter(run -> isGap(run.getValue()))
            .mapToLong(Map.Entry::getKey)
            .findFirst()
        : OptionalLong.of(block);
  }

  /**
   * Returns an independent copy that covers at least the blocks from {@code firstBlock} to {@code
   * lastBlock}.
   */
  public HotSetHistory copyRange(long firstBlock, long lastBlock) {
    return new HotSetHistory(
        new TreeMap<>(
            setsByFirstBlock.subMap(findRun(firstBlock).getKey(), true, lastBlock, true)));
  }

  /** Returns an independent copy in which all hot sets after {@code lastBlock} are missing. */
  public HotSetHistory copyThrough(long lastBlock) {
    NavigableMap<Long, HotSet> sets = new TreeMap<>(setsByFirstBlock.headMap(lastBlock, true));
    sets.put(lastBlock + 1, GAP);
    return new HotSetHistory(sets);
  }

  HotSetHistory copyAll() {
    return new HotSetHistory(new TreeMap<>(setsByFirstBlock));
  }

  public void discardBefore(long block) {
    setsByFirstBlock
        .headMap(Objects.requireNonNullElse(setsByFirstBlock.floorKey(block), block))
        .clear();
  }

  /**
   * Discards the hot sets before {@code startBlock}, and the oldest beyond about {@code
   * maxSetCount}. Those of each given block and the next one stay, because Kafka may have deleted
   * records that they derive from, and so does the newest.
   *
   * @param startBlock the block of Kafka's first record, from which a backup may be replayed
   * @param trimBlock the first block that a replay from a retained checkpoint may need
   */
  public void trimSets(long startBlock, long trimBlock, int maxSetCount) {
    discardBefore(startBlock);
    int excessCount =
        Math.max(
            setsByFirstBlock.size() - maxSetCount,
            setsByFirstBlock.headMap(trimBlock).size() - MAX_BACKUP_SET_COUNT);
    removeSets(startBlock, trimBlock, excessCount);
    removeSets(trimBlock, Long.MAX_VALUE, setsByFirstBlock.size() - maxSetCount);
  }

  /**
   * Removes up to {@code setCount} entries, oldest first. The hot sets of {@code firstBlock}, the
   * next block and {@code lastBlock} stay.
   */
  private void removeSets(long firstBlock, long lastBlock, int setCount) {
    Long gapBlock = setsByFirstBlock.higherKey(firstBlock + 1);
    long keptBlock = Objects.requireNonNullElse(setsByFirstBlock.floorKey(lastBlock), firstBlock);
    for (int removedCount = 0; gapBlock != null && removedCount < setCount; removedCount++) {
      Long nextBlock = setsByFirstBlock.higherKey(gapBlock);
      if (nextBlock == null || nextBlock >= keptBlock) {
        return;
      }
      setsByFirstBlock.remove(nextBlock);
      setsByFirstBlock.put(gapBlock, GAP);
    }
  }

  void append(long block, HotSet hotSet) {
    if (!hotSet.hasSameKeys(getHotSet(block))) {
      setsByFirstBlock.put(block, hotSet);
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(setsByFirstBlock.size());
    setsByFirstBlock.forEach(
        (block, hotSet) -> {
          writer.writeVarLong(block);
          writer.writeBoolean(isGap(hotSet));
          hotSet.writeTo(writer);
        });
  }

  public static HotSetHistory readFrom(ByteReader reader, int viewCount) {
    NavigableMap<Long, HotSet> sets = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      sets.put(
          reader.readVarLong(), reader.readBoolean() ? GAP : HotSet.readFrom(reader, viewCount));
    }
    return new HotSetHistory(sets);
  }

  private static boolean isGap(HotSet hotSet) {
    return hotSet.hasSameKeys(GAP);
  }

  private Map.Entry<Long, HotSet> findRun(long block) {
    Map.Entry<Long, HotSet> run = setsByFirstBlock.floorEntry(block);
    if (run == null || isGap(run.getValue())) {
      throw new IllegalStateException("the hot set of block " + block + " was discarded");
    }
    return run;
  }
}

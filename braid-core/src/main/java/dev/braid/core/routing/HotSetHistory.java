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

  /** Bounds the hot sets below the trim offset that no backup's cursor pins. */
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

  /** Returns whether no hot set from {@code startBlock} on is missing or due to be discarded. */
  public boolean isCompleteAndWithinLimits(long startBlock, int maxSetCount) {
    return setsByFirstBlock.size() <= Math.min(maxSetCount, MAX_BACKUP_SET_COUNT)
        && findMissingBlock(startBlock).isEmpty();
  }

  /**
   * Discards the hot sets before {@code startBlock}, and the oldest beyond about {@code
   * maxSetCount}. Those of each given block and the next one stay, because Kafka may have deleted
   * records that they derive from, and so does the newest.
   *
   * @param startBlock the block of Kafka's first record, from which a backup may be replayed
   * @param trimBlock the first block that a replay from a retained checkpoint may need
   * @param pinned the blocks whose hot sets stay in addition to {@code maxSetCount}
   */
  public void trimSets(long startBlock, long trimBlock, int maxSetCount, PinnedBlocks pinned) {
    discardBefore(startBlock);
    // A gap can follow each pinned hot set.
    int pinnedEntryCount =
        setsByFirstBlock.headMap(pinned.prefixEndBlock()).size() + 2 * pinned.blocks().size();
    int maxEntryCount = maxSetCount + pinnedEntryCount;
    int excessCount =
        Math.max(
            setsByFirstBlock.size() - maxEntryCount,
            setsByFirstBlock.headMap(trimBlock).size() - MAX_BACKUP_SET_COUNT - pinnedEntryCount);
    removeSets(startBlock, trimBlock, excessCount, pinned);
    removeSets(trimBlock, Long.MAX_VALUE, setsByFirstBlock.size() - maxEntryCount, pinned);
  }

  /**
   * Removes up to {@code setCount} entries, oldest first. The hot sets of {@code firstBlock}, the
   * next block, {@code lastBlock} and the {@code pinned} blocks stay.
   */
  private void removeSets(long firstBlock, long lastBlock, int setCount, PinnedBlocks pinned) {
    Long gapBlock = setsByFirstBlock.higherKey(firstBlock + 1);
    long keptBlock = Objects.requireNonNullElse(setsByFirstBlock.floorKey(lastBlock), firstBlock);
    int removedCount = 0;
    while (gapBlock != null && removedCount < setCount) {
      Long nextBlock = setsByFirstBlock.higherKey(gapBlock);
      if (nextBlock == null || nextBlock >= keptBlock) {
        return;
      }
      if (isPinned(gapBlock, pinned) || isPinned(nextBlock, pinned)) {
        gapBlock = nextBlock;
      } else {
        setsByFirstBlock.remove(nextBlock);
        setsByFirstBlock.put(gapBlock, GAP);
        removedCount++;
      }
    }
  }

  private boolean isPinned(long entryBlock, PinnedBlocks pinned) {
    long endBlock =
        Objects.requireNonNullElse(setsByFirstBlock.higherKey(entryBlock), Long.MAX_VALUE);
    return hasHotSet(entryBlock) && pinned.overlapsRange(entryBlock, endBlock);
  }

  /** Adds the hot set of {@code block}, which must be missing. */
  public void insertHotSet(long block, HotSet hotSet) {
    if (hasHotSet(block)) {
      throw new IllegalStateException("the hot set of block " + block + " is not missing");
    }
    setsByFirstBlock.put(block, hotSet);
    setsByFirstBlock.putIfAbsent(block + 1, GAP);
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

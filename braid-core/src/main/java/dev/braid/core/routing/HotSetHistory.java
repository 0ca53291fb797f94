package dev.braid.core.routing;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The hot sets of consecutive blocks. A run of blocks with the same keys has one entry. */
public final class HotSetHistory {
  private final NavigableMap<Long, HotSet> setsByFirstBlock;

  private HotSetHistory(NavigableMap<Long, HotSet> setsByFirstBlock) {
    this.setsByFirstBlock = setsByFirstBlock;
  }

  /** Returns a history that starts with no hot key in {@code firstBlock}. */
  static HotSetHistory startAt(long firstBlock, int viewCount) {
    return new HotSetHistory(new TreeMap<>(Map.of(firstBlock, new HotSet(new long[viewCount][0]))));
  }

  public HotSet getHotSet(long block) {
    return findRun(block).getValue();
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

  public void discardBefore(long block) {
    setsByFirstBlock.headMap(findRun(block).getKey()).clear();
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
          hotSet.writeTo(writer);
        });
  }

  static HotSetHistory readFrom(ByteReader reader, int viewCount) {
    NavigableMap<Long, HotSet> sets = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      sets.put(reader.readVarLong(), HotSet.readFrom(reader, viewCount));
    }
    return new HotSetHistory(sets);
  }

  private Map.Entry<Long, HotSet> findRun(long block) {
    Map.Entry<Long, HotSet> run = setsByFirstBlock.floorEntry(block);
    if (run == null) {
      throw new IllegalStateException("the hot set of block " + block + " was discarded");
    }
    return run;
  }
}

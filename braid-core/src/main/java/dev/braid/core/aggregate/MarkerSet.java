package dev.braid.core.aggregate;

import dev.braid.core.metadata.StoredMarkers;
import dev.braid.core.metadata.StoredMarkers.Entry;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/** The markers that the rows of one partial task do not cover yet. */
final class MarkerSet {
  static final long ALL_KEYS = StoredMarkers.ALL_KEYS;

  private final Long2ObjectMap<Int2LongMap> endOffsetsByKey = new Long2ObjectOpenHashMap<>(0);
  private int entryCount;

  boolean isEmpty() {
    return entryCount == 0;
  }

  boolean containsKey(long keyHash) {
    return endOffsetsByKey.containsKey(keyHash) || endOffsetsByKey.containsKey(ALL_KEYS);
  }

  int getEntryCount() {
    return entryCount;
  }

  LongSet copyKeyHashes() {
    return new LongOpenHashSet(endOffsetsByKey.keySet());
  }

  List<Entry> listEntries() {
    List<Entry> entries = new ArrayList<>(entryCount);
    endOffsetsByKey.forEach(
        (keyHash, endOffsets) ->
            endOffsets.forEach(
                (partition, endOffset) -> entries.add(new Entry(keyHash, partition, endOffset))));
    return entries;
  }

  /** Of two entries for one key and partition, the set keeps the one with the higher offset. */
  void addEntry(Entry entry) {
    Int2LongMap endOffsets =
        endOffsetsByKey.computeIfAbsent(entry.keyHash(), unused -> new Int2LongOpenHashMap(1));
    entryCount += endOffsets.containsKey(entry.partition()) ? 0 : 1;
    endOffsets.mergeLong(entry.partition(), entry.endOffset(), Math::max);
  }

  /** Replaces the entries by one of {@link #ALL_KEYS} for each of their partitions. */
  void widenToAllKeys() {
    for (Entry entry : removeAllEntries()) {
      addEntry(new Entry(ALL_KEYS, entry.partition(), entry.endOffset()));
    }
  }

  /** {@code cursors} lacks the partitions that the partial task does not know yet. */
  void removeCoveredEntries(long[] cursors) {
    for (Entry entry : removeAllEntries()) {
      if (entry.partition() >= cursors.length || cursors[entry.partition()] < entry.endOffset()) {
        addEntry(entry);
      }
    }
  }

  private List<Entry> removeAllEntries() {
    List<Entry> entries = listEntries();
    endOffsetsByKey.clear();
    entryCount = 0;
    return entries;
  }
}

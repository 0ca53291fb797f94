package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * The totals of an owner's slots (R9). The slots themselves are in its rows.
 *
 * @param resetCounts for each candidate, how often a repair has reset it
 * @param keyCount the number of keys that have a slot
 * @param windowCounts with a retention, the sum of each candidate's slot versions, and then the
 *     number of keys
 * @param baseSealMillis for each earlier job that has had these rows, oldest first, the seal of the
 *     checkpoint from which the next one started
 */
public record StoredSlots(
    long[] resetCounts, long keyCount, StoredWindowCounts windowCounts, long[] baseSealMillis) {

  /** Creates the slots of a job that started empty. */
  public StoredSlots(long[] resetCounts, long keyCount, StoredWindowCounts windowCounts) {
    this(resetCounts, keyCount, windowCounts, new long[0]);
  }

  static StoredSlots readFrom(ByteReader reader) {
    long[] resetCounts = reader.readSizedWords();
    return new StoredSlots(
        resetCounts,
        reader.readVarLong(),
        StoredWindowCounts.readFrom(reader, resetCounts.length + 1),
        reader.readSizedWords());
  }

  void writeTo(ByteWriter writer) {
    writer.writeSizedWords(resetCounts);
    writer.writeVarLong(keyCount);
    windowCounts.writeTo(writer);
    writer.writeSizedWords(baseSealMillis);
  }
}

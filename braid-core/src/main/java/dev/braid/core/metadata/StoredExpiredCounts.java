package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.Horizon;

/**
 * The numbers from which an owner derives how many events its sealed windows have left out (R13).
 *
 * @param ownCount the events of its own deltas that expired windows have left out
 * @param includedCounts for each candidate, the sum of the versions of its removed slots
 * @param ownIncludedCount the events of its own deltas in expired windows, or {@link #UNKNOWN}
 * @param ownWindowCounts the events of its own deltas in unexpired windows
 * @param provisionalCounts the events of its own deltas that sealed, unexpired windows have left
 *     out
 * @param mergedEndMillis {@code ownWindowCounts} has only a total for the windows up to this end
 */
public record StoredExpiredCounts(
    long ownCount,
    long[] includedCounts,
    long ownIncludedCount,
    StoredWindowCounts ownWindowCounts,
    StoredWindowCounts provisionalCounts,
    long mergedEndMillis) {
  public static final long UNKNOWN = -1;

  static StoredExpiredCounts ofTotals(long ownCount, long[] includedCounts, long ownIncludedCount) {
    return new StoredExpiredCounts(
        ownCount,
        includedCounts,
        ownIncludedCount,
        StoredWindowCounts.EMPTY,
        StoredWindowCounts.EMPTY,
        Horizon.NO_TIME);
  }

  static StoredExpiredCounts readFrom(ByteReader reader) {
    return new StoredExpiredCounts(
        reader.readSignedVarLong(),
        reader.readSizedWords(),
        reader.readSignedVarLong(),
        StoredWindowCounts.readFrom(reader, 1),
        StoredWindowCounts.readFrom(reader, 1),
        reader.readSignedVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeSignedVarLong(ownCount);
    writer.writeSizedWords(includedCounts);
    writer.writeSignedVarLong(ownIncludedCount);
    ownWindowCounts.writeTo(writer);
    provisionalCounts.writeTo(writer);
    writer.writeSignedVarLong(mergedEndMillis);
  }
}

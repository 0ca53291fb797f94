package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * The expiry of an owner's windows (R13). Each time applies to the windows that end at or before
 * it.
 *
 * @param announcedMillis a later checkpoint of the same epoch may have sealed these windows
 * @param sealedMillis these windows take no more events
 * @param horizonMillis these windows have expired
 * @param maxHorizonMillis no horizon passes this time while the checkpoint is retained
 * @param isHorizonFinal whether the epoch raises its horizon no further, because a sink was added
 * @param isRestoring whether a rebuilt owner has yet to learn its horizon from its partial tasks
 * @param resultState null if the release that wrote the checkpoint did not record it
 */
public record StoredExpiry(
    long announcedMillis,
    long sealedMillis,
    long horizonMillis,
    long maxHorizonMillis,
    boolean isHorizonFinal,
    boolean isRestoring,
    StoredExpiredCounts counts,
    @Nullable StoredResultState resultState,
    WriteTimes writeTimes) {
  /**
   * No window that ends after {@code endMillis[i - 1]} had a row in a result topic before {@code
   * writeMillis[i]}.
   */
  public record WriteTimes(long[] endMillis, long[] writeMillis) {
    public static WriteTimes createInitial() {
      return new WriteTimes(new long[] {Long.MIN_VALUE}, new long[] {0});
    }

    static WriteTimes readFrom(ByteReader reader) {
      return new WriteTimes(reader.readSizedWords(), reader.readSizedWords());
    }
  }

  static StoredExpiry createInitial(int fanOut) {
    return new StoredExpiry(
        Horizon.NO_TIME,
        Horizon.NO_TIME,
        Horizon.NO_TIME,
        Horizon.NO_TIME,
        /* isHorizonFinal= */ false,
        /* isRestoring= */ false,
        StoredExpiredCounts.ofTotals(0, new long[fanOut], 0),
        StoredResultState.EMPTY,
        WriteTimes.createInitial());
  }

  static StoredExpiry readFrom(ByteReader reader) {
    return new StoredExpiry(
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        StoredExpiredCounts.readFrom(reader),
        reader.readBoolean() ? StoredResultState.readFrom(reader) : null,
        WriteTimes.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeSignedVarLong(announcedMillis);
    writer.writeSignedVarLong(sealedMillis);
    writer.writeSignedVarLong(horizonMillis);
    writer.writeSignedVarLong(maxHorizonMillis);
    writer.writeBoolean(isHorizonFinal);
    writer.writeBoolean(isRestoring);
    counts.writeTo(writer);
    writer.writeBoolean(resultState != null);
    if (resultState != null) {
      resultState.writeTo(writer);
    }
    writer.writeSizedWords(writeTimes.endMillis());
    writer.writeSizedWords(writeTimes.writeMillis());
  }
}

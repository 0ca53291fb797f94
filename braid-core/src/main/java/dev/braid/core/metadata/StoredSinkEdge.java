package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import dev.braid.state.RowPage;

/**
 * What an owner's checkpoint holds for its edge to one sink task (R10).
 *
 * @param scanOffsets the result offsets before which no unconfirmed row was written
 * @param spillIncludesAllRows whether rows without a stored mark may be unconfirmed too
 * @param markGeneration determines the value of a cleared mark
 * @param confirmedPosition the prefix of the result partitions that holds every confirmed row
 * @param settledRanges the result offsets between which all of the owner's records are confirmed
 * @param scanPosition the hash at which the running scan for spilled rows continues, or {@link
 *     RowPage#START} if there is none
 * @param laterScanOffsets the scan offsets of the rows that remain spilled after that scan
 * @param unconfirmedKeys the keys of the unconfirmed rows that are not spilled
 */
public record StoredSinkEdge(
    long[] scanOffsets,
    boolean hasSpilledRows,
    boolean spillIncludesAllRows,
    long markGeneration,
    ResultPosition confirmedPosition,
    OffsetRanges settledRanges,
    long scanPosition,
    long[] laterScanOffsets,
    KeyList unconfirmedKeys) {
  static StoredSinkEdge readFrom(ByteReader metadata) {
    return new StoredSinkEdge(
        metadata.readSizedWords(),
        metadata.readBoolean(),
        metadata.readBoolean(),
        metadata.readVarLong(),
        ResultPosition.readFrom(metadata),
        OffsetRanges.readFrom(metadata),
        metadata.readLong(),
        metadata.readSizedWords(),
        KeyList.readFrom(metadata));
  }

  void writeTo(ByteWriter metadata) {
    metadata.writeSizedWords(scanOffsets);
    metadata.writeBoolean(hasSpilledRows);
    metadata.writeBoolean(spillIncludesAllRows);
    metadata.writeVarLong(markGeneration);
    confirmedPosition.writeTo(metadata);
    settledRanges.writeTo(metadata);
    metadata.writeLong(scanPosition);
    metadata.writeSizedWords(laterScanOffsets);
    unconfirmedKeys.writeTo(metadata);
  }
}

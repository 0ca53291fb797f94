package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.JobOffsets;
import dev.braid.state.RowPage;

/**
 * What an owner's checkpoint holds for its edge to one sink task, before the unconfirmed keys.
 *
 * @param scanOffsets the result offsets before which no unconfirmed row was written
 * @param spillIncludesAllRows whether rows without a stored mark may be unconfirmed too
 * @param markGeneration determines the value of a cleared mark (see {@link SpilledRows})
 * @param confirmedPosition the prefix of the result partitions that holds every confirmed row
 * @param settledRanges see {@link SettledRanges}
 * @param scanPosition the hash at which the running scan for spilled rows continues, or {@link
 *     RowPage#START} if there is none
 * @param laterScanOffsets the scan offsets of the rows that remain spilled after that scan
 */
record StoredSinkEdge(
    long[] scanOffsets,
    boolean hasSpilledRows,
    boolean spillIncludesAllRows,
    long markGeneration,
    ResultPosition confirmedPosition,
    OffsetRanges settledRanges,
    long scanPosition,
    long[] laterScanOffsets) {
  /** The first metadata version with more than the first two components. */
  private static final int POSITION_VERSION = 3;

  /** The first metadata version with the last three components. */
  private static final int SETTLED_RANGES_VERSION = 4;

  static StoredSinkEdge readFrom(ByteReader metadata, int metadataVersion) {
    long[] scanOffsets = metadata.readSizedWords();
    boolean hasSpilledRows = metadata.readBoolean();
    if (metadataVersion < POSITION_VERSION) {
      // Without leader epochs, a partition that has lost records and regrown looks intact. So all
      // rows are marked, and the sink compares them with its whole partitions.
      long[] startOffsets = new long[scanOffsets.length];
      return new StoredSinkEdge(
          startOffsets,
          /* hasSpilledRows= */ true,
          /* spillIncludesAllRows= */ true,
          JobOffsets.getGeneration(scanOffsets[0]) + 1,
          ResultPosition.ofOffsets(scanOffsets),
          OffsetRanges.NONE,
          RowPage.START,
          startOffsets);
    }
    boolean hasSettledRanges = metadataVersion >= SETTLED_RANGES_VERSION;
    return new StoredSinkEdge(
        scanOffsets,
        hasSpilledRows,
        metadata.readBoolean(),
        metadata.readVarLong(),
        ResultPosition.readFrom(metadata),
        hasSettledRanges ? OffsetRanges.readFrom(metadata) : OffsetRanges.NONE,
        hasSettledRanges ? metadata.readLong() : RowPage.START,
        hasSettledRanges ? metadata.readSizedWords() : scanOffsets);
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
  }
}

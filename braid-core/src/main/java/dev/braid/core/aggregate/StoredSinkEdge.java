package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.JobOffsets;

/**
 * What an owner's checkpoint holds for its edge to one sink task, before the unconfirmed keys.
 *
 * @param scanOffsets the result offsets before which no unconfirmed row was written
 * @param spillIncludesAllRows whether rows without a stored mark may be unconfirmed too
 * @param markGeneration determines the value of a cleared mark (see {@link SpilledRows})
 * @param confirmedPosition the prefix of the result partitions that holds every confirmed row
 */
record StoredSinkEdge(
    long[] scanOffsets,
    boolean hasSpilledRows,
    boolean spillIncludesAllRows,
    long markGeneration,
    ResultPosition confirmedPosition) {
  /** The first metadata version with the last three components. */
  private static final int POSITION_VERSION = 3;

  static StoredSinkEdge readFrom(ByteReader metadata, int metadataVersion) {
    long[] scanOffsets = metadata.readSizedWords();
    boolean hasSpilledRows = metadata.readBoolean();
    if (metadataVersion < POSITION_VERSION) {
      return new StoredSinkEdge(
          scanOffsets,
          hasSpilledRows,
          false,
          JobOffsets.getGeneration(scanOffsets[0]),
          ResultPosition.ofOffsets(scanOffsets));
    }
    return new StoredSinkEdge(
        scanOffsets,
        hasSpilledRows,
        metadata.readBoolean(),
        metadata.readVarLong(),
        ResultPosition.readFrom(metadata));
  }

  void writeTo(ByteWriter metadata) {
    metadata.writeSizedWords(scanOffsets);
    metadata.writeBoolean(hasSpilledRows);
    metadata.writeBoolean(spillIncludesAllRows);
    metadata.writeVarLong(markGeneration);
    confirmedPosition.writeTo(metadata);
  }
}

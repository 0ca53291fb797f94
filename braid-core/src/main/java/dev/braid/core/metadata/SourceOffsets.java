package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * A source's offsets in its partition.
 *
 * @param position the first offset that the source has not read
 * @param trimOffset the lowest cursor that a receiver's retained checkpoint may have (R3)
 * @param fallbackPosition the position of the preceding checkpoint
 * @param fallbackTrimBlock the block of the preceding checkpoint's trim offset
 * @param emitLimit the offset that the epoch does not pass (R7), or {@link #NO_EMIT_LIMIT}
 */
public record SourceOffsets(
    long position, long trimOffset, long fallbackPosition, long fallbackTrimBlock, long emitLimit) {
  public static final long NO_EMIT_LIMIT = Long.MAX_VALUE;

  static SourceOffsets readFrom(ByteReader reader) {
    return new SourceOffsets(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(position);
    writer.writeVarLong(trimOffset);
    writer.writeVarLong(fallbackPosition);
    writer.writeVarLong(fallbackTrimBlock);
    writer.writeVarLong(emitLimit);
  }
}

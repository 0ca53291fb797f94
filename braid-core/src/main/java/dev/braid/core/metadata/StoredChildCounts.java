package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * The part of a parent's {@link StoredExpiredCounts} that belongs to each child, from some instant
 * of the rescale on (R16). The children may restore different checkpoints, and each replays only
 * its own keys. So the first child can take over only what all restorable checkpoints have.
 *
 * @param ownerCount the modulus of the children
 * @param ownCounts by the child's number, its part of {@link StoredExpiredCounts#ownCount}
 * @param provisionalCounts the same for {@link StoredExpiredCounts#provisionalCounts}
 */
public record StoredChildCounts(
    int ownerCount, long[] ownCounts, StoredWindowCounts provisionalCounts) {

  static StoredChildCounts readFrom(ByteReader reader) {
    int ownerCount = reader.readVarInt();
    long[] ownCounts = reader.readSizedWords();
    return new StoredChildCounts(
        ownerCount, ownCounts, StoredWindowCounts.readFrom(reader, ownCounts.length));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(ownerCount);
    writer.writeSizedWords(ownCounts);
    provisionalCounts.writeTo(writer);
  }
}

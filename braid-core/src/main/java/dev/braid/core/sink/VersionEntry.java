package dev.braid.core.sink;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * What a range of the result topic holds for one key. Two independent 64-bit hashes stand for the
 * key, so an entry has the same size for a key of any length.
 *
 * @param keyHash the key's {@link dev.braid.state.table.KeyHash}
 * @param seededKeyHash a hash of the key with a random seed
 * @param valueHash the hash of the value of its last record
 * @param version the version of that record, or 0 if another job may have written it
 */
record VersionEntry(long keyHash, long seededKeyHash, long valueHash, long version) {
  static final int BYTES = 4 * Long.BYTES;

  static VersionEntry readFrom(byte[] bytes, int offset) {
    ByteReader reader = new ByteReader(bytes, offset, BYTES);
    return new VersionEntry(
        reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(keyHash);
    writer.writeLong(seededKeyHash);
    writer.writeLong(valueHash);
    writer.writeLong(version);
  }

  int compareKeyTo(VersionEntry other) {
    return keyHash != other.keyHash
        ? Long.compare(keyHash, other.keyHash)
        : Long.compare(seededKeyHash, other.seededKeyHash);
  }
}

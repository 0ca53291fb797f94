package dev.braid.core.sink;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.record.RowFormatter;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.BitSet;

/**
 * The highest version in a range of the result topic for each key of some owners. One thread fills
 * it during a scan, and it is only read afterwards.
 */
final class WrittenVersions implements ResultWriter.RecordVisitor {
  /** A longer key is represented by its SHA-512 digest, which has one more byte. */
  private static final int MAX_STORED_KEY_BYTES = 63;

  private final KeyRouter router;
  private final BitSet ownerIndexes;

  /** The highest version, and the hash of the last value. */
  private final RowTable versions = new RowTable(2);

  WrittenVersions(KeyRouter router, BitSet ownerIndexes) {
    this.router = router;
    this.ownerIndexes = ownerIndexes;
  }

  @Override
  public void visitRecord(byte[] key, byte[] value) {
    if (ownerIndexes.get(router.getOwnerIndex(key, 0, key.length))) {
      int row = findOrInsertRow(key);
      int word = versions.getValueOffset(row);
      versions.getWords()[word] =
          Math.max(versions.getWords()[word], RowFormatter.parseVersion(value));
      versions.getWords()[word + 1] = KeyHash.hashKey(value, 0, value.length);
    }
  }

  boolean isWritten(byte[] key, int offset, int length, long version) {
    int row = findRow(key, offset, length);
    return row != RowTable.NO_ROW && versions.getWords()[versions.getValueOffset(row)] >= version;
  }

  /** Takes the place of {@link #isWritten} where versions may decrease. */
  boolean isLastValue(byte[] key, int offset, int length, ByteWriter value) {
    int row = findRow(key, offset, length);
    return row != RowTable.NO_ROW
        && versions.getWords()[versions.getValueOffset(row) + 1]
            == KeyHash.hashKey(value.getArray(), 0, value.size());
  }

  private int findOrInsertRow(byte[] key) {
    byte[] stored = key.length > MAX_STORED_KEY_BYTES ? computeDigest(key, 0, key.length) : key;
    return versions.findOrInsertRow(KeyHash.hashKey(key, 0, key.length), stored, 0, stored.length);
  }

  private int findRow(byte[] key, int offset, int length) {
    long hash = KeyHash.hashKey(key, offset, length);
    if (length <= MAX_STORED_KEY_BYTES) {
      return versions.findRow(hash, key, offset, length);
    }
    byte[] digest = computeDigest(key, offset, length);
    return versions.findRow(hash, digest, 0, digest.length);
  }

  private static byte[] computeDigest(byte[] key, int offset, int length) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-512");
      digest.update(key, offset, length);
      return digest.digest();
    } catch (NoSuchAlgorithmException unsupported) {
      throw new IllegalStateException("this JVM has no SHA-512", unsupported);
    }
  }
}

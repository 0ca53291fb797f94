package dev.braid.core.sink;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.record.RowFormatter;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import java.util.BitSet;

/**
 * The highest version in a range of the result topic for each key of some owners. One thread fills
 * it during a scan, and it is only read afterwards.
 */
final class WrittenVersions implements ResultWriter.RecordVisitor {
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
      int row = versions.findOrInsertRow(KeyHash.hashKey(key, 0, key.length), key, 0, key.length);
      int word = versions.getValueOffset(row);
      versions.getWords()[word] =
          Math.max(versions.getWords()[word], RowFormatter.parseVersion(value));
      versions.getWords()[word + 1] = KeyHash.hashKey(value, 0, value.length);
    }
  }

  boolean isWritten(byte[] key, int offset, int length, long version) {
    int row = versions.findRow(KeyHash.hashKey(key, offset, length), key, offset, length);
    return row != RowTable.NO_ROW && versions.getWords()[versions.getValueOffset(row)] >= version;
  }

  /** Takes the place of {@link #isWritten} where versions may decrease. */
  boolean isLastValue(byte[] key, int offset, int length, ByteWriter value) {
    int row = versions.findRow(KeyHash.hashKey(key, offset, length), key, offset, length);
    return row != RowTable.NO_ROW
        && versions.getWords()[versions.getValueOffset(row) + 1]
            == KeyHash.hashKey(value.getArray(), 0, value.size());
  }
}

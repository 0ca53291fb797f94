package dev.braid.core.rank;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.record.RankedKey;
import java.util.ArrayList;
import java.util.List;

/**
 * The answer to a {@link RankQuery}. In a reply it follows the query's id.
 *
 * @param keys best first
 * @param hasMoreKeys whether there may be further keys, which are all worse
 * @param rankedThroughMillis every key was compared with a value that includes all events
 *     acknowledged before this time; zero while unknown
 */
record KeyRanking(
    TopResult.Status status, List<RankedKey> keys, boolean hasMoreKeys, long rankedThroughMillis) {
  private static final List<TopResult.Status> STATUSES = List.of(TopResult.Status.values());

  /** The record with its list, and a ranked key with its score and two array headers. */
  private static final int RANKING_OVERHEAD_BYTES = 112;

  private static final int KEY_OVERHEAD_BYTES = 104;

  static final KeyRanking EXPIRED = new KeyRanking(TopResult.Status.EXPIRED, List.of(), false, 0);

  static KeyRanking ofKeys(List<RankedKey> keys, boolean hasMoreKeys, long rankedThroughMillis) {
    return keys.stream().mapToLong(entry -> entry.key().length).sum() > TopResult.MAX_KEY_BYTES
        ? new KeyRanking(TopResult.Status.OVERSIZED, List.of(), false, 0)
        : new KeyRanking(TopResult.Status.OK, keys, hasMoreKeys, rankedThroughMillis);
  }

  static KeyRanking readFrom(ByteReader reader) {
    int statusIndex = reader.readVarInt();
    if (statusIndex < 0 || statusIndex >= STATUSES.size()) {
      throw new FormatException("a key ranking has the unknown status " + statusIndex);
    }
    List<RankedKey> keys = new ArrayList<>();
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      keys.add(RankedKey.readFrom(reader));
    }
    return new KeyRanking(
        STATUSES.get(statusIndex), keys, reader.readBoolean(), reader.readVarLong());
  }

  KeyRanking limitKeys(int keyCount) {
    return keys.size() <= keyCount
        ? this
        : new KeyRanking(status, keys.subList(0, keyCount), true, rankedThroughMillis);
  }

  long estimateMemoryBytes() {
    return RANKING_OVERHEAD_BYTES + (long) KEY_OVERHEAD_BYTES * keys.size() + estimateReplyBytes();
  }

  /** Returns about the encoded size. */
  long estimateReplyBytes() {
    return keys.stream().mapToLong(entry -> entry.key().length + Long.BYTES).sum();
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(STATUSES.indexOf(status));
    writer.writeVarLong(keys.size());
    keys.forEach(entry -> entry.writeTo(writer));
    writer.writeBoolean(hasMoreKeys);
    writer.writeVarLong(rankedThroughMillis);
  }
}

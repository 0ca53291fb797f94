package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.WindowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Encodes consecutive tumbling windows of a key. Their owner gets such a subset in place of a key,
 * and merges all its windows at one moment, so that the merge covers a prefix of each partition
 * (P5).
 *
 * <pre>
 * sized bytes    the key of the oldest window
 * varint         the number of windows
 * </pre>
 */
public final class WindowSubsets {
  private WindowSubsets() {}

  public static byte[] encodeSubset(byte[] oldestKey, int windowCount) {
    ByteWriter subset = new ByteWriter(oldestKey.length + Long.BYTES);
    subset.writeSizedBytes(oldestKey, 0, oldestKey.length);
    subset.writeVarLong(windowCount);
    return subset.toByteArray();
  }

  public static byte[] readOldestKey(byte[] subset) {
    return new ByteReader(subset).readSizedBytes();
  }

  /** Returns the keys of a subset's windows, oldest first. */
  public static List<byte[]> listKeys(byte[] subset, ViewPlan view) {
    long sizeMillis = Objects.requireNonNull(view.window()).sizeMillis();
    ByteReader reader = new ByteReader(subset);
    byte[] oldestKey = reader.readSizedBytes();
    int windowCount = reader.readVarInt();
    long oldestStartMillis = WindowKey.parseStart(oldestKey, 0, oldestKey.length);
    List<byte[]> keys = new ArrayList<>(windowCount);
    for (int index = 0; index < windowCount; index++) {
      keys.add(WindowKey.copyWithStart(oldestKey, oldestStartMillis + index * sizeMillis));
    }
    return keys;
  }
}

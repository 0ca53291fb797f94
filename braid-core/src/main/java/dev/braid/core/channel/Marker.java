package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.Blobs;

/**
 * Tells an owner that a partial task gets the events of one of its keys in one block (R8).
 *
 * <p>A marker is an {@linkplain EntryCodec entry} among the owner's deltas, so it is buffered,
 * replayed and applied like them. The entry's key is the 8 bytes of {@code keyHash}, and its
 * version is {@code ~block}. That is negative, whereas a delta's version is its number of events.
 *
 * @param keyHash the {@link dev.braid.state.table.KeyHash} of the key. A collision only makes one
 *     more key wait for the partial task.
 */
public record Marker(long keyHash, long block) {
  /** Returns whether the entry with {@code words} is a marker. */
  public static boolean isMarker(long[] words) {
    return words[RowLayout.VERSION] < 0;
  }

  /** Decodes the entry with {@code words}, whose key starts at {@code keyOffset}. */
  public static Marker decodeEntry(byte[] key, int keyOffset, long[] words) {
    return new Marker(
        new ByteReader(key, keyOffset, Long.BYTES).readLong(), ~words[RowLayout.VERSION]);
  }

  /** Appends the marker to the entries of a view whose rows have {@code layout}. */
  public void writeEntry(ByteWriter entries, RowLayout layout) {
    ByteWriter key = new ByteWriter(Long.BYTES);
    key.writeLong(keyHash);
    long[] words = new long[layout.getWidth()];
    words[RowLayout.VERSION] = ~block;
    EntryCodec.writeEntry(
        entries,
        key.getArray(),
        0,
        Long.BYTES,
        words,
        0,
        layout,
        Blobs.createBlobs(layout.getBlobCount()));
  }
}

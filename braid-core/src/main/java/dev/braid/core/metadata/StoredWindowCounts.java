package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.placement.FieldCodec;
import java.util.List;

/** Counters for each unexpired window (R13). */
public record StoredWindowCounts(List<Window> windows) {
  public static final StoredWindowCounts EMPTY = new StoredWindowCounts(List.of());

  /** The counters of the window that ends at {@code endMillis}. */
  public record Window(long endMillis, long[] counts) {}

  static StoredWindowCounts readFrom(ByteReader reader, int counterCount) {
    return new StoredWindowCounts(
        FieldCodec.readList(
            reader,
            item -> {
              Window window = new Window(item.readSignedVarLong(), new long[counterCount]);
              item.readWords(window.counts(), 0, counterCount);
              return window;
            }));
  }

  void writeTo(ByteWriter writer) {
    FieldCodec.writeList(
        writer,
        windows,
        (target, window) -> {
          target.writeSignedVarLong(window.endMillis());
          target.writeWords(window.counts(), 0, window.counts().length);
        });
  }
}

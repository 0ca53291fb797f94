package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.RowOrder;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.state.RowPage;
import dev.braid.state.table.KeyHash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Restricts the pages of a distributed view to one prefix.
 *
 * @param prefix the result of {@link dev.braid.core.record.KeyCodec#encodePrefix}
 * @param windowStartMillis null if the view has no windows
 * @param order if not null, a page has only its first rows in this order
 */
public record RowSelection(
    byte[] prefix, @Nullable Long windowStartMillis, @Nullable RowOrder order) {
  static RowSelection readFrom(ByteReader reader) {
    return new RowSelection(
        reader.readSizedBytes(),
        reader.readBoolean() ? reader.readLong() : null,
        reader.readBoolean() ? RowOrder.readFrom(reader) : null);
  }

  void writeTo(ByteWriter writer) {
    writer.writeSizedBytes(prefix, 0, prefix.length);
    writer.writeBoolean(windowStartMillis != null);
    if (windowStartMillis != null) {
      writer.writeLong(windowStartMillis);
    }
    writer.writeBoolean(order != null);
    if (order != null) {
      order.writeTo(writer);
    }
  }

  /** Returns the start of the range of hashes that holds the prefix's keys, among others. */
  long getFirstHash() {
    return KeyHash.hashKey(prefix, 0, prefix.length) & KeyHash.PREFIX_MASK;
  }

  long getEndHash() {
    long lastHash = getFirstHash() | ~KeyHash.PREFIX_MASK;
    return lastHash == RowPage.END ? RowPage.END : lastHash + 1;
  }

  /** Drops the rows of other prefixes and windows. The range's last page ends the owner's rows. */
  RowPage filterPage(RowPage page) {
    return new RowPage(
        page.rows().stream().filter(row -> matchesKey(row.key())).toList(),
        page.endHash() == getEndHash() ? RowPage.END : page.endHash());
  }

  /**
   * Reduces a filtered page to {@code maxRowCount} rows. Without an order, it then ends earlier.
   */
  PageResult limitPage(PageResult page, int maxRowCount, ViewPlan view) {
    if (page.keys().size() <= maxRowCount) {
      return page;
    }
    if (order != null) {
      BestRows bestRows = new BestRows(view, order, maxRowCount);
      bestRows.addPage(page);
      return bestRows.buildPage(page.endHash());
    }
    for (int rowCount = maxRowCount; rowCount < page.keys().size(); rowCount++) {
      long hash = hashKey(page.keys().get(rowCount));
      if (hash != hashKey(page.keys().get(rowCount - 1)) && hash != RowPage.END) {
        return new PageResult(
            page.keys().subList(0, rowCount), page.rows().subList(0, rowCount), hash);
      }
    }
    return page;
  }

  private boolean matchesKey(byte[] key) {
    return key.length > prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)
        && (windowStartMillis == null
            || WindowKey.parseStart(key, 0, key.length) == windowStartMillis);
  }

  private static long hashKey(byte[] key) {
    return KeyHash.hashKey(key, 0, key.length);
  }
}

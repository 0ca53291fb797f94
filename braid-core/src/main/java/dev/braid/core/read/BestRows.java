package dev.braid.core.read;

import dev.braid.core.plan.RowOrder;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RankedKey;
import dev.braid.core.record.RowScorer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Keeps the first rows in an order, among added rows whose keys all differ. */
public final class BestRows {
  private final RowScorer scorer;
  private final int maxRowCount;
  private final NavigableMap<RankedKey, ReadResult> rows = new TreeMap<>();
  private long sizeBytes;

  public BestRows(ViewPlan view, RowOrder order, int maxRowCount) {
    this.scorer = new RowScorer(view, order);
    this.maxRowCount = maxRowCount;
  }

  public void addRow(byte[] key, ReadResult row) {
    RankedKey entry = scorer.scoreRow(key, row.row(), row.blobs());
    if (rows.size() < maxRowCount || entry.compareTo(rows.lastKey()) < 0) {
      rows.put(entry, row);
      sizeBytes += key.length + row.computeValueBytes();
    }
    if (rows.size() > maxRowCount) {
      Map.Entry<RankedKey, ReadResult> worst = rows.pollLastEntry();
      sizeBytes -= worst.getKey().key().length + worst.getValue().computeValueBytes();
    }
  }

  /** Returns the size of the kept keys and values. */
  long getSizeBytes() {
    return sizeBytes;
  }

  void clearRows() {
    rows.clear();
    sizeBytes = 0;
  }

  /** Returns the keys, best first. */
  public List<byte[]> listKeys() {
    return rows.keySet().stream().map(RankedKey::key).toList();
  }

  /** Returns the rows in the order of {@link #listKeys}. */
  public List<ReadResult> listRows() {
    return List.copyOf(rows.values());
  }

  void addPage(PageResult page) {
    for (int index = 0; index < page.keys().size(); index++) {
      addRow(page.keys().get(index), page.rows().get(index));
    }
  }

  PageResult buildPage(long endHash) {
    return new PageResult(listKeys(), listRows(), endHash);
  }
}

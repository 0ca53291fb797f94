package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.WindowPlan;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Combines the deltas of a hopping view by pane, and derives the windows' deltas from the panes. A
 * pane is one slide of one group, such as a seller, and has the key of the window that starts with
 * it. An event then costs one merge, however many windows contain it. See journal/panes.md.
 */
public final class PaneTable {
  // The words of a row of groups.
  private static final int PANE_COUNT_WORD = 0;
  private static final int FIRST_START_WORD = 1;
  private static final int LAST_START_WORD = 2;
  private static final int GROUP_WIDTH = 3;

  private final RowLayout layout;
  private final WindowPlan window;
  private final RowTable groups = new RowTable(GROUP_WIDTH);
  private final RowTable panes;
  private final BlobTable paneBlobs;
  private final IntArrayList paneGroups = new IntArrayList();
  private final LongArrayList paneStarts = new LongArrayList();
  private long windowCount;
  private long windowKeyBytes;
  private long paneBlobBytes;

  /** The aggregate of some panes. */
  private final class PaneSum {
    final long[] words = new long[layout.getWidth()];
    final byte[][] blobs = Blobs.createBlobs(layout.getBlobCount());

    void clear() {
      Arrays.fill(words, 0);
      Arrays.fill(blobs, null);
    }

    void loadPane(int pane) {
      System.arraycopy(panes.getWords(), panes.getValueOffset(pane), words, 0, words.length);
      paneBlobs.readRow(pane, blobs);
    }

    void addSum(PaneSum other) {
      layout.merge(words, 0, other.words, 0);
      layout.mergeBlobs(blobs, other.blobs, 0);
    }
  }

  public PaneTable(RowLayout layout, WindowPlan window) {
    this.layout = layout;
    this.window = window;
    this.panes = new RowTable(layout.getWidth());
    this.paneBlobs = new BlobTable(layout.getBlobCount());
  }

  /** Adds the delta of a record's latest window. */
  public void addDelta(byte[] key, int offset, int length, long[] words, byte[][] blobs) {
    int pane = panes.findOrInsertRow(KeyHash.hashKey(key, offset, length), key, offset, length);
    if (pane == paneStarts.size()) {
      addPane(key, offset, length);
    }
    paneBlobBytes += mergeIntoPane(pane, words, blobs);
  }

  /** Returns an upper bound of the number of deltas that {@link #drainWindows} would emit. */
  public long getMaxWindowCount() {
    return windowCount;
  }

  /** Returns about the size of those deltas' keys and blobs. */
  public long estimateKeyAndBlobBytes() {
    return windowKeyBytes + paneBlobBytes * window.countWindowsPerEvent();
  }

  /** Returns the allocated size of the table, which {@link #drainWindows} does not reduce. */
  public long getMemoryBytes() {
    return groups.getMemoryBytes()
        + panes.getMemoryBytes()
        + paneBlobs.getMemoryBytes()
        + (long) (Integer.BYTES + Long.BYTES) * paneStarts.elements().length;
  }

  /**
   * Emits one delta of {@code view} for each window that contains a pane, and empties the table.
   */
  public void drainWindows(int view, DeltaConsumer deltas) {
    int[] order = IntStream.range(0, paneStarts.size()).toArray();
    IntArrays.unstableSort(
        order,
        (left, right) ->
            paneGroups.getInt(left) != paneGroups.getInt(right)
                ? Integer.compare(paneGroups.getInt(left), paneGroups.getInt(right))
                : Long.compare(paneStarts.getLong(left), paneStarts.getLong(right)));
    int fromIndex = 0;
    for (int group = 0; group < groups.getRowCount(); group++) {
      int toIndex =
          fromIndex + (int) groups.getWords()[groups.getValueOffset(group) + PANE_COUNT_WORD];
      emitGroup(view, Arrays.copyOfRange(order, fromIndex, toIndex), deltas);
      fromIndex = toIndex;
    }
    groups.clear();
    panes.clear();
    paneBlobs.clear();
    paneGroups.clear();
    paneStarts.clear();
    windowCount = 0;
    windowKeyBytes = 0;
    paneBlobBytes = 0;
  }

  private void addPane(byte[] key, int offset, int length) {
    long startMillis = WindowKey.parseStart(key, offset, length);
    int prefixLength = WindowKey.findPrefixLength(key, offset, length);
    int group =
        groups.findOrInsertRow(
            KeyHash.hashKey(key, offset, prefixLength), key, offset, prefixLength);
    paneGroups.add(group);
    paneStarts.add(startMillis);
    long[] words = groups.getWords();
    int base = groups.getValueOffset(group);
    long previousCount = countMaxWindows(words, base);
    boolean isFirstPane = words[base + PANE_COUNT_WORD]++ == 0;
    if (isFirstPane || startMillis < words[base + FIRST_START_WORD]) {
      words[base + FIRST_START_WORD] = startMillis;
    }
    if (isFirstPane || startMillis > words[base + LAST_START_WORD]) {
      words[base + LAST_START_WORD] = startMillis;
    }
    long addedCount = countMaxWindows(words, base) - previousCount;
    windowCount += addedCount;
    windowKeyBytes += addedCount * length;
  }

  private long countMaxWindows(long[] groupWords, int base) {
    long spanMillis = groupWords[base + LAST_START_WORD] - groupWords[base + FIRST_START_WORD];
    return Math.min(
        groupWords[base + PANE_COUNT_WORD] * window.countWindowsPerEvent(),
        spanMillis / window.slideMillis() + window.countWindowsPerEvent());
  }

  /**
   * Slides a window over one group's panes, which ascend in time. A minimum cannot be subtracted,
   * so the window's panes {@code [low, high)} are kept in two parts. Each pane before {@code
   * middle} is replaced by the aggregate from itself up to {@code middle}, and the later ones are
   * in {@code newerSum}. That takes a constant number of merges for each pane.
   */
  private void emitGroup(int view, int[] sortedPanes, DeltaConsumer deltas) {
    ByteWriter key = new ByteWriter();
    key.writeBytes(
        panes.getKeyArray(),
        panes.getKeyOffset(sortedPanes[0]),
        panes.getKeyLength(sortedPanes[0]));
    long[] starts = Arrays.stream(sortedPanes).mapToLong(paneStarts::getLong).toArray();
    long lastPaneOffsetMillis = window.sizeMillis() - window.slideMillis();
    PaneSum sum = new PaneSum();
    PaneSum newerSum = new PaneSum();
    int low = 0;
    int middle = 0;
    int high = 0;
    long startMillis = Long.MIN_VALUE;
    while (low < starts.length) {
      startMillis = Math.max(startMillis, starts[low] - lastPaneOffsetMillis);
      if (high < starts.length && starts[high] == startMillis + lastPaneOffsetMillis) {
        sum.loadPane(sortedPanes[high++]);
        newerSum.addSum(sum);
      }
      if (low == middle) {
        for (int index = high - 1; index > low; index--) {
          sum.loadPane(sortedPanes[index]);
          mergeIntoPane(sortedPanes[index - 1], sum.words, sum.blobs);
        }
        middle = high;
        newerSum.clear();
      }
      sum.loadPane(sortedPanes[low]);
      sum.addSum(newerSum);
      // The following windows have the same value until a pane leaves or enters.
      long leaveMillis = starts[low] + window.slideMillis();
      long enterMillis =
          high < starts.length ? starts[high] - lastPaneOffsetMillis : Long.MAX_VALUE;
      for (;
          startMillis < Math.min(leaveMillis, enterMillis);
          startMillis += window.slideMillis()) {
        WindowKey.replaceStart(key, startMillis);
        deltas.acceptDelta(view, key.getArray(), 0, key.size(), sum.words, sum.blobs);
      }
      if (startMillis == leaveMillis) {
        low++;
      }
    }
  }

  /** Returns by how many bytes the pane's blobs have grown. */
  private int mergeIntoPane(int pane, long[] words, byte[][] blobs) {
    layout.merge(panes.getWords(), panes.getValueOffset(pane), words, 0);
    return paneBlobs.mergeRow(pane, blobs, layout);
  }
}

package dev.braid.state.store;

import dev.braid.state.KeyScan;
import dev.braid.state.RowPage;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.table.Blobs;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads runs sequentially, in {@linkplain ScanPage pages} of which several are in progress. It
 * claims no run: each page uses the runs that are current at its start, so compactions go on.
 *
 * <p>While few keys match, it reads only the runs with recent changes, and lookups complete the
 * rows. While there is about a match for each block of the store, it reads the older runs too,
 * which costs less than those lookups. See journal/sink-catch-up.md.
 */
final class RunScan implements KeyScan {
  private static final int MAX_PAGE_COUNT = 4;

  /** Each sink of a view can have a scan. From this many pages in all on, none reads ahead. */
  private static final int MAX_STORE_PAGE_COUNT = 2 * MAX_PAGE_COUNT;

  private static final int PREFETCHED_KEY_COUNT = 32;
  private static final int MIN_PAGE_BYTES = 4 << 10;
  private static final int MAX_PAGE_BYTES = 512 << 10;

  /** All pages together take this fraction of the store's share of memory. */
  private static final int SHARE_DIVISOR = 6;

  private final StoreContext context;
  private final RunSet runSet;
  private final SegmentReader segments;
  private final MemoryTable table;
  private final BlobLoadLimit blobLimit;
  private final Predicate<long[]> filter;
  private final long sinceNanos;
  private final long[] words;
  private final byte[][] blobs;
  private final ArrayDeque<ScanPage> pages = new ArrayDeque<>(MAX_PAGE_COUNT);

  /** The hash of the key that was returned last, or the end of the last finished page. */
  private long position;

  private int pageKeyCount;
  private boolean isDense;
  private boolean isFinished;

  RunScan(
      StoreContext context,
      RunSet runSet,
      SegmentReader segments,
      MemoryTable table,
      BlobLoadLimit blobLimit,
      Predicate<long[]> filter,
      long sinceNanos,
      long fromHash) {
    this.context = context;
    this.runSet = runSet;
    this.segments = segments;
    this.table = table;
    this.blobLimit = blobLimit;
    this.filter = filter;
    this.sinceNanos = sinceNanos;
    this.position = fromHash;
    this.isDense = context.wasScanDense;
    this.words = new long[context.specification.merger().getWidth()];
    this.blobs = Blobs.createBlobs(context.specification.merger().getBlobCount());
  }

  @Override
  public byte @Nullable [] pollKey() {
    for (EntryCursor entry; (entry = pollEntries()) != null; finishPage()) {
      if (advanceToOwnKey(entry)) {
        position = entry.hashKey();
        if (pageKeyCount % PREFETCHED_KEY_COUNT == 0) {
          long[] hashes = new long[PREFETCHED_KEY_COUNT];
          table.rows.prefetchKeys(hashes, entry.hashNextKeys(hashes));
        }
        pageKeyCount++;
        return Arrays.copyOfRange(
            entry.getArray(), entry.getKeyOffset(), entry.getKeyOffset() + entry.getKeyLength());
      }
    }
    return null;
  }

  @Override
  public int acquireRow() {
    ScanPage page = pages.element();
    EntryCursor entry = Objects.requireNonNull(page.getEntries());
    int row =
        table.acquireRow(position, entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
    if (!blobLimit.isReached()
        && !entry.isDelta()
        && !table.isWhole(table.rows.getFlags(row))
        && isEntryCurrent(page, row)) {
      entry.readValue(context.specification.merger(), words, blobs);
      table.completeRow(row, words, blobs, false);
      blobLimit.recordLoad(row);
    }
    return row;
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public void close() {
    pages.forEach(ScanPage::close);
    pages.clear();
  }

  /**
   * Returns whether the page's entry includes every change of the key that has left {@code row}.
   */
  private boolean isEntryCurrent(ScanPage page, int row) {
    return !table.hasDeltaInSnapshot(row)
        && !table.hasFlag(row, RowFlags.LOADING)
        && !page.mayHaveLaterChange(runSet.getRuns(), position);
  }

  /** Returns the entries of the first page, or null if they are not merged yet or none is left. */
  private @Nullable EntryCursor pollEntries() {
    if (pages.isEmpty() || pages.element().getEntries() == null) {
      if (!pages.isEmpty() && pages.element().isObsolete()) {
        close();
      }
      startPages();
    }
    return pages.isEmpty() ? null : pages.element().getEntries();
  }

  private void finishPage() {
    ScanPage page = pages.remove();
    page.close();
    double storedBytes =
        ((double) page.endHash - page.fromHash) / 0x1p64 * Run.sumBytes(runSet.getRuns());
    isDense = (double) pageKeyCount * context.settings.blockBytes() >= storedBytes;
    context.wasScanDense = isDense;
    pageKeyCount = 0;
    position = page.endHash;
    isFinished = position == RowPage.END;
    startPages();
  }

  private void startPages() {
    while (!isFinished
        && pages.size() < MAX_PAGE_COUNT
        && (pages.isEmpty() || context.scanPageCount < MAX_STORE_PAGE_COUNT)
        && (pages.isEmpty() || pages.getLast().endHash != RowPage.END)) {
      long fromHash = pages.isEmpty() ? position : pages.getLast().endHash;
      List<Run> runs =
          runSet.getRuns().stream()
              .takeWhile(run -> isDense || run.newestChangeNanos >= sinceNanos)
              .toList();
      ScanPage page =
          new ScanPage(
              context,
              segments,
              runs,
              runs.size() == runSet.getRuns().size(),
              filter,
              fromHash,
              chooseEndHash(runs, fromHash));
      if (!page.canStartReads()) {
        page.close();
        return;
      }
      pages.add(page);
      page.startReads();
    }
  }

  /**
   * Hashes are uniform, so the size of the runs gives the range that fills a page. In case they are
   * not, the page also ends after a limited number of each run's segments.
   */
  private long chooseEndHash(List<Run> runs, long fromHash) {
    long shareBytes =
        context.memory.getShareBytes()
            / SHARE_DIVISOR
            / Math.max(MAX_PAGE_COUNT, context.scanPageCount);
    long minBytes = MIN_PAGE_BYTES + (long) runs.size() * context.settings.blockBytes();
    double fraction =
        Math.min(
            1,
            (double) Math.max(minBytes, Math.min(MAX_PAGE_BYTES, shareBytes)) / Run.sumBytes(runs));
    // The conversion saturates at RowPage.END.
    long endHash = (long) (fromHash + fraction * 0x1p64);
    for (Run run : runs) {
      int endIndex = run.findSegmentIndex(fromHash) + 2 + (int) (fraction * run.segments.size());
      if (endIndex < run.segments.size()) {
        endHash = Math.min(endHash, run.segments.get(endIndex).descriptor.firstHash());
      }
    }
    return endHash;
  }

  private boolean advanceToOwnKey(EntryCursor entry) {
    while (entry.advanceEntry()) {
      if (entry.hasKeyIn(context.specification.getKeyFilter())) {
        return true;
      }
    }
    return false;
  }
}

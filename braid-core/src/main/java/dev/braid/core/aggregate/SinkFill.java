package dev.braid.core.aggregate;

import dev.braid.core.metadata.StoredSink;
import dev.braid.core.read.PageServer;
import dev.braid.state.Horizon;
import dev.braid.state.LazyTable;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import dev.braid.state.TaskStore;
import dev.braid.state.table.KeyHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Passes an owner's existing rows to a sink that was added later, in the order of their hashes.
 * Until the fill has reached a key, the key's changes are not queued.
 *
 * <p>A successor repeats the rows since the checkpoint, and the sink has to find them in its topic
 * (R10). The fill stays below a limit that two confirmed checkpoints hold, which bounds that scan.
 * A successor still treats all remaining rows as possibly written, because it cannot tell whether
 * later checkpoints were deleted. See journal/added-views-and-sinks.md.
 */
final class SinkFill {
  /** The limit is about this many rounds ahead of the position. */
  private static final int LEAD_ROUND_COUNT = 16;

  private final LazyTable table;
  private final OwnedRows ownedRows;
  private final OwnedRows.ChangeListener output;

  /** The rows of the last page, pinned until they are loaded. */
  private final IntArrayList loadingRows = new IntArrayList(0);

  /** Windows up to this end had expired before the owner knew of the sink. */
  private final long omittedEndMillis;

  private final boolean mayHaveStartedEarlier;
  private long position;
  private long requestedLimit;
  private long capturedLimit;
  private long confirmedLimit;

  /** The limit of the checkpoint before, to which a successor may fall back. */
  private long retainedLimit;

  private boolean isWaitingForLimit;
  private @Nullable PageRead read;
  private long roundNanos;
  private int roundRowCount;

  /** {@code metadata} is empty unless the restored checkpoint knows the sink. */
  SinkFill(
      TaskStore store,
      OwnedRows ownedRows,
      OwnedRows.ChangeListener output,
      Optional<StoredSink.Fill> metadata) {
    this.table = store.getLazyTable();
    this.ownedRows = ownedRows;
    this.output = output;
    position = metadata.map(StoredSink.Fill::position).orElse(RowPage.START);
    long storedLimit = metadata.map(StoredSink.Fill::limit).orElse(RowPage.START);
    WindowExpiry expiry = ownedRows.getExpiry();
    omittedEndMillis =
        expiry == null
            ? Horizon.NO_TIME
            : metadata.map(StoredSink.Fill::omittedEndMillis).orElse(expiry.getHorizonMillis());
    // A later checkpoint that is corrupt, or that a rebuild or a backup has replaced, may have held
    // any limit.
    requestedLimit = store.isRestoredFromPredecessor() ? storedLimit : RowPage.END;
    mayHaveStartedEarlier = metadata.isPresent() || !store.isRestoredFromPredecessor();
    capturedLimit = position;
    confirmedLimit = position;
    retainedLimit = position;
  }

  boolean isFinished() {
    return position == RowPage.END;
  }

  boolean hasReached(byte[] key, int offset, int length) {
    return isFinished() || KeyHash.hashKey(key, offset, length) < position;
  }

  /** Releases the rows of the last page. */
  void close() {
    loadingRows.forEach((int row) -> table.unpinRow(row));
    loadingRows.clear();
  }

  /** Returns whether an earlier epoch may have sent rows that this one has yet to queue. */
  boolean isRepeating() {
    return mayHaveStartedEarlier && !isFinished();
  }

  /** Returns a time that no window's end precedes which the fill has yet to queue. */
  long getFirstPendingMillis() {
    return isFinished() ? Long.MAX_VALUE : omittedEndMillis + 1;
  }

  boolean needsCheckpoint() {
    return requestedLimit > retainedLimit;
  }

  StoredSink.Fill captureState() {
    capturedLimit = requestedLimit;
    return new StoredSink.Fill(position, capturedLimit, omittedEndMillis);
  }

  void handleConfirmation() {
    retainedLimit = confirmedLimit;
    confirmedLimit = capturedLimit;
    isWaitingForLimit = false;
  }

  /**
   * Queues one page, and returns whether it did. It queues about {@code maxRoundRows} until {@code
   * readyNanos} rises, the time at which every ready edge could last take a frame.
   */
  boolean queuePage(long readyNanos, int maxRoundRows) {
    while (!loadingRows.isEmpty() && ownedRows.isLoaded(loadingRows.topInt())) {
      table.unpinRow(loadingRows.popInt());
    }
    if (readyNanos > roundNanos) {
      roundNanos = readyNanos;
      roundRowCount = 0;
    }
    if (isFinished()
        || isWaitingForLimit
        || !loadingRows.isEmpty()
        || roundRowCount >= maxRoundRows) {
      return false;
    }
    if (read == null) {
      read =
          ownedRows.readPage(
              position, RowPage.END, Math.min(maxRoundRows, PageServer.MAX_ROW_COUNT));
    }
    RowPage page = read.pollPage();
    if (page == null) {
      return false;
    }
    raiseLimit(page, maxRoundRows);
    isWaitingForLimit = page.endHash() > retainedLimit;
    if (isWaitingForLimit) {
      return false;
    }
    read = null;
    position = page.endHash();
    WindowExpiry expiry = ownedRows.getExpiry();
    for (byte[] key : ownedRows.listResultKeys(page)) {
      if (expiry != null && expiry.getEndMillis(key, key.length) <= omittedEndMillis) {
        continue;
      }
      int row = table.acquireRow(key, 0, key.length);
      table.pinRow(row);
      loadingRows.add(row);
      output.handleChange(row, key, 0, key.length);
    }
    roundRowCount += loadingRows.size();
    return true;
  }

  /** Hashes are uniform, so a page tells how many of them a number of rows spans. */
  private void raiseLimit(RowPage page, int maxRoundRows) {
    double hashesPerRow = ((double) page.endHash() - position) / Math.max(1, page.rows().size());
    double lead = hashesPerRow * maxRoundRows * LEAD_ROUND_COUNT;
    if (page.endHash() + lead / 2 >= requestedLimit) {
      // The conversion saturates at RowPage.END.
      requestedLimit =
          Math.max(Math.max(requestedLimit, page.endHash()), (long) (page.endHash() + lead));
    }
  }
}

package dev.braid.core.aggregate;

import dev.braid.core.read.PageServer;
import dev.braid.state.LazyTable;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists, a few at a time, at least the keys of a partial task that have changed between a stamp and
 * the start of the scan. It takes them from the {@link ChangeLog} if that reaches back far enough,
 * and otherwise reads the whole table.
 */
final class ChangedKeyScan {
  /** The size of these rows is unknown until they are loaded, whereas a page has a byte limit. */
  private static final int LOGGED_KEYS_PER_POLL = 64;

  private final LazyTable table;
  private final int stampWord;
  private final long coveredStamp;
  private final Predicate<byte[]> filter;
  private final ArrayDeque<byte[]> loggedKeys = new ArrayDeque<>(0);
  private long fromHash = RowPage.START;
  private @Nullable PageRead read;

  /**
   * Starts a scan for the keys of {@code owner} that match {@code filter} and changed after {@code
   * coveredStamp}.
   */
  ChangedKeyScan(
      LazyTable table,
      PartialRowLayout layout,
      ChangeLog log,
      int owner,
      long coveredStamp,
      Predicate<byte[]> filter) {
    this.table = table;
    this.stampWord = layout.getStampWord();
    this.coveredStamp = coveredStamp;
    this.filter = filter;
    if (log.hasAllChangesAfter(owner, coveredStamp)) {
      log.streamKeysChangedAfter(coveredStamp).filter(filter).forEach(loggedKeys::add);
      fromHash = RowPage.END;
    }
  }

  boolean isFinished() {
    return fromHash == RowPage.END && loggedKeys.isEmpty();
  }

  /** Returns the next keys, or null while a page is being loaded. */
  @Nullable List<byte[]> pollKeys() {
    if (fromHash == RowPage.END) {
      return Stream.generate(loggedKeys::remove)
          .limit(Math.min(LOGGED_KEYS_PER_POLL, loggedKeys.size()))
          .toList();
    }
    if (read == null) {
      read = table.readPage(fromHash, PageServer.MAX_ROW_COUNT);
    }
    RowPage page = read.pollPage();
    if (page == null) {
      return null;
    }
    read = null;
    fromHash = page.endHash();
    return page.rows().stream()
        .filter(row -> row.words()[stampWord] > coveredStamp)
        .map(RowPage.Row::key)
        .filter(filter)
        .toList();
  }
}

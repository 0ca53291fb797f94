package dev.braid.core.read;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.RowPage;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Ranks the rows of one prefix, from all pages of its owners. It runs on one event loop. */
public final class PrefixRanking {
  private final Clock clock;
  private final BiConsumer<PageRequest, Consumer<Optional<PageResult>>> pageReader;
  private final JobTopology job;
  private final int view;
  private final RowSelection selection;
  private final int rowCount;
  private final BestRows bestRows;
  private int pendingOwnerCount;
  private long reservedBytes;

  /** {@code selection} must have an order. */
  public PrefixRanking(
      Clock clock,
      BiConsumer<PageRequest, Consumer<Optional<PageResult>>> pageReader,
      JobTopology job,
      int view,
      RowSelection selection,
      int rowCount) {
    this.clock = clock;
    this.pageReader = pageReader;
    this.job = job;
    this.view = view;
    this.selection = selection;
    this.rowCount = rowCount;
    bestRows =
        new BestRows(
            job.plan().views().get(view), Objects.requireNonNull(selection.order()), rowCount);
  }

  /**
   * {@code onResult} runs once. Its argument is empty if any owner has not answered within the
   * timeout or {@code eviction} has no room for the rows, and can be {@link PageResult#EXPIRED}.
   */
  public void startRead(
      long timeoutNanos, ReadEviction eviction, Consumer<Optional<PageResult>> onResult) {
    int[] owners = new KeyRouter(job).listPrefixOwners(selection.prefix());
    pendingOwnerCount = owners.length;
    long endNanos = clock.getNanos() + timeoutNanos;
    for (int owner : owners) {
      readPages(
          new TaskId(TaskKind.AGGREGATE, view, owner), RowPage.START, endNanos, eviction, onResult);
    }
  }

  private void readPages(
      TaskId owner,
      long fromHash,
      long endNanos,
      ReadEviction eviction,
      Consumer<Optional<PageResult>> onResult) {
    pageReader.accept(
        new PageRequest(
            job.id(),
            job.parallelism(),
            owner,
            fromHash,
            rowCount,
            endNanos - clock.getNanos(),
            () -> pendingOwnerCount == 0 || eviction.isRequested(),
            selection),
        page -> {
          if (pendingOwnerCount == 0) {
            return;
          }
          if (page.isEmpty() || page.get().isExpired()) {
            failRead(page, onResult);
          } else if (!tryAddPage(page.get(), eviction)) {
            failRead(Optional.empty(), onResult);
          } else if (page.get().endHash() != RowPage.END) {
            readPages(owner, page.get().endHash(), endNanos, eviction, onResult);
          } else if (--pendingOwnerCount == 0) {
            onResult.accept(Optional.of(bestRows.buildPage(RowPage.END)));
          }
        });
  }

  private boolean tryAddPage(PageResult page, ReadEviction eviction) {
    bestRows.addPage(page);
    long addedBytes = Math.max(0, bestRows.getSizeBytes() - reservedBytes);
    reservedBytes += addedBytes;
    return eviction.tryReserveBytes(addedBytes);
  }

  /** The pending reads of other owners reference this object for one more retry interval. */
  private void failRead(Optional<PageResult> result, Consumer<Optional<PageResult>> onResult) {
    pendingOwnerCount = 0;
    bestRows.clearRows();
    onResult.accept(result);
  }
}

package dev.braid.cli.run;

import dev.braid.core.plan.ViewPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The rows of one view that all threads add to. They are sharded, and spill to sorted files. */
final class ViewTotals implements Closeable {
  private static final int SHARD_COUNT = 64;

  private final ViewPlan view;
  private final long limitBytes;
  private final SpillFiles spills;
  private final ViewRows[] shards = new ViewRows[SHARD_COUNT];
  private final AtomicLong sizeBytes = new AtomicLong();

  /** Merging threads share this lock and take each shard's monitor. A spill excludes them all. */
  private final ReadWriteLock spillLock = new ReentrantReadWriteLock();

  ViewTotals(ViewPlan view, long limitBytes) {
    this.view = view;
    this.limitBytes = limitBytes;
    spills = new SpillFiles(view);
    Arrays.setAll(shards, shard -> new ViewRows(view));
  }

  /** Merges all rows of {@code source} into the totals, and empties it. */
  void drainFrom(ViewRows source) throws IOException {
    long[] hashes = new long[source.getRowCount()];
    IntList[] rowsByShard = new IntList[SHARD_COUNT];
    Arrays.setAll(rowsByShard, shard -> new IntArrayList());
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = source.hashKey(row);
      // A table selects its buckets by the upper half of the hash.
      rowsByShard[(int) hashes[row] & (SHARD_COUNT - 1)].add(row);
    }
    // Threads that started at the same shard would queue behind each other at every one.
    int firstShard = ThreadLocalRandom.current().nextInt(SHARD_COUNT);
    spillLock.readLock().lock();
    try {
      for (int step = 0; step < SHARD_COUNT; step++) {
        int shard = (firstShard + step) % SHARD_COUNT;
        mergeRows(shards[shard], source, rowsByShard[shard], hashes);
      }
    } finally {
      spillLock.readLock().unlock();
    }
    source.clear();
    if (sizeBytes.get() > limitBytes) {
      spillIfFull();
    }
  }

  /** Prints the rows in the order of their encoded keys, once no thread adds to them. */
  void printRows(PrintWriter output, List<RankingPrinter> rankings) throws IOException {
    RowPrinter printer = new RowPrinter(view, output);
    Consumer<List<RowReference>> consumer =
        sorted -> {
          List<RowReference> rows =
              view.layout().canErase()
                  ? sorted.stream().filter(each -> !each.rows().isErased(each.row())).toList()
                  : sorted;
          printer.printRows(rows);
          rankings.stream()
              .filter(each -> each.ranksView(view))
              .forEach(each -> each.addRows(rows));
        };
    if (spills.isEmpty()) {
      consumer.accept(sortRows());
    } else {
      spillRows();
      spills.mergeFiles(consumer);
    }
  }

  @Override
  public void close() throws IOException {
    spills.close();
  }

  private void mergeRows(ViewRows shard, ViewRows source, IntList rows, long[] hashes) {
    synchronized (shard) {
      long oldSizeBytes = shard.getSizeBytes();
      for (int index = 0; index < rows.size(); index++) {
        int row = rows.getInt(index);
        shard.mergeRow(source, row, hashes[row]);
      }
      sizeBytes.addAndGet(shard.getSizeBytes() - oldSizeBytes);
    }
  }

  private void spillIfFull() throws IOException {
    spillLock.writeLock().lock();
    try {
      if (sizeBytes.get() > limitBytes) {
        spillRows();
      }
    } finally {
      spillLock.writeLock().unlock();
    }
  }

  private void spillRows() throws IOException {
    spills.writeFile(sortRows());
    Arrays.stream(shards).forEach(ViewRows::clear);
    sizeBytes.set(0);
  }

  /**
   * A shard sorts within the cache. New references in that order let the merge read in sequence.
   */
  private static Stream<RowReference> sortShard(ViewRows shard) {
    return RowReference.streamRows(shard)
        .sorted()
        .map(sorted -> new RowReference(shard, sorted.row()));
  }

  private List<RowReference> sortRows() {
    RowReference[] rows =
        Arrays.stream(shards)
            .parallel()
            .flatMap(ViewTotals::sortShard)
            .toArray(RowReference[]::new);
    Arrays.parallelSort(rows);
    return Arrays.asList(rows);
  }
}

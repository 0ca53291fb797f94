package dev.braid.benchmarks.rocksdb;

import dev.braid.connectors.cache.DirectoryDiskCache;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.ObjectStorePool;
import dev.braid.core.plan.RowLayout;
import dev.braid.server.runtime.BackgroundPool;
import dev.braid.server.runtime.SystemClock;
import dev.braid.state.LazyTable;
import dev.braid.state.StoreSpecification;
import dev.braid.state.TaskStore;
import dev.braid.state.store.LogStructuredStores;
import dev.braid.state.store.StoreResources;
import dev.braid.state.store.StoreSettings;
import dev.braid.state.table.Blobs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Braid's stores, with the calling thread as their event loop. */
final class BraidWorker implements TaskState.Opener {
  private static final int BACKGROUND_THREAD_COUNT = 4;
  private static final long MAX_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
  private final BackgroundPool background =
      new BackgroundPool("background", BACKGROUND_THREAD_COUNT);
  private final ObjectStorePool objects;
  private final LogStructuredStores stores;

  /** Takes ownership of {@code store}. */
  BraidWorker(BlockingObjectStore store, Path directory, long memoryBytes) throws IOException {
    objects =
        new ObjectStorePool(
            store,
            Duration.ofSeconds(30),
            Executors.defaultThreadFactory(),
            (operation, isSuccess) -> {});
    stores =
        new LogStructuredStores(
            objects.bindToLoop(inbox::add),
            SystemClock.INSTANCE,
            new SplittableRandom(1),
            background.bindToLoop(inbox::add),
            new StoreResources(
                StoreSettings.forMemoryBudget(memoryBytes),
                new DirectoryDiskCache(directory, Long.MAX_VALUE / 2)));
  }

  @Override
  public TaskState openTask(String prefix) throws IOException {
    BraidTask task =
        new BraidTask(
            stores.openStore(
                new StoreSpecification(prefix, 1, new RowLayout(TaskState.ROW_WIDTH, 0), 1),
                () -> {}));
    task.runUntil(task.store::isRestored);
    return task;
  }

  @Override
  public void close() {
    objects.close();
    background.close();
  }

  private final class BraidTask implements TaskState {
    private final TaskStore store;
    private final long[] value = new long[ROW_WIDTH];
    private long firstWordSum;

    BraidTask(TaskStore store) {
      this.store = store;
    }

    @Override
    public long updateRows(List<byte[]> keys, long[] delta) throws IOException {
      LazyTable table = store.getLazyTable();
      IntArrayList unreadRows = new IntArrayList(keys.size());
      for (byte[] key : keys) {
        int row = table.mergeRow(key, 0, key.length, delta);
        table.pinRow(row);
        unreadRows.add(row);
      }
      firstWordSum = 0;
      runUntil(
          () -> {
            unreadRows.removeIf(this::takeRow);
            return unreadRows.isEmpty();
          });
      return firstWordSum;
    }

    @Override
    public long readRow(byte[] key) throws IOException {
      runUntil(() -> store.getLazyTable().readKey(key, 0, key.length, value, Blobs.NONE));
      return value[0];
    }

    @Override
    public void writeCheckpoint() throws IOException {
      AtomicBoolean isStored = new AtomicBoolean();
      store.writeCheckpoint(new byte[0], () -> isStored.set(true));
      runUntil(isStored::get);
      store.confirmCheckpoint();
    }

    @Override
    public void close() {
      store.close();
    }

    private boolean takeRow(int row) {
      boolean isLoaded = store.getLazyTable().readRow(row, value);
      if (isLoaded) {
        firstWordSum += value[0];
        store.getLazyTable().unpinRow(row);
      }
      return isLoaded;
    }

    private void runUntil(BooleanSupplier condition) throws IOException {
      try {
        for (boolean isMet = false; !isMet; ) {
          isMet = condition.getAsBoolean();
          long nowNanos = SystemClock.INSTANCE.getNanos();
          long sleepNanos =
              Math.min(MAX_SLEEP_NANOS, Math.max(nowNanos, store.step(nowNanos)) - nowNanos);
          for (Runnable action = inbox.poll(isMet ? 0 : sleepNanos, TimeUnit.NANOSECONDS);
              action != null;
              action = inbox.poll()) {
            action.run();
          }
        }
      } catch (InterruptedException e) {
        throw new InterruptedIOException("interrupted while waiting for the store");
      }
    }
  }
}

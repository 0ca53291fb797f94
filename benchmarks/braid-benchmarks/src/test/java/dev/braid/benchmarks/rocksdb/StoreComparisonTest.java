package dev.braid.benchmarks.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.benchmarks.state.Accounts;
import dev.braid.cli.CommandException;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreComparisonTest {
  private static final int KEY_COUNT = 500;
  private static final Accounts ACCOUNTS = new Accounts(1, KEY_COUNT, 1);

  @TempDir private Path directory;
  private final int[] ranks = new SplittableRandom(1).ints(6_000, 0, KEY_COUNT).toArray();
  private final int[] counts = new int[KEY_COUNT];

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothStoresRestoreEveryCountOnAnEmptyDisk(boolean isRocksDb) throws IOException {
    try (TaskState.Opener worker = openWorker(isRocksDb, "first");
        TaskState task = worker.openTask("task/")) {
      StoreComparisonCommand.updateRows(task, ACCOUNTS, ranks, counts);
    }

    try (TaskState.Opener worker = openWorker(isRocksDb, "second");
        TaskState task = worker.openTask("task/")) {
      for (int rank = 0; rank < KEY_COUNT; rank++) {
        assertThat(task.readRow(ACCOUNTS.encodeKey(rank))).isEqualTo(counts[rank]);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostUpdateFailsTheComparison(boolean isRocksDb) throws IOException {
    counts[ranks[0]] = 1;
    try (TaskState.Opener worker = openWorker(isRocksDb, "first");
        TaskState task = worker.openTask("task/")) {
      assertThatThrownBy(() -> StoreComparisonCommand.updateRows(task, ACCOUNTS, ranks, counts))
          .isInstanceOf(CommandException.class)
          .hasMessageContaining("expected");
    }
  }

  private TaskState.Opener openWorker(boolean isRocksDb, String disk) throws IOException {
    BlockingObjectStore store =
        BlockingObjectStores.openStore(Files.createDirectories(directory.resolve("store")).toUri());
    return isRocksDb
        ? new RocksDbWorker(store, directory.resolve(disk), 16 << 20)
        : new BraidWorker(store, directory.resolve(disk), 16 << 20);
  }
}

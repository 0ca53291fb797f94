package dev.braid.benchmarks.state;

import static dev.braid.benchmarks.state.TestJob.ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.table.Blobs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateSeederTest {
  private static final String PREFIX = "task/";
  private static final int WIDTH = AccountJob.compileLayout().getWidth();

  @Test
  void theNewestEntryOfEachOfTheOwnersAccountsHasTheTotalsThatTheChecksExpect(@TempDir Path root)
      throws IOException {
    try (BlockingObjectStore store = BlockingObjectStores.openStore(root.toUri())) {
      CheckpointId id = new CheckpointId(1, 1);
      Manifest empty = new Manifest(id, WIDTH, 1, List.of(), List.of(), new byte[] {5}, "job/task");
      store.put(PREFIX + ObjectName.ofCheckpoint(id), new CheckpointObject(id).encodeObject(empty));

      new StateSeeder(TestJob.JOB, store, 16 << 10, 512).seedTasks(Map.of(0, PREFIX));

      Manifest seeded = StateSeeder.readManifest(store, PREFIX);
      Map<Integer, Totals> newestTotals = new HashMap<>();
      for (List<SegmentDescriptor> run : seeded.runs()) {
        readRun(store, run, newestTotals);
      }
      assertThat(seeded.runs()).hasSizeGreaterThan(1);
      assertThat(seeded.metadata()).containsExactly(5);
      assertThat(newestTotals)
          .isEqualTo(
              IntStream.range(0, TestJob.ACCOUNT_COUNT)
                  .filter(TestJob.JOB::isSeeded)
                  .boxed()
                  .collect(Collectors.toMap(rank -> rank, ACCOUNTS::getStoredTotals)));
    }
  }

  private static void readRun(
      BlockingObjectStore store, List<SegmentDescriptor> run, Map<Integer, Totals> newestTotals)
      throws IOException {
    List<Long> hashes = new ArrayList<>();
    long[] row = new long[WIDTH];
    int amountWord = AccountJob.compileLayout().countWords();
    for (SegmentDescriptor segment : run) {
      byte[] content = store.get(PREFIX + segment.getObject()).orElseThrow().content();
      EntryCursor entry = new EntryCursor(content, 0, segment.dataBytes());
      while (entry.advanceEntry()) {
        hashes.add(entry.hashKey());
        entry.readValue(row, 0, WIDTH, Blobs.NONE);
        int keyOffset = entry.getKeyOffset();
        byte[] key = Arrays.copyOfRange(content, keyOffset, keyOffset + entry.getKeyLength());
        newestTotals.putIfAbsent(ACCOUNTS.decodeRank(key), new Totals(row[0], row[amountWord]));
      }
    }
    assertThat(hashes).isSorted();
  }
}

package dev.braid.benchmarks.state;

import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Gives stopped aggregate tasks their accounts' history. It adds one checkpoint to each, whose runs
 * the store's own encoders write, and whose metadata is that of the task's newest checkpoint.
 */
public final class StateSeeder {
  private static final int RANKS_PER_CHUNK = 1 << 20;

  private final AccountJob job;
  private final BlockingObjectStore store;
  private final int segmentBytes;
  private final int blockBytes;
  private final int countWords = AccountJob.compileLayout().countWords();

  StateSeeder(AccountJob job, BlockingObjectStore store, int segmentBytes, int blockBytes) {
    this.job = job;
    this.store = store;
    this.segmentBytes = segmentBytes;
    this.blockBytes = blockBytes;
  }

  /** Seeds the tasks whose storage prefixes {@code prefixes} has by owner. None may have runs. */
  void seedTasks(Map<Integer, String> prefixes) {
    List<IntArrayList[]> chunks =
        IntStream.rangeClosed(0, job.accounts().getCount() / RANKS_PER_CHUNK)
            .parallel()
            .mapToObj(this::groupRanksByOwner)
            .toList();
    List.copyOf(prefixes.entrySet()).parallelStream()
        .forEach(task -> seedTask(task.getValue(), sortByHash(chunks, task.getKey())));
  }

  /** Returns the manifest of a task's newest checkpoint. */
  public static Manifest readManifest(BlockingObjectStore store, String prefix) {
    try {
      ObjectName name =
          store.list(prefix).stream()
              .flatMap(
                  object -> ObjectName.parseName(object.name().substring(prefix.length())).stream())
              .filter(ObjectName::isCheckpoint)
              .max(ObjectName::compareTo)
              .orElseThrow(() -> new IOException(prefix + " has no checkpoint"));
      return CheckpointObject.decodeManifest(
          name, store.get(prefix + name).orElseThrow().content());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private IntArrayList[] groupRanksByOwner(int chunk) {
    IntArrayList[] ranksByOwner = new IntArrayList[job.aggregateCount()];
    Arrays.setAll(ranksByOwner, owner -> new IntArrayList());
    int end = (int) Math.min(job.accounts().getCount(), (chunk + 1L) * RANKS_PER_CHUNK);
    for (int rank = chunk * RANKS_PER_CHUNK; rank < end; rank++) {
      int owner = job.getOwner(rank);
      if (job.seededOwners().get(owner)) {
        ranksByOwner[owner].add(rank);
      }
    }
    Arrays.stream(ranksByOwner).forEach(IntArrayList::trim);
    return ranksByOwner;
  }

  /** Returns the owner's accounts in run order, each as its hash's upper 33 bits and its rank. */
  private long[] sortByHash(List<IntArrayList[]> chunks, int owner) {
    long[] accounts = new long[chunks.stream().mapToInt(chunk -> chunk[owner].size()).sum()];
    int count = 0;
    for (IntArrayList[] chunk : chunks) {
      for (int index = 0; index < chunk[owner].size(); index++) {
        accounts[count++] = chunk[owner].getInt(index);
      }
    }
    SeededCheckpoint.sortByHash(accounts, job.accounts()::encodeKey);
    return accounts;
  }

  private void seedTask(String prefix, long[] accounts) {
    SeededCheckpoint checkpoint =
        new SeededCheckpoint(
            readManifest(store, prefix),
            (name, content) -> putObject(store, prefix + name, content),
            segmentBytes / Accounts.ENTRY_BYTES,
            blockBytes);
    for (int run = 0; run < job.accounts().getRunCount(); run++) {
      writeRun(checkpoint, run, accounts);
    }
    var unused = checkpoint.writeManifest();
  }

  private void writeRun(SeededCheckpoint checkpoint, int run, long[] allAccounts) {
    long[] accounts =
        run == job.accounts().getRunCount() - 1
            ? allAccounts
            : Arrays.stream(allAccounts)
                .parallel()
                .filter(
                    account -> job.accounts().isInRun(SeededCheckpoint.getRowNumber(account), run))
                .toArray();
    checkpoint.writeRun(
        accounts,
        job.accounts()::encodeKey,
        (words, rank) -> {
          Totals totals = job.accounts().getTotalsInRun(rank, run);
          // Every event raises all counters of this view.
          Arrays.fill(words, 0, countWords, totals.version());
          words[countWords] = totals.amount();
        });
  }

  private static void putObject(BlockingObjectStore store, String name, byte[] content) {
    try {
      store.put(name, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

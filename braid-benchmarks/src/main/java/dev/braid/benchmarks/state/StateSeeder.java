package dev.braid.benchmarks.state;

import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.EncodedSegment;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.RowBatch;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Gives stopped aggregate tasks their accounts' history. It adds one checkpoint to each, whose runs
 * the store's own encoders write, and whose metadata is that of the task's newest checkpoint.
 */
final class StateSeeder {
  private static final int RANKS_PER_CHUNK = 1 << 20;
  private static final long RANK_MASK = Integer.MAX_VALUE;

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
  static Manifest readManifest(BlockingObjectStore store, String prefix) {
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
    Arrays.parallelSetAll(
        accounts,
        index -> {
          byte[] key = job.accounts().encodeKey((int) accounts[index]);
          return (KeyHash.hashKey(key, 0, key.length) & ~RANK_MASK) | accounts[index];
        });
    Arrays.parallelSort(accounts);
    return accounts;
  }

  private void seedTask(String prefix, long[] accounts) {
    Manifest previous = readManifest(store, prefix);
    CheckpointId id = new CheckpointId(previous.id().epoch(), previous.id().sequence() + 1);
    Target target = new Target(prefix, id, previous.lazyWidth(), new AtomicLong());
    List<List<SegmentDescriptor>> runs =
        IntStream.range(0, job.accounts().getRunCount())
            .mapToObj(run -> writeRun(target, run, accounts))
            .filter(segments -> !segments.isEmpty())
            .toList();
    Manifest manifest =
        new Manifest(
            id,
            previous.lazyWidth(),
            previous.residentWidth(),
            runs,
            previous.residentSections(),
            previous.metadata(),
            previous.stateName());
    putObject(
        prefix + ObjectName.ofCheckpoint(id), new CheckpointObject(id).encodeObject(manifest));
  }

  private List<SegmentDescriptor> writeRun(Target target, int run, long[] allAccounts) {
    long[] accounts =
        run == job.accounts().getRunCount() - 1
            ? allAccounts
            : Arrays.stream(allAccounts)
                .parallel()
                .filter(account -> job.accounts().isInRun(getRank(account), run))
                .toArray();
    // A segment may end only where the sorted bits of the hash change.
    IntArrayList bounds = IntArrayList.of(0);
    for (int end = 0; end < accounts.length; bounds.add(end)) {
      end = Math.min(accounts.length, end + segmentBytes / Accounts.ENTRY_BYTES);
      while (end < accounts.length && ((accounts[end] ^ accounts[end - 1]) & ~RANK_MASK) == 0) {
        end++;
      }
    }
    return IntStream.range(1, bounds.size())
        .parallel()
        .mapToObj(
            index ->
                writeSegment(target, run, accounts, bounds.getInt(index - 1), bounds.getInt(index)))
        .toList();
  }

  private SegmentDescriptor writeSegment(
      Target target, int run, long[] accounts, int from, int to) {
    RowBatch batch = new RowBatch(target.rowWidth(), 0, to - from);
    long[] row = new long[target.rowWidth()];
    for (int index = from; index < to; index++) {
      int rank = getRank(accounts[index]);
      byte[] key = job.accounts().encodeKey(rank);
      Totals totals = job.accounts().getTotalsInRun(rank, run);
      // Every event raises all counters of this view.
      Arrays.fill(row, 0, countWords, totals.version());
      row[countWords] = totals.amount();
      batch.getKeyWriter().writeBytes(key, 0, key.length);
      batch.addRow(row, 0, Blobs.NONE, false);
    }
    EncodedSegment segment = batch.encodeRun(Integer.MAX_VALUE, blockBytes).get(0);
    ObjectName name =
        new ObjectName(
            target.id().epoch(), target.id().sequence(), target.segmentCount().incrementAndGet());
    putObject(target.prefix() + name, segment.content());
    return segment.describeAt(name, 0);
  }

  private void putObject(String name, byte[] content) {
    try {
      store.put(name, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int getRank(long account) {
    return (int) (account & RANK_MASK);
  }

  private record Target(String prefix, CheckpointId id, int rowWidth, AtomicLong segmentCount) {}
}

package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.accumulator.UserAccumulator;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.core.routing.KeyRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Groups consecutive tumbling windows of a key by their owners. An owner gets each such subset in
 * place of a key, and answers with the merge of its windows. An instance is not thread-safe.
 *
 * <pre>
 * varint         the owner's index
 * sized bytes    the key of the range's oldest window
 * varint ...     each window's distance from that one, in windows and in ascending order
 * </pre>
 */
public final class WindowSubsets {
  /** Bounds an owner's work for one subset, in which each merge can copy kilobytes. */
  private static final int MAX_SUBSET_SIZE_WITH_BLOBS = 64;

  private static final int NO_WINDOW = -1;

  private final KeyRouter router;
  private final int maxSubsetSize;

  /** For each window, the bytes of its key from the window's start on. */
  private final byte[][] keySuffixes;

  /** A linked list of windows for each owner. All heads are {@link #NO_WINDOW} between calls. */
  private final int[] firstWindowsByOwner;

  private final int[] nextWindows;
  private final int[] usedOwners;
  private final ByteWriter buffer = new ByteWriter();

  public WindowSubsets(JobTopology job, int view, long startMillis, int windowCount) {
    ViewPlan plan = job.plan().views().get(view);
    WindowPlan window = Objects.requireNonNull(plan.window());
    router = new KeyRouter(job);
    maxSubsetSize = chooseMaxSubsetSize(plan.layout());
    keySuffixes = new byte[windowCount][];
    for (int index = 0; index < windowCount; index++) {
      buffer.clear();
      WindowKey.writeSuffix(
          startMillis + index * window.sizeMillis(), plan.keyColumns().size() > 1, buffer);
      keySuffixes[index] = buffer.toByteArray();
    }
    firstWindowsByOwner = new int[job.parallelism().aggregateCount()];
    Arrays.fill(firstWindowsByOwner, NO_WINDOW);
    nextWindows = new int[windowCount];
    usedOwners = new int[windowCount];
  }

  /** Appends the subsets of the key whose oldest window is {@code oldestKey} to {@code target}. */
  public void addSubsets(byte[] oldestKey, List<byte[]> target) {
    int prefixLength = WindowKey.findPrefixLength(oldestKey, 0, oldestKey.length);
    buffer.clear();
    buffer.writeBytes(oldestKey, 0, prefixLength);
    int usedOwnerCount = 0;
    for (int window = keySuffixes.length - 1; window >= 0; window--) {
      buffer.truncate(prefixLength);
      buffer.writeBytes(keySuffixes[window], 0, keySuffixes[window].length);
      int owner = router.getOwnerIndex(buffer.getArray(), 0, buffer.size());
      if (firstWindowsByOwner[owner] == NO_WINDOW) {
        usedOwners[usedOwnerCount++] = owner;
      }
      nextWindows[window] = firstWindowsByOwner[owner];
      firstWindowsByOwner[owner] = window;
    }
    for (int index = 0; index < usedOwnerCount; index++) {
      while (firstWindowsByOwner[usedOwners[index]] != NO_WINDOW) {
        target.add(takeSubset(usedOwners[index], oldestKey));
      }
    }
  }

  public static int readOwnerIndex(byte[] subset) {
    return new ByteReader(subset).readVarInt();
  }

  /** Returns the keys of a subset's windows, oldest first. */
  public static List<byte[]> listKeys(byte[] subset, ViewPlan view) {
    long sizeMillis = Objects.requireNonNull(view.window()).sizeMillis();
    ByteReader reader = new ByteReader(subset);
    reader.readVarInt();
    byte[] oldestKey = reader.readSizedBytes();
    long oldestStartMillis = WindowKey.parseStart(oldestKey, 0, oldestKey.length);
    List<byte[]> keys = new ArrayList<>(reader.getRemaining());
    while (reader.hasRemaining()) {
      keys.add(
          WindowKey.copyWithStart(oldestKey, oldestStartMillis + reader.readVarInt() * sizeMillis));
    }
    return keys;
  }

  private byte[] takeSubset(int owner, byte[] oldestKey) {
    buffer.clear();
    buffer.writeVarLong(owner);
    buffer.writeSizedBytes(oldestKey, 0, oldestKey.length);
    int window = firstWindowsByOwner[owner];
    for (int size = 0; size < maxSubsetSize && window != NO_WINDOW; size++) {
      buffer.writeVarLong(window);
      window = nextWindows[window];
    }
    firstWindowsByOwner[owner] = window;
    return buffer.toByteArray();
  }

  /** A user-defined merge of windows can fail, which must fail the read and not the owner. */
  private static int chooseMaxSubsetSize(RowLayout layout) {
    if (layout.accumulators().stream().anyMatch(UserAccumulator.class::isInstance)) {
      return 1;
    }
    return layout.getBlobCount() > 0 ? MAX_SUBSET_SIZE_WITH_BLOBS : Integer.MAX_VALUE;
  }
}

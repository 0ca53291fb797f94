package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.ExpiryBackup;
import dev.braid.state.Horizon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partial task's copy of each owner's horizon (R13). Each array has one element for each owner.
 *
 * @param horizons up to where the task has discarded its rows
 * @param discardedCounts the number of its events below those horizons
 * @param eventCounts the number of events in its rows
 * @param backups an element is null if the task has no backup of that owner's expiry
 */
public record StoredPartialExpiry(
    long[] horizons,
    long[] discardedCounts,
    StoredWindowCounts eventCounts,
    @Nullable ExpiryBackup[] backups) {
  static StoredPartialExpiry createInitial(int ownerCount) {
    long[] horizons = new long[ownerCount];
    Arrays.fill(horizons, Horizon.NO_TIME);
    return new StoredPartialExpiry(
        horizons, new long[ownerCount], StoredWindowCounts.EMPTY, new ExpiryBackup[ownerCount]);
  }

  /**
   * Returns this state for {@code ownerCount} parents, each with the highest horizon of its
   * children (R16).
   */
  public StoredPartialExpiry mergeChildren(int ownerCount) {
    if (horizons.length <= ownerCount) {
      return this;
    }
    StoredPartialExpiry merged = createInitial(ownerCount);
    for (int edge = 0; edge < horizons.length; edge++) {
      merged.horizons[edge % ownerCount] =
          Math.max(merged.horizons[edge % ownerCount], horizons[edge]);
      merged.discardedCounts[edge % ownerCount] += discardedCounts[edge];
    }
    List<StoredWindowCounts.Window> windows = new ArrayList<>();
    for (StoredWindowCounts.Window window : eventCounts.windows()) {
      long[] counts = new long[ownerCount];
      for (int edge = 0; edge < horizons.length; edge++) {
        boolean isExpired = window.endMillis() <= merged.horizons[edge % ownerCount];
        (isExpired ? merged.discardedCounts : counts)[edge % ownerCount] += window.counts()[edge];
      }
      windows.add(new StoredWindowCounts.Window(window.endMillis(), counts));
    }
    return new StoredPartialExpiry(
        merged.horizons, merged.discardedCounts, new StoredWindowCounts(windows), merged.backups);
  }

  static StoredPartialExpiry readFrom(ByteReader reader) {
    long[] horizons = reader.readSizedWords();
    StoredPartialExpiry expiry =
        new StoredPartialExpiry(
            horizons,
            reader.readSizedWords(),
            StoredWindowCounts.readFrom(reader, horizons.length),
            new ExpiryBackup[horizons.length]);
    for (int owner = 0; owner < horizons.length; owner++) {
      expiry.backups[owner] = ExpiryBackup.readNullable(reader);
    }
    return expiry;
  }

  void writeTo(ByteWriter writer) {
    writer.writeSizedWords(horizons);
    writer.writeSizedWords(discardedCounts);
    eventCounts.writeTo(writer);
    for (ExpiryBackup backup : backups) {
      ExpiryBackup.writeNullable(backup, writer);
    }
  }
}

package dev.braid.core.aggregate;

import dev.braid.core.channel.Marker;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.metadata.StoredMarkers;
import dev.braid.core.metadata.StoredMarkers.Entry;
import dev.braid.core.routing.KeyRouter;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * An owner's record of the split events that its slots may lack (R9).
 *
 * <p>Every split event before the owner's cursors is either in a slot or has an entry here. An
 * entry lasts until the partial task's rows cover the marker's whole block, because the key's later
 * events in that block bring no marker. A checkpoint holds cursors, slots and entries of one
 * instant, so the same is true after a restore of any checkpoint. See journal/split-key-markers.md.
 */
final class OutstandingMarkers {
  /**
   * A candidate may have this many entries, and two more for each partition. Beyond that all keys
   * count as marked, so the outage of a partial task fills no memory (P3).
   */
  private static final int BASE_ENTRY_LIMIT = 1024;

  private final TaskId owner;
  private final int group;
  private final KeyRouter router;
  private final HotKeyPolicy policy;
  private final List<MarkerSet> setsByCandidate;
  private int maxEntryCount;
  private int gapCount;

  /** Creates an empty record, which is ready once {@link #handleTopology} has been called. */
  OutstandingMarkers(JobTopology topology, TaskId owner) {
    this.owner = owner;
    this.group = topology.findGroup(owner.stage());
    this.router = new KeyRouter(topology);
    this.policy = topology.hotKeyPolicy();
    this.setsByCandidate =
        Stream.generate(MarkerSet::new).limit(topology.parallelism().fanOut()).toList();
  }

  void restoreFrom(StoredMarkers stored) {
    gapCount = stored.gapCount();
    for (int candidate = 0; candidate < setsByCandidate.size(); candidate++) {
      stored.entriesByCandidate().get(candidate).forEach(setsByCandidate.get(candidate)::addEntry);
    }
  }

  /** Marks all keys before the {@code cursors} of a checkpoint whose format has no markers. */
  void markEarlierInput(long[] cursors, JobTopology topology) {
    List<Long> startOffsets = topology.getGroup(group).startOffsets();
    for (int partition = 0; partition < cursors.length; partition++) {
      long startOffset = partition < startOffsets.size() ? startOffsets.get(partition) : 0;
      if (cursors[partition] > policy.findFirstDerivableOffset(startOffset)) {
        markAllKeysBefore(partition, cursors[partition]);
      }
    }
  }

  StoredMarkers captureMarkers() {
    return new StoredMarkers(
        gapCount, setsByCandidate.stream().map(MarkerSet::listEntries).toList());
  }

  /** Marks all keys in each new accepted gap, since a partial task may have its events. */
  void handleTopology(JobTopology topology) {
    maxEntryCount = BASE_ENTRY_LIMIT + 2 * topology.countSources();
    List<AcceptedGap> gaps = topology.repairs().gaps();
    for (; gapCount < gaps.size(); gapCount++) {
      AcceptedGap gap = gaps.get(gapCount);
      List<TaskId> tasks = new ArrayList<>(router.listCandidates(owner));
      tasks.add(owner);
      if (!gap.isSkip() && gap.affectsAnyTask(group, tasks)) {
        markAllKeysBefore(gap.source().index(), gap.toOffset());
      }
    }
  }

  int findCandidate(int partition, Marker marker) {
    return router.chooseCandidate(partition, marker.block());
  }

  void addMarker(int partition, Marker marker) {
    MarkerSet set = setsByCandidate.get(findCandidate(partition, marker));
    set.addEntry(new Entry(marker.keyHash(), partition, (marker.block() + 1) * policy.blockSize()));
    if (set.getEntryCount() > maxEntryCount) {
      set.widenToAllKeys();
    }
  }

  /** Declares that the slots include all events of {@code candidate} before {@code cursors}. */
  void removeCoveredMarkers(int candidate, long[] cursors) {
    setsByCandidate.get(candidate).removeCoveredEntries(cursors);
  }

  boolean isMarked(int candidate, long keyHash) {
    return setsByCandidate.get(candidate).containsKey(keyHash);
  }

  boolean hasMarkers(int candidate) {
    return !setsByCandidate.get(candidate).isEmpty();
  }

  /**
   * Returns the hashes of the candidate's marked keys, which may include {@link
   * MarkerSet#ALL_KEYS}.
   */
  LongSet copyKeyHashes(int candidate) {
    return setsByCandidate.get(candidate).copyKeyHashes();
  }

  /** Replaces the markers that the offsets before {@code endOffset} may have had. */
  private void markAllKeysBefore(int partition, long endOffset) {
    if (endOffset > 0) {
      setsByCandidate.forEach(
          set -> set.addEntry(new Entry(MarkerSet.ALL_KEYS, partition, endOffset)));
      addMarker(partition, new Marker(MarkerSet.ALL_KEYS, (endOffset - 1) / policy.blockSize()));
    }
  }
}

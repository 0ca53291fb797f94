package dev.braid.core.metadata;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.routing.Shard;
import dev.braid.state.KeyFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Converts the metadata of a parent's checkpoint into that of one child (R16). The cursors,
 * markers, stamps and result positions hold for each subset of the parent's keys, so they stay the
 * same.
 */
public final class ChildMetadata {
  private ChildMetadata() {}

  public static OwnerMetadata decodeMetadata(byte[] bytes, JobTopology job, TaskId child) {
    TaskId parentId = Objects.requireNonNull(job.parallelism().rescale()).getParent(child);
    JobTopology parentJob = job.deriveParentJob();
    OwnerMetadata parent = (OwnerMetadata) MetadataCodec.decodeMetadata(bytes, parentJob, parentId);
    Shard shard = Shard.ofOwner(job.parallelism(), child);
    KeyFilter ownKeys = shard.createKeyFilter(job.plan().views().get(child.stage()));
    List<StoredSink> sinks = new ArrayList<>();
    for (int sink = 0;
        sink < job.results().size() && sinks.size() < parent.sinks().size();
        sink++) {
      SinkPlan plan = job.plan().sinks().get(sink);
      if (plan.view() == child.stage() && plan.isDropped()) {
        sinks.add(StoredSink.DROPPED);
      } else if (plan.view() == child.stage()) {
        StoredSink stored = parent.sinks().get(sinks.size());
        List<TaskId> parentEdges = new KeyRouter(parentJob).listSinkTasks(sink, parentId);
        sinks.add(
            new StoredSink(
                new KeyRouter(job)
                    .listSinkTasks(sink, child).stream()
                        .map(
                            task ->
                                selectKeys(stored.edges().get(parentEdges.indexOf(task)), ownKeys))
                        .toList(),
                stored.fill()));
      }
    }
    StoredSlots slots = parent.slots();
    return new OwnerMetadata(
        parent.cursors(),
        // The first child has the totals of all slots. With a retention, each child then recounts.
        child.equals(parentId)
            ? slots
            : new StoredSlots(
                slots.resetCounts(), 0, StoredWindowCounts.EMPTY, slots.baseSealMillis()),
        parent.slotPositions(),
        parent.coveredStamps(),
        parent.markers(),
        parent.expiry() == null ? null : selectExpiry(parent.expiry(), parent.childCounts(), shard),
        sinks);
  }

  private static StoredExpiry selectExpiry(
      StoredExpiry parent, @Nullable StoredChildCounts childCounts, Shard shard) {
    if (childCounts == null || childCounts.ownerCount() != shard.modulus()) {
      throw new FormatException("it precedes the backup that its task wrote for the split");
    }
    int childNumber = shard.index() / (shard.modulus() / childCounts.ownCounts().length);
    return new StoredExpiry(
        parent.announcedMillis(),
        parent.sealedMillis(),
        parent.horizonMillis(),
        parent.maxHorizonMillis(),
        parent.isHorizonFinal(),
        parent.isRestoring(),
        selectCounts(parent.counts(), childCounts, childNumber),
        parent.resultState(),
        parent.writeTimes());
  }

  /** The first child gets all that {@code parts} does not assign to another one. */
  private static StoredExpiredCounts selectCounts(
      StoredExpiredCounts totals, StoredChildCounts parts, int childNumber) {
    boolean isFirstChild = childNumber == 0;
    ToLongFunction<long[]> selectPart =
        counts -> isFirstChild ? -Arrays.stream(counts).skip(1).sum() : counts[childNumber];
    Map<Long, Long> provisionalCounts = new TreeMap<>();
    if (isFirstChild) {
      totals
          .provisionalCounts()
          .windows()
          .forEach(window -> provisionalCounts.put(window.endMillis(), window.counts()[0]));
    }
    parts
        .provisionalCounts()
        .windows()
        .forEach(
            window ->
                provisionalCounts.merge(
                    window.endMillis(), selectPart.applyAsLong(window.counts()), Long::sum));
    return new StoredExpiredCounts(
        (isFirstChild ? totals.ownCount() : 0) + selectPart.applyAsLong(parts.ownCounts()),
        isFirstChild ? totals.includedCounts() : new long[totals.includedCounts().length],
        StoredExpiredCounts.UNKNOWN,
        StoredWindowCounts.EMPTY,
        new StoredWindowCounts(
            provisionalCounts.entrySet().stream()
                .filter(window -> window.getValue() > 0)
                .map(
                    window ->
                        new StoredWindowCounts.Window(
                            window.getKey(), new long[] {window.getValue()}))
                .toList()),
        totals.mergedEndMillis());
  }

  private static StoredSinkEdge selectKeys(StoredSinkEdge edge, KeyFilter ownKeys) {
    KeyList keys = new KeyList();
    edge.unconfirmedKeys()
        .visitKeys(
            (key, offset, length) -> {
              if (ownKeys.containsKey(key, offset, length)) {
                keys.addKey(key, offset, length);
              }
            });
    return new StoredSinkEdge(
        edge.scanOffsets(),
        edge.hasSpilledRows(),
        edge.spillIncludesAllRows(),
        edge.markGeneration(),
        edge.confirmedPosition(),
        edge.settledRanges(),
        edge.scanPosition(),
        edge.laterScanOffsets(),
        keys);
  }
}

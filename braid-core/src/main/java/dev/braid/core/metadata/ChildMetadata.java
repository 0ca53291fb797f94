package dev.braid.core.metadata;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.routing.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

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
    List<StoredSink> sinks = new ArrayList<>();
    for (int sink = 0;
        sink < job.results().size() && sinks.size() < parent.sinks().size();
        sink++) {
      if (job.plan().sinks().get(sink).view() == child.stage()) {
        StoredSink stored = parent.sinks().get(sinks.size());
        List<TaskId> parentEdges = new KeyRouter(parentJob).listSinkTasks(sink, parentId);
        sinks.add(
            new StoredSink(
                new KeyRouter(job)
                    .listSinkTasks(sink, child).stream()
                        .map(
                            task ->
                                selectKeys(stored.edges().get(parentEdges.indexOf(task)), shard))
                        .toList(),
                stored.fill()));
      }
    }
    StoredSlots slots = parent.slots();
    return new OwnerMetadata(
        parent.cursors(),
        // Only the sum of all owners' counts of split keys is exact from here on.
        new StoredSlots(
            slots.resetCounts(),
            child.equals(parentId) ? slots.keyCount() : 0,
            slots.windowCounts(),
            slots.baseSealMillis()),
        parent.slotPositions(),
        parent.coveredStamps(),
        parent.markers(),
        parent.expiry(),
        sinks);
  }

  private static StoredSinkEdge selectKeys(StoredSinkEdge edge, Shard shard) {
    KeyList keys = new KeyList();
    edge.unconfirmedKeys()
        .visitKeys(
            (key, offset, length) -> {
              if (shard.containsKey(key, offset, length)) {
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

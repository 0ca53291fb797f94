package dev.braid.core.origin;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.metadata.ChildMetadata;
import dev.braid.core.metadata.KeyList;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.OwnerMetadata;
import dev.braid.core.metadata.PartialMetadata;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.metadata.SourceOffsets;
import dev.braid.core.metadata.StoredExpiry;
import dev.braid.core.metadata.StoredMarkers;
import dev.braid.core.metadata.StoredResultState;
import dev.braid.core.metadata.StoredSink;
import dev.braid.core.metadata.StoredSinkEdge;
import dev.braid.core.metadata.StoredSlots;
import dev.braid.core.metadata.StoredWindowCounts;
import dev.braid.core.metadata.TaskMetadata;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.Horizon;
import dev.braid.state.RowPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the metadata of a task's checkpoint into that of the same task in a new job. The base
 * checkpoints of different tasks are from different instants, so all that one task knows of another
 * is discarded.
 */
public final class BaseMetadata {

  private BaseMetadata() {}

  /**
   * Returns the encoded base of {@code task}, given the original's metadata, or null if that has no
   * state.
   */
  public static byte[] convertMetadata(byte @Nullable [] original, JobTopology job, TaskId task) {
    TaskMetadata metadata =
        original == null
            ? TaskMetadata.createInitial(job, task)
            : MetadataCodec.decodeMetadata(original, job.deriveOriginal(), task);
    if (metadata instanceof SourceMetadata source) {
      metadata = convertSource(source, job, task);
    } else if (metadata instanceof OwnerMetadata owner) {
      metadata = convertOwner(owner, job, task);
    } else if (metadata instanceof PartialMetadata partial && partial.expiry() != null) {
      // These copies of an owner's expiry may be later than its base.
      Arrays.fill(partial.expiry().backups(), null);
      List<TaskId> owners = new KeyRouter(job).listOwners(task);
      Rescale rescale = job.parallelism().rescale();
      if (rescale != null
          && partial.expiry().horizons().length < owners.size()
          && owners.stream().anyMatch(rescale::isSplit)) {
        throw new FormatException("it precedes the backup that its task wrote for the split");
      }
      // The original may have been cancelled during a rescale, before its first split.
      metadata =
          new PartialMetadata(
              partial.cursors(),
              partial.changeLog(),
              partial.mayPrecedeLostState(),
              partial.expiry().mergeChildren(owners.size()));
    }
    return MetadataCodec.encodeMetadata(metadata);
  }

  /** Returns the encoded base of {@code child}, given the metadata of the original's parent. */
  public static byte[] convertParentMetadata(byte[] parent, JobTopology job, TaskId child) {
    return MetadataCodec.encodeMetadata(
        convertOwner(
            ChildMetadata.decodeMetadata(parent, job.deriveOriginal(), child), job, child));
  }

  /**
   * Returns the encoded base of an owner of imported rows.
   *
   * @param lastWindowEndMillis the end of the rows' last window, or {@link Long#MIN_VALUE}
   */
  public static byte[] createImportedMetadata(
      JobTopology job, TaskId task, long lastWindowEndMillis) {
    OwnerMetadata owner =
        convertOwner((OwnerMetadata) TaskMetadata.createInitial(job, task), job, task);
    if (owner.expiry() != null) {
      // The result topics must retain the imported windows until they expire.
      owner.expiry().writeTimes().endMillis()[0] = lastWindowEndMillis;
    }
    return MetadataCodec.encodeMetadata(owner);
  }

  /** A receiver's base may be older than the source's, so nothing counts as trimmed. */
  private static SourceMetadata convertSource(SourceMetadata source, JobTopology job, TaskId task) {
    long trimOffset = job.getGroup(task.stage()).startOffsets().get(task.index());
    long position = source.offsets().position();
    return new SourceMetadata(
        new SourceOffsets(
            position,
            trimOffset,
            position,
            trimOffset / job.hotKeyPolicy().blockSize(),
            SourceOffsets.NO_EMIT_LIMIT),
        source.hotKeys(),
        source.rejections(),
        source.leaderEpochs(),
        source.checkedLeaderEpoch(),
        source.lastBatch(),
        source.firstBatches(),
        source.clocks());
  }

  private static OwnerMetadata convertOwner(OwnerMetadata owner, JobTopology job, TaskId task) {
    StoredExpiry expiry = owner.expiry();
    long[] coveredStamps = new long[owner.coveredStamps().length];
    return new OwnerMetadata(
        owner.cursors(),
        retireSlots(owner.slots(), expiry == null ? Horizon.NO_TIME : expiry.sealedMillis()),
        List.of(),
        coveredStamps,
        markAllKeys(owner.markers()),
        expiry == null ? null : convertExpiry(expiry),
        unconfirmAllRows(owner, job, task));
  }

  /**
   * A slot may be ahead of its partial task's base. Only those of sealed windows are never
   * replaced.
   */
  private static StoredSlots retireSlots(StoredSlots slots, long sealedMillis) {
    List<StoredWindowCounts.Window> windows = new ArrayList<>();
    for (StoredWindowCounts.Window window : slots.windowCounts().windows()) {
      long[] counts = window.counts().clone();
      if (window.endMillis() > sealedMillis) {
        Arrays.fill(counts, 0, slots.resetCounts().length, 0);
      }
      windows.add(new StoredWindowCounts.Window(window.endMillis(), counts));
    }
    long[] baseSealMillis =
        LongStream.concat(Arrays.stream(slots.baseSealMillis()), LongStream.of(sealedMillis))
            .toArray();
    return new StoredSlots(
        slots.resetCounts(), slots.keyCount(), new StoredWindowCounts(windows), baseSealMillis);
  }

  /**
   * Adds an entry that lasts until the candidate's first snapshot, which covers the sources' heads
   * (R7). The gap count 0 makes the owner mark all keys before each gap too.
   */
  private static @Nullable StoredMarkers markAllKeys(@Nullable StoredMarkers markers) {
    if (markers == null) {
      return null;
    }
    List<StoredMarkers.Entry> allKeys =
        List.of(new StoredMarkers.Entry(StoredMarkers.ALL_KEYS, 0, 0));
    return new StoredMarkers(
        0,
        markers.entriesByCandidate().stream()
            .map(entries -> Stream.concat(entries.stream(), allKeys.stream()).toList())
            .toList());
  }

  /**
   * The announcement rests on slots that no longer count, and nothing is written to the new topics.
   */
  private static StoredExpiry convertExpiry(StoredExpiry expiry) {
    return new StoredExpiry(
        expiry.sealedMillis(),
        expiry.sealedMillis(),
        expiry.horizonMillis(),
        expiry.horizonMillis(),
        /* isHorizonFinal= */ false,
        /* isRestoring= */ false,
        expiry.counts(),
        StoredResultState.EMPTY,
        expiry.writeTimes());
  }

  /** A new mark generation marks every row. The new topics may have other partition counts. */
  private static List<StoredSink> unconfirmAllRows(
      OwnerMetadata owner, JobTopology job, TaskId task) {
    long markGeneration =
        1
            + owner.sinks().stream()
                .flatMap(sink -> sink.edges().stream())
                .mapToLong(StoredSinkEdge::markGeneration)
                .reduce(0, Math::max);
    KeyRouter router = new KeyRouter(job);
    List<StoredSink> sinks = new ArrayList<>();
    for (int index = 0; index < job.results().size(); index++) {
      SinkPlan sink = job.plan().sinks().get(index);
      ResultTopic topic = job.results().get(index);
      if (sink.view() == task.stage() && sink.isDropped()) {
        sinks.add(StoredSink.DROPPED);
      } else if (sink.view() == task.stage()) {
        sinks.add(
            new StoredSink(
                router.listSinkTasks(index, task).stream()
                    .sorted(Comparator.comparingInt(TaskId::index))
                    .map(sinkTask -> createUnconfirmedEdge(topic, sinkTask, markGeneration))
                    .toList(),
                sink.addedLater()
                    ? new StoredSink.Fill(RowPage.END, RowPage.END, Horizon.NO_TIME)
                    : null));
      }
    }
    return sinks;
  }

  private static StoredSinkEdge createUnconfirmedEdge(
      ResultTopic topic, TaskId sinkTask, long markGeneration) {
    long[] startOffsets =
        Arrays.stream(topic.listPartitions(sinkTask.index()))
            .mapToLong(topic.startOffsets()::get)
            .toArray();
    return new StoredSinkEdge(
        startOffsets,
        /* hasSpilledRows= */ true,
        /* spillIncludesAllRows= */ true,
        markGeneration,
        ResultPosition.NONE,
        OffsetRanges.NONE,
        RowPage.START,
        startOffsets,
        new KeyList());
  }
}

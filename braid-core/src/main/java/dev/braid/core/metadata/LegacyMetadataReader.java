package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import dev.braid.core.metadata.StoredExpiry.WriteTimes;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.record.RejectionCounts;
import dev.braid.core.routing.HotSetHistory;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.routing.StoredHotKeys;
import dev.braid.core.routing.StoredHotKeys.Sample;
import dev.braid.state.Horizon;
import dev.braid.state.RowPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Migrates checkpoint metadata of versions 1 to 6. Those have no tags, so the order of the reads in
 * this class is their format, and the job supplies the lengths that they omit.
 */
final class LegacyMetadataReader {
  static final int LAST_VERSION = 6;

  private final ByteReader reader;
  private final int version;

  /** {@code reader} is positioned after the version byte. */
  LegacyMetadataReader(ByteReader reader, int version) {
    this.reader = reader;
    this.version = version;
  }

  TaskMetadata readMetadata(JobTopology job, TaskId task) {
    return switch (task.kind()) {
      case SOURCE -> readSource(job, task);
      case PARTIAL -> readPartial(hasRetention(job, task));
      case AGGREGATE -> readOwner(job, task);
      case SINK -> throw new IllegalArgumentException("a sink task has no checkpoint: " + task);
    };
  }

  private SourceMetadata readSource(JobTopology job, TaskId source) {
    JobTopology group = job.selectGroup(source.stage());
    int viewCount = group.plan().views().size();
    long position = reader.readVarLong();
    long trimOffset = reader.readVarLong();
    long fallbackPosition = reader.readVarLong();
    long emitLimit = reader.readVarLong();
    StoredHotKeys hotKeys = readHotKeys(viewCount);
    StoredRejections rejections = readRejections(job, source, viewCount);
    StoredLeaderEpochs leaderEpochs =
        version >= 2 ? StoredLeaderEpochs.readFrom(reader) : StoredLeaderEpochs.EMPTY;
    List<StoredClock> clocks =
        readElements(SourceMetadata.countClocks(group), () -> StoredClock.readFrom(reader));
    long fallbackTrimBlock =
        version >= 2 ? reader.readVarLong() : trimOffset / group.hotKeyPolicy().blockSize();
    return new SourceMetadata(
        new SourceOffsets(position, trimOffset, fallbackPosition, fallbackTrimBlock, emitLimit),
        hotKeys,
        rejections,
        leaderEpochs,
        version >= 5 ? reader.readVarInt() : RecordBatch.UNKNOWN_LEADER_EPOCH,
        BatchChecksum.NONE,
        List.of(),
        clocks);
  }

  private StoredHotKeys readHotKeys(int viewCount) {
    return new StoredHotKeys(
        HotSetHistory.readFrom(reader, viewCount),
        readElements(
            viewCount,
            () ->
                version >= 4 ? Sample.readFrom(reader) : Sample.ofHashes(reader.readSizedWords())),
        version >= 3 ? reader.readSizedWords() : new long[0]);
  }

  private StoredRejections readRejections(JobTopology job, TaskId source, int viewCount) {
    // Versions 1 and 2 have one count, of the records that all views have rejected.
    RejectionCounts counts =
        version >= 3
            ? RejectionCounts.readFrom(reader, viewCount)
            : new RejectionCounts(viewCount, reader.readVarLong());
    RejectionCounts sharedCounts =
        version >= 4 ? RejectionCounts.readFrom(reader, 0) : counts.copyTotals();
    List<RejectedRecord> records = StoredRejections.readRecords(reader, source.index());
    // Where the overlap is unknown, taking all records as shared counts none of them twice.
    return version >= 4 && hasExactOverlap(job, source.stage())
        ? new StoredRejections(counts, sharedCounts, new RejectionCounts(0, 0), records)
        : new StoredRejections(counts, counts.copyTotals(), counts.copyTotals(), records);
  }

  /**
   * Returns false if the group's shared counts may stem from a checkpoint before version 4, or from
   * a time when the rule switch of an earlier group was pending.
   */
  private static boolean hasExactOverlap(JobTopology job, int group) {
    return job.selectGroup(group).plan().views().get(0).languageVersion() > 0
        && IntStream.range(0, group)
            .mapToObj(earlierGroup -> job.selectGroup(earlierGroup).plan())
            .noneMatch(
                plan ->
                    plan.misreadsCompactDates()
                        || plan.views().get(0).selectOutputRules() == InputRules.V1);
  }

  StoredCursors readCursors() {
    long[] offsets = reader.readSizedWords();
    int[] leaderEpochs = new int[offsets.length];
    Arrays.setAll(
        leaderEpochs,
        partition ->
            version >= 2 ? (int) reader.readSignedVarLong() : RecordBatch.UNKNOWN_LEADER_EPOCH);
    return new StoredCursors(offsets, leaderEpochs, version >= 5 ? reader.readVarLong() : 0);
  }

  private PartialMetadata readPartial(boolean hasRetention) {
    StoredCursors cursors = readCursors();
    StoredPartialExpiry expiry = hasRetention ? readPartialExpiry() : null;
    return new PartialMetadata(
        cursors, readChangeLog(), reader.hasRemaining() && reader.readBoolean(), expiry);
  }

  private StoredPartialExpiry readPartialExpiry() {
    long[] horizons = reader.readSizedWords();
    long[] discardedCounts = reader.readSizedWords();
    StoredWindowCounts eventCounts = readWindowCounts(horizons.length);
    @Nullable ExpiryBackup[] backups = new ExpiryBackup[horizons.length];
    for (int owner = 0; version >= 3 && owner < horizons.length; owner++) {
      backups[owner] = ExpiryBackup.readNullable(reader, /* hasResultState= */ version >= 4);
    }
    return new StoredPartialExpiry(horizons, discardedCounts, eventCounts, backups);
  }

  private StoredChangeLog readChangeLog() {
    return switch (version) {
      case 1, 2 -> StoredChangeLog.EMPTY;
      case 3 ->
          new StoredChangeLog(reader.readVarLong(), List.of(), StoredChangeLog.readChanges(reader));
      default -> StoredChangeLog.readFrom(reader);
    };
  }

  private OwnerMetadata readOwner(JobTopology job, TaskId task) {
    int fanOut = job.parallelism().fanOut();
    StoredExpiry expiry = hasRetention(job, task) ? readExpiry() : null;
    return new OwnerMetadata(
        readCursors(),
        new StoredSlots(
            version >= 2 ? reader.readSizedWords() : new long[fanOut],
            version >= 3 ? reader.readVarLong() : 0,
            expiry == null ? StoredWindowCounts.EMPTY : readWindowCounts(fanOut + 1)),
        List.of(),
        version >= 3 ? reader.readSizedWords() : new long[fanOut],
        version >= 4 ? StoredMarkers.readFrom(reader) : null,
        expiry,
        readSinks(job, task));
  }

  private StoredExpiry readExpiry() {
    long announcedMillis = reader.readSignedVarLong();
    long sealedMillis = reader.readSignedVarLong();
    long horizonMillis = reader.readSignedVarLong();
    StoredExpiredCounts counts =
        version >= 3
            ? StoredExpiredCounts.readFrom(reader)
            : StoredExpiredCounts.ofTotals(
                reader.readVarLong(), reader.readSizedWords(), StoredExpiredCounts.UNKNOWN);
    StoredResultState resultState = version >= 4 ? StoredResultState.readFrom(reader) : null;
    boolean isRestoring = version >= 3 && reader.readBoolean();
    long maxHorizonMillis = version >= 3 ? reader.readSignedVarLong() : sealedMillis;
    return new StoredExpiry(
        announcedMillis,
        sealedMillis,
        horizonMillis,
        maxHorizonMillis,
        /* isHorizonFinal= */ false,
        isRestoring,
        counts,
        resultState,
        version >= 4 ? WriteTimes.readFrom(reader) : WriteTimes.createInitial());
  }

  private List<StoredSink> readSinks(JobTopology job, TaskId owner) {
    KeyRouter router = new KeyRouter(job);
    List<StoredSink> sinks = new ArrayList<>();
    for (int sink = 0; sink < job.plan().sinks().size(); sink++) {
      SinkPlan plan = job.plan().sinks().get(sink);
      // A checkpoint from before a sink was added ends before that sink's fields.
      if (plan.view() == owner.stage() && (!plan.addedLater() || reader.hasRemaining())) {
        sinks.add(
            new StoredSink(
                readElements(router.listSinkTasks(sink, owner).size(), this::readSinkEdge),
                plan.addedLater() ? readFill(hasRetention(job, owner)) : null));
      }
    }
    return sinks;
  }

  StoredSinkEdge readSinkEdge() {
    if (version >= 4) {
      return StoredSinkEdge.readFrom(reader);
    }
    long[] scanOffsets = reader.readSizedWords();
    boolean hasSpilledRows = reader.readBoolean();
    if (version == 3) {
      return new StoredSinkEdge(
          scanOffsets,
          hasSpilledRows,
          reader.readBoolean(),
          reader.readVarLong(),
          ResultPosition.readFrom(reader),
          OffsetRanges.NONE,
          RowPage.START,
          scanOffsets,
          KeyList.readFrom(reader));
    }
    // Without leader epochs, a partition that has lost records and regrown looks intact. So all
    // rows are marked, and the sink compares them with its whole partitions.
    long[] startOffsets = new long[scanOffsets.length];
    return new StoredSinkEdge(
        startOffsets,
        /* hasSpilledRows= */ true,
        /* spillIncludesAllRows= */ true,
        JobOffsets.getGeneration(scanOffsets[0]) + 1,
        ResultPosition.ofOffsets(scanOffsets),
        OffsetRanges.NONE,
        RowPage.START,
        startOffsets,
        KeyList.readFrom(reader));
  }

  private StoredSink.Fill readFill(boolean hasRetention) {
    return new StoredSink.Fill(
        reader.readLong(), reader.readLong(), hasRetention ? reader.readLong() : Horizon.NO_TIME);
  }

  /**
   * Before version 3 the rows of split keys are resident, and the task counts them as it moves
   * them.
   */
  private StoredWindowCounts readWindowCounts(int counterCount) {
    return version >= 3
        ? StoredWindowCounts.readFrom(reader, counterCount)
        : StoredWindowCounts.EMPTY;
  }

  private static <T> List<T> readElements(int count, Supplier<T> elementReader) {
    return IntStream.range(0, count).mapToObj(index -> elementReader.get()).toList();
  }

  private static boolean hasRetention(JobTopology job, TaskId task) {
    return job.plan().views().get(task.stage()).findExpiringWindow().isPresent();
  }
}

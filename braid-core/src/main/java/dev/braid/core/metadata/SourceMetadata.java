package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.FieldCodec;
import dev.braid.core.routing.StoredHotKeys;
import java.util.Collections;
import java.util.List;

/**
 * The whole checkpoint of a source task.
 *
 * @param checkedLeaderEpoch the leader epoch that the source has checked for a truncation, or
 *     {@link RecordBatch#UNKNOWN_LEADER_EPOCH}
 * @param lastBatch a Kafka batch shortly before the position, or {@link BatchChecksum#NONE}
 * @param firstBatches an early Kafka batch of each of the last leader epochs that the source has
 *     read
 * @param clocks one for each view of the source's group that has a retention
 */
public record SourceMetadata(
    SourceOffsets offsets,
    StoredHotKeys hotKeys,
    StoredRejections rejections,
    StoredLeaderEpochs leaderEpochs,
    int checkedLeaderEpoch,
    BatchChecksum lastBatch,
    List<BatchChecksum> firstBatches,
    List<StoredClock> clocks)
    implements TaskMetadata {
  /** {@code group} is the result of {@link JobTopology#selectGroup}. */
  public static SourceMetadata createInitial(JobTopology group, int partition) {
    long startOffset = group.input().startOffsets().get(partition);
    long startBlock = startOffset / group.hotKeyPolicy().blockSize();
    int viewCount = group.plan().views().size();
    return new SourceMetadata(
        new SourceOffsets(
            startOffset, startOffset, startOffset, startBlock, SourceOffsets.NO_EMIT_LIMIT),
        StoredHotKeys.createInitial(startBlock, viewCount),
        StoredRejections.createEmpty(viewCount),
        StoredLeaderEpochs.EMPTY,
        RecordBatch.UNKNOWN_LEADER_EPOCH,
        BatchChecksum.NONE,
        List.of(),
        Collections.nCopies(countClocks(group), StoredClock.INITIAL));
  }

  static int countClocks(JobTopology group) {
    return (int)
        group.plan().views().stream().filter(view -> view.findExpiringWindow().isPresent()).count();
  }

  static SourceMetadata readSections(SectionReader sections, int partition) {
    return new SourceMetadata(
        sections.readSection(Section.SOURCE_OFFSETS, SourceOffsets::readFrom),
        sections.readSection(Section.HOT_KEYS, StoredHotKeys::readFrom),
        sections.readSection(
            Section.REJECTIONS, reader -> StoredRejections.readFrom(reader, partition)),
        sections.readSection(Section.LEADER_EPOCHS, StoredLeaderEpochs::readFrom),
        sections.readSection(Section.CHECKED_LEADER_EPOCH, ByteReader::readInt),
        sections
            .readOptionalSection(Section.LAST_BATCH, BatchChecksum::readFrom)
            .orElse(BatchChecksum.NONE),
        sections
            .readOptionalSection(
                Section.FIRST_BATCHES,
                reader -> FieldCodec.readList(reader, BatchChecksum::readFrom))
            .orElse(List.of()),
        sections.readSection(
            Section.PARTITION_CLOCKS,
            reader -> FieldCodec.readList(reader, StoredClock::readFrom)));
  }

  void writeSections(SectionWriter sections) {
    sections.writeSection(Section.SOURCE_OFFSETS, offsets::writeTo);
    sections.writeSection(Section.HOT_KEYS, hotKeys::writeTo);
    sections.writeSection(Section.REJECTIONS, rejections::writeTo);
    sections.writeSection(Section.LEADER_EPOCHS, leaderEpochs::writeTo);
    sections.writeSection(
        Section.CHECKED_LEADER_EPOCH, writer -> writer.writeInt(checkedLeaderEpoch));
    if (!lastBatch.isNone()) {
      sections.writeSection(Section.LAST_BATCH, lastBatch::writeTo);
    }
    if (!firstBatches.isEmpty()) {
      sections.writeSection(
          Section.FIRST_BATCHES,
          writer ->
              FieldCodec.writeList(writer, firstBatches, (target, batch) -> batch.writeTo(target)));
    }
    sections.writeSection(
        Section.PARTITION_CLOCKS,
        writer -> FieldCodec.writeList(writer, clocks, (target, clock) -> clock.writeTo(target)));
  }
}

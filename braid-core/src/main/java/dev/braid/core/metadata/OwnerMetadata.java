package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.FieldCodec;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint metadata of an aggregate task.
 *
 * @param slotPositions the input of the slots that is beyond the cursors
 * @param coveredStamps for each partial task, the stamp up to which the slots include every change
 * @param markers null if they are unknown, in which case all keys before the cursors are marked
 * @param expiry null unless the view has a retention
 * @param sinks in the order of the view's sinks. The list ends before the first sink that the task
 *     did not feed.
 * @param childCounts null unless the view has a retention, and the task is about to be split
 */
public record OwnerMetadata(
    StoredCursors cursors,
    StoredSlots slots,
    List<InputPosition> slotPositions,
    long[] coveredStamps,
    @Nullable StoredMarkers markers,
    @Nullable StoredExpiry expiry,
    List<StoredSink> sinks,
    @Nullable StoredChildCounts childCounts)
    implements ReceiverMetadata {

  /** Creates the metadata of an owner that is no parent. */
  public OwnerMetadata(
      StoredCursors cursors,
      StoredSlots slots,
      List<InputPosition> slotPositions,
      long[] coveredStamps,
      @Nullable StoredMarkers markers,
      @Nullable StoredExpiry expiry,
      List<StoredSink> sinks) {
    this(cursors, slots, slotPositions, coveredStamps, markers, expiry, sinks, null);
  }

  static OwnerMetadata createInitial(JobTopology job, TaskId task) {
    int fanOut = job.parallelism().fanOut();
    boolean hasRetention = job.plan().views().get(task.stage()).findExpiringWindow().isPresent();
    return new OwnerMetadata(
        StoredCursors.INITIAL,
        new StoredSlots(new long[fanOut], 0, StoredWindowCounts.EMPTY),
        List.of(),
        new long[fanOut],
        new StoredMarkers(0, Collections.nCopies(fanOut, List.of())),
        hasRetention ? StoredExpiry.createInitial(fanOut) : null,
        List.of());
  }

  static OwnerMetadata readSections(SectionReader sections) {
    return new OwnerMetadata(
        sections.readSection(Section.CURSORS, StoredCursors::readFrom),
        sections.readSection(Section.SLOTS, StoredSlots::readFrom),
        sections
            .readOptionalSection(Section.SLOT_POSITIONS, InputPosition::readList)
            .orElse(List.of()),
        sections.readSection(Section.COVERED_STAMPS, ByteReader::readSizedWords),
        sections.readOptionalSection(Section.MARKERS, StoredMarkers::readFrom).orElse(null),
        sections.readOptionalSection(Section.OWNER_EXPIRY, StoredExpiry::readFrom).orElse(null),
        sections.readSection(
            Section.SINKS, reader -> FieldCodec.readList(reader, StoredSink::readFrom)),
        sections
            .readOptionalSection(Section.CHILD_COUNTS, StoredChildCounts::readFrom)
            .orElse(null));
  }

  void writeSections(SectionWriter sections) {
    sections.writeSection(Section.CURSORS, cursors::writeTo);
    sections.writeSection(Section.SLOTS, slots::writeTo);
    if (!slotPositions.isEmpty()) {
      sections.writeSection(
          Section.SLOT_POSITIONS, writer -> InputPosition.writeList(slotPositions, writer));
    }
    sections.writeSection(Section.COVERED_STAMPS, writer -> writer.writeSizedWords(coveredStamps));
    if (markers != null) {
      sections.writeSection(Section.MARKERS, markers::writeTo);
    }
    if (expiry != null) {
      sections.writeSection(Section.OWNER_EXPIRY, expiry::writeTo);
    }
    sections.writeSection(
        Section.SINKS,
        writer -> FieldCodec.writeList(writer, sinks, (target, sink) -> sink.writeTo(target)));
    if (childCounts != null) {
      sections.writeSection(Section.CHILD_COUNTS, childCounts::writeTo);
    }
  }
}

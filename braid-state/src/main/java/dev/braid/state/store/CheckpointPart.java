package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.Section;
import dev.braid.state.format.SegmentDescriptor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One object that a checkpoint needs, and the ranges of it that the checkpoint references. */
public record CheckpointPart(
    ObjectName name,
    boolean hasManifest,
    List<SegmentDescriptor> segments,
    List<Section> sections) {
  /** Returns the parts of {@code checkpoint}, sorted by name. */
  public static List<CheckpointPart> listParts(Manifest checkpoint) {
    Map<ObjectName, List<SegmentDescriptor>> segments =
        checkpoint.runs().stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(SegmentDescriptor::getObject));
    Map<ObjectName, List<Section>> sections =
        checkpoint.listSections().stream().collect(Collectors.groupingBy(Section::object));
    return checkpoint.collectObjects().stream()
        .sorted()
        .map(
            name ->
                new CheckpointPart(
                    name,
                    name.equals(ObjectName.ofCheckpoint(checkpoint.id())),
                    segments.getOrDefault(name, List.of()),
                    sections.getOrDefault(name, List.of())))
        .toList();
  }

  /** Returns a lower bound of the object's size. */
  public int computeMinBytes() {
    return sections.stream().mapToInt(Section::getEndOffset).reduce(1, Math::max);
  }

  boolean isListedIn(ObjectListing listing) {
    return listing.sizes().getOrDefault(name, 0L) >= computeMinBytes();
  }

  /**
   * Returns {@code content}, or throws {@link FormatException} if a referenced range is corrupt.
   */
  public byte[] verifyContent(byte[] content) {
    if (content.length < computeMinBytes()) {
      throw new FormatException(name + " is truncated to " + content.length + " bytes");
    }
    if (hasManifest) {
      CheckpointObject.decodeManifest(name, content);
    }
    for (Section section : sections) {
      section.verifyContent(Arrays.copyOfRange(content, section.offset(), section.getEndOffset()));
    }
    for (SegmentDescriptor segment : segments) {
      byte[] bytes =
          segment.getSizeBytes() == content.length
              ? content
              : Arrays.copyOfRange(content, segment.getOffset(), segment.index().getEndOffset());
      SegmentRange.extractIndex(segment, bytes).verifyData(bytes);
    }
    return content;
  }
}

package dev.braid.state.format;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.state.CheckpointId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Describes one checkpoint.
 *
 * @param runs the lazy table's runs, newest first, each with its segments in hash order
 * @param residentSections entries of the resident table; a later section overwrites an earlier one
 * @param stateName the {@link dev.braid.state.StoreSpecification#stateName} of the store that wrote
 *     it, or null in format version 1
 */
public record Manifest(
    CheckpointId id,
    int lazyWidth,
    int residentWidth,
    List<List<SegmentDescriptor>> runs,
    List<Section> residentSections,
    byte[] metadata,
    @Nullable String stateName) {

  static Manifest readFrom(ByteReader reader, boolean hasStateName) {
    CheckpointId id = new CheckpointId(reader.readVarInt(), reader.readVarLong());
    int lazyWidth = reader.readVarInt();
    int residentWidth = reader.readVarInt();
    List<List<SegmentDescriptor>> runs = readList(reader, Manifest::readRun);
    List<Section> residentSections = readList(reader, Section::readFrom);
    byte[] metadata = reader.readSizedBytes();
    String stateName = hasStateName ? reader.readString() : null;
    return new Manifest(id, lazyWidth, residentWidth, runs, residentSections, metadata, stateName);
  }

  void writeTo(ByteWriter writer) {
    writeReferences(writer);
    writer.writeSizedBytes(metadata, 0, metadata.length);
    writeStateName(writer);
  }

  /** Returns the size of what {@link #writeTo} writes, without copying the metadata. */
  int computeEncodedBytes() {
    ByteWriter otherFields = new ByteWriter();
    writeReferences(otherFields);
    otherFields.writeVarLong(metadata.length);
    writeStateName(otherFields);
    return otherFields.size() + metadata.length;
  }

  private void writeReferences(ByteWriter writer) {
    writer.writeVarLong(id.epoch());
    writer.writeVarLong(id.sequence());
    writer.writeVarLong(lazyWidth);
    writer.writeVarLong(residentWidth);
    writer.writeVarLong(runs.size());
    for (List<SegmentDescriptor> run : runs) {
      writer.writeVarLong(run.size());
      run.forEach(segment -> segment.writeTo(writer));
    }
    writer.writeVarLong(residentSections.size());
    residentSections.forEach(section -> section.writeTo(writer));
  }

  private void writeStateName(ByteWriter writer) {
    if (stateName != null) {
      writer.writeString(stateName);
    }
  }

  public Manifest withStateName(String newName) {
    return new Manifest(id, lazyWidth, residentWidth, runs, residentSections, metadata, newName);
  }

  public Manifest withMetadata(byte[] newMetadata) {
    return new Manifest(
        id, lazyWidth, residentWidth, runs, residentSections, newMetadata, stateName);
  }

  /** Returns the resident sections and each segment's index, which is the end of the segment. */
  public List<Section> listSections() {
    List<Section> sections = new ArrayList<>(residentSections);
    runs.forEach(run -> run.forEach(segment -> sections.add(segment.index())));
    return sections;
  }

  /** Returns all objects that a restore needs, the checkpoint object included. */
  public Set<ObjectName> collectObjects() {
    Set<ObjectName> objects = new HashSet<>();
    objects.add(ObjectName.ofCheckpoint(id));
    listSections().forEach(section -> objects.add(section.object()));
    return objects;
  }

  private static List<SegmentDescriptor> readRun(ByteReader reader) {
    List<SegmentDescriptor> segments = readList(reader, SegmentDescriptor::readFrom);
    if (segments.isEmpty()) {
      throw new FormatException("manifest has a run without segments");
    }
    return segments;
  }

  private static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> readElement) {
    List<T> elements = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      elements.add(readElement.apply(reader));
    }
    return elements;
  }
}

package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;

/**
 * Encodes checkpoint metadata as a version byte and tagged {@link Section}s. A new field is a new
 * optional section. {@link LegacyMetadataReader} migrates the versions that had no sections.
 */
public final class MetadataCodec {
  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final int FORMAT_VERSION = 10;

  private MetadataCodec() {}

  public static byte[] encodeMetadata(TaskMetadata metadata) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    SectionWriter sections = new SectionWriter(writer);
    if (metadata instanceof SourceMetadata source) {
      source.writeSections(sections);
    } else if (metadata instanceof PartialMetadata partial) {
      partial.writeSections(sections);
    } else {
      ((OwnerMetadata) metadata).writeSections(sections);
    }
    return writer.toByteArray();
  }

  /**
   * Decodes the metadata of {@code task}. {@code job} is the whole job, also for a source.
   *
   * @throws FormatException if {@code bytes} are malformed or have an unknown format version
   */
  public static TaskMetadata decodeMetadata(byte[] bytes, JobTopology job, TaskId task) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readByte();
    if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new FormatException(
          "checkpoint metadata has format version %d, expected %d to %d"
              .formatted(version, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
    }
    if (version <= LegacyMetadataReader.LAST_VERSION) {
      return new LegacyMetadataReader(reader, version).readMetadata(job, task);
    }
    SectionReader sections = new SectionReader(reader);
    return switch (task.kind()) {
      case SOURCE -> SourceMetadata.readSections(sections, task.index());
      case PARTIAL -> PartialMetadata.readSections(sections);
      case AGGREGATE -> OwnerMetadata.readSections(sections);
      case SINK -> throw new IllegalArgumentException("a sink task has no checkpoint: " + task);
    };
  }
}

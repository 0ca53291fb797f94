package dev.braid.core.transfer;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.schema.StoredSchema;
import dev.braid.state.CheckpointId;
import java.util.Map;
import java.util.TreeMap;

/**
 * The only mutable object of a job's copy. It names one checkpoint for each task with state.
 *
 * <pre>
 * format version (1 byte)
 * description      string, see {@link JobDescription}
 * copiedMillis     varint
 * checkpoints      varint count; for each, the task's name and varints of epoch and sequence
 * schemas          only if there are any: varint count; for each, a signed varint id and {@link StoredSchema}
 * end - 8          XXH3 of all preceding bytes (8)
 * </pre>
 */
public record CopyIndex(
    JobDescription description,
    long copiedMillis,
    Map<String, CheckpointId> checkpointsByTask,
    Map<Integer, StoredSchema> schemasById) {
  /** It differs from all names of a cluster's store, as the prefix of the other objects does. */
  public static final String OBJECT_NAME = "copy/index";

  private static final int FORMAT_VERSION = 1;

  /** Throws {@link CopyException} if {@code content} is corrupt or from a later release. */
  public static CopyIndex decodeIndex(byte[] content) {
    int length = content.length - Long.BYTES;
    try {
      if (length <= 0
          || new ByteReader(content, length, Long.BYTES).readLong()
              != computeChecksum(content, length)) {
        throw new FormatException("its checksum is wrong");
      }
      ByteReader reader = new ByteReader(content, 0, length);
      reader.checkFormatVersion("the index", FORMAT_VERSION);
      JobDescription description = JobDescription.decodeDescription(reader.readString());
      long copiedMillis = reader.readVarLong();
      Map<String, CheckpointId> checkpoints = new TreeMap<>();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        checkpoints.put(
            reader.readString(), new CheckpointId(reader.readVarInt(), reader.readVarLong()));
      }
      Map<Integer, StoredSchema> schemas = new TreeMap<>();
      for (int remaining = reader.hasRemaining() ? reader.readCount() : 0;
          remaining > 0;
          remaining--) {
        schemas.put((int) reader.readSignedVarLong(), StoredSchema.readFields(reader));
      }
      return new CopyIndex(description, copiedMillis, checkpoints, schemas);
    } catch (FormatException unreadable) {
      throw new CopyException("cannot read " + OBJECT_NAME + ": " + unreadable.getMessage());
    }
  }

  static String formatJobPrefix(JobTopology job) {
    return "copy/backups/" + job.uniqueName() + "/";
  }

  static String formatTaskPrefix(JobTopology job, TaskId task) {
    return "copy/" + job.getBackupPrefix(task);
  }

  byte[] encodeIndex() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeString(description.encodeDescription());
    writer.writeVarLong(copiedMillis);
    writer.writeVarLong(checkpointsByTask.size());
    checkpointsByTask.forEach(
        (task, id) -> {
          writer.writeString(task);
          writer.writeVarLong(id.epoch());
          writer.writeVarLong(id.sequence());
        });
    if (!schemasById.isEmpty()) {
      writer.writeVarLong(schemasById.size());
      schemasById.forEach(
          (id, schema) -> {
            writer.writeSignedVarLong(id);
            schema.writeFields(writer);
          });
    }
    writer.writeLong(computeChecksum(writer.getArray(), writer.size()));
    return writer.toByteArray();
  }

  private static long computeChecksum(byte[] content, int length) {
    return Hashing.xxh3_64().hashBytesToLong(content, 0, length);
  }
}

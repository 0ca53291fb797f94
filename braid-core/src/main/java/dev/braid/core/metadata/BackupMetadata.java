package dev.braid.core.metadata;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import java.util.List;

/** The part of a checkpoint's metadata that a backup manifest holds. */
public final class BackupMetadata {
  private BackupMetadata() {}

  /** Returns {@code bytes} without the sinks' edges, whose unconfirmed keys can take megabytes. */
  public static byte[] summarizeMetadata(byte[] bytes, JobTopology job, TaskId task) {
    if (!(MetadataCodec.decodeMetadata(bytes, job, task) instanceof OwnerMetadata owner)) {
      return bytes;
    }
    return MetadataCodec.encodeMetadata(
        new OwnerMetadata(
            owner.cursors(),
            owner.slots(),
            owner.slotPositions(),
            owner.coveredStamps(),
            owner.markers(),
            owner.expiry(),
            owner.sinks().stream().map(sink -> new StoredSink(List.of(), sink.fill())).toList()));
  }
}

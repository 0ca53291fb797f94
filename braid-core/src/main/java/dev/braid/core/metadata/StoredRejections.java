package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import dev.braid.core.placement.FieldCodec;
import dev.braid.core.record.RejectionCounts;
import java.util.List;

/**
 * The rejected and unmatched records before a source's position.
 *
 * @param sharedCounts the records among {@code counts} that a source of earlier views may count too
 * @param uncertainCounts the records among {@code sharedCounts} of which that is not known
 */
public record StoredRejections(
    RejectionCounts counts,
    RejectionCounts sharedCounts,
    RejectionCounts uncertainCounts,
    List<RejectedRecord> recentRejections) {
  public static StoredRejections createEmpty(int viewCount) {
    return new StoredRejections(
        new RejectionCounts(viewCount, 0),
        new RejectionCounts(0, 0),
        new RejectionCounts(0, 0),
        List.of());
  }

  static StoredRejections readFrom(ByteReader reader, int partition) {
    int viewCount = reader.readCount();
    return new StoredRejections(
        RejectionCounts.readFrom(reader, viewCount),
        RejectionCounts.readFrom(reader, 0),
        RejectionCounts.readFrom(reader, 0),
        readRecords(reader, partition));
  }

  static List<RejectedRecord> readRecords(ByteReader reader, int partition) {
    return FieldCodec.readList(
        reader, item -> new RejectedRecord(partition, item.readVarLong(), item.readString()));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(counts.getViewCount());
    counts.writeTo(writer);
    sharedCounts.writeTo(writer);
    uncertainCounts.writeTo(writer);
    FieldCodec.writeList(
        writer,
        recentRejections,
        (target, rejection) -> {
          target.writeVarLong(rejection.offset());
          target.writeString(rejection.reason());
        });
  }
}

package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.placement.FieldCodec;
import java.util.List;

/**
 * Where the result topics have the confirmed rows of an owner's windows (R10).
 *
 * @param losses the losses of expired rows that the operator has yet to accept
 */
public record StoredResultState(List<ResultLoss> losses, List<Partition> partitions) {
  public static final StoredResultState EMPTY = new StoredResultState(List.of(), List.of());

  /** The entries of one result partition. Both their times and their offsets ascend. */
  public record Partition(int sink, int partition, List<Entry> entries) {
    static Partition readFrom(ByteReader reader) {
      return new Partition(
          reader.readVarInt(), reader.readVarInt(), FieldCodec.readList(reader, Entry::readFrom));
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarLong(sink);
      writer.writeVarLong(partition);
      FieldCodec.writeList(writer, entries, (target, entry) -> entry.writeTo(target));
    }
  }

  /**
   * No row between the previous entry's offset and {@code offset} has a window that ends before
   * {@code firstEndMillis}.
   *
   * @param leaderEpoch that of the record before {@code offset}
   * @param markerChecksum that of the marker before {@code offset}, or {@link
   *     ResultPosition#NO_MARKER}
   */
  public record Entry(long firstEndMillis, long offset, int leaderEpoch, int markerChecksum) {
    public Entry extendTo(Entry later) {
      return new Entry(firstEndMillis, later.offset, later.leaderEpoch, later.markerChecksum);
    }

    public Entry withGeneration(long generation) {
      long movedOffset = JobOffsets.fromKafkaOffset(generation, JobOffsets.toKafkaOffset(offset));
      return new Entry(firstEndMillis, movedOffset, leaderEpoch, markerChecksum);
    }

    static Entry readFrom(ByteReader reader) {
      long firstEndMillis = reader.readSignedVarLong();
      long offset = reader.readVarLong();
      long packed = reader.readSignedVarLong();
      return new Entry(
          firstEndMillis, offset, (int) packed, ResultPosition.unpackMarkerChecksum(packed));
    }

    void writeTo(ByteWriter writer) {
      writer.writeSignedVarLong(firstEndMillis);
      writer.writeVarLong(offset);
      writer.writeSignedVarLong(ResultPosition.packEpochAndChecksum(leaderEpoch, markerChecksum));
    }
  }

  public static StoredResultState readFrom(ByteReader reader) {
    return new StoredResultState(
        ResultLoss.readList(reader), FieldCodec.readList(reader, Partition::readFrom));
  }

  public void writeTo(ByteWriter writer) {
    ResultLoss.writeList(losses, writer);
    FieldCodec.writeList(writer, partitions, (target, partition) -> partition.writeTo(target));
  }
}

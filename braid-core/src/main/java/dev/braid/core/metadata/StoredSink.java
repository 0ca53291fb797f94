package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.placement.FieldCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An owner's state for one sink (R10).
 *
 * @param edges one for each sink task that the owner feeds
 * @param fill null unless the sink was added later
 */
public record StoredSink(List<StoredSinkEdge> edges, @Nullable Fill fill) {
  /** Keeps the position of a dropped sink in {@link OwnerMetadata#sinks}. */
  public static final StoredSink DROPPED = new StoredSink(List.of(), null);

  /**
   * The progress of passing the existing rows to an added sink.
   *
   * @param position the key hash at which the fill continues
   * @param limit the key hash that the epoch does not pass while this checkpoint is retained
   * @param omittedEndMillis windows up to this end had expired before the owner knew of the sink
   */
  public record Fill(long position, long limit, long omittedEndMillis) {}

  static StoredSink readFrom(ByteReader reader) {
    return new StoredSink(
        FieldCodec.readList(reader, StoredSinkEdge::readFrom),
        reader.readBoolean()
            ? new Fill(reader.readLong(), reader.readLong(), reader.readLong())
            : null);
  }

  void writeTo(ByteWriter writer) {
    FieldCodec.writeList(writer, edges, (target, edge) -> edge.writeTo(target));
    writer.writeBoolean(fill != null);
    if (fill != null) {
      writer.writeLong(fill.position());
      writer.writeLong(fill.limit());
      writer.writeLong(fill.omittedEndMillis());
    }
  }
}

package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.placement.FieldCodec;
import java.util.List;

/**
 * The Kafka leader epochs of the offsets that a source may replay. Each range ends where the next
 * one starts, and the last one at {@code endOffset}.
 */
public record StoredLeaderEpochs(long endOffset, List<Range> ranges) {
  public static final StoredLeaderEpochs EMPTY = new StoredLeaderEpochs(0, List.of());

  /** Consecutive offsets with one leader epoch. */
  public record Range(long startOffset, int leaderEpoch) {}

  static StoredLeaderEpochs readFrom(ByteReader reader) {
    return new StoredLeaderEpochs(
        reader.readVarLong(),
        FieldCodec.readList(
            reader, item -> new Range(item.readVarLong(), (int) item.readSignedVarLong())));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(endOffset);
    FieldCodec.writeList(
        writer,
        ranges,
        (target, range) -> {
          target.writeVarLong(range.startOffset());
          target.writeSignedVarLong(range.leaderEpoch());
        });
  }
}

package dev.braid.core.plan;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * The first {@code limit} rows of a view in {@code order}, for each window if the view has windows.
 * It has no task and no stored state.
 *
 * @param view the name of the ranked view
 */
public record RankingPlan(String name, String view, RowOrder order, int limit) {
  public static final int MAX_LIMIT = 1_000;

  public static RankingPlan readFrom(ByteReader reader) {
    return new RankingPlan(
        reader.readString(), reader.readString(), RowOrder.readFrom(reader), reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name);
    writer.writeString(view);
    order.writeTo(writer);
    writer.writeVarLong(limit);
  }
}

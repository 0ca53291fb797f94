package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.placement.FieldCodec;
import java.util.List;

/**
 * The keys that a partial task has changed last, with their stamps (R9).
 *
 * @param defaultForgottenStamp applies to the owners that {@code forgottenStamps} does not list
 * @param changes in the order of their stamps
 */
public record StoredChangeLog(
    long defaultForgottenStamp, List<ForgottenStamp> forgottenStamps, List<Change> changes) {
  public static final StoredChangeLog EMPTY = new StoredChangeLog(0, List.of(), List.of());

  /** The last stamp of an owner's keys that have left the log. */
  public record ForgottenStamp(int ownerIndex, long stamp) {}

  /** The last change of a key. */
  public record Change(byte[] key, long stamp) {}

  static StoredChangeLog readFrom(ByteReader reader) {
    return new StoredChangeLog(
        reader.readVarLong(),
        FieldCodec.readList(
            reader, item -> new ForgottenStamp(item.readVarInt(), item.readVarLong())),
        readChanges(reader));
  }

  static List<Change> readChanges(ByteReader reader) {
    return FieldCodec.readList(
        reader, item -> new Change(item.readSizedBytes(), item.readVarLong()));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(defaultForgottenStamp);
    FieldCodec.writeList(
        writer,
        forgottenStamps,
        (target, forgotten) -> {
          target.writeVarLong(forgotten.ownerIndex());
          target.writeVarLong(forgotten.stamp());
        });
    FieldCodec.writeList(
        writer,
        changes,
        (target, change) -> {
          target.writeSizedBytes(change.key(), 0, change.key().length);
          target.writeVarLong(change.stamp());
        });
  }
}

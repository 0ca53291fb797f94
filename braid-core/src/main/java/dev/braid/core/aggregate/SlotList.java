package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.Blobs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The slots of one key, which are stored as one blob of the owner's row.
 *
 * <pre>
 * varint  revision
 * varint  slot count
 * for each slot: varints of layoutGeneration * 2^32 + candidate and of jobGeneration * 2^32 + resetCount,
 *   the words, and the blobs
 * </pre>
 *
 * @param revision rises with each change, so that merging two encoded lists selects the newer
 */
record SlotList(long revision, List<Slot> slots) {
  static final SlotList EMPTY = new SlotList(0, List.of());

  /**
   * The last row that the owner took from a partial task.
   *
   * @param resetCount how often a repair had reset that task when it sent the row
   * @param jobGeneration the number of jobs that had the row before the one of that task
   */
  record Slot(int candidate, int jobGeneration, long resetCount, long[] words, byte[][] blobs) {
    long getVersion() {
      return words[RowLayout.VERSION];
    }

    boolean hasSameSender(Slot other) {
      return candidate == other.candidate
          && jobGeneration == other.jobGeneration
          && resetCount == other.resetCount;
    }
  }

  static SlotList decodeList(byte @Nullable [] blob, RowLayout layout) {
    if (blob == null) {
      return EMPTY;
    }
    ByteReader reader = new ByteReader(blob);
    SlotList list = new SlotList(reader.readVarLong(), new ArrayList<>());
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      long header = reader.readVarLong();
      int candidate = (int) header;
      long sender = reader.readVarLong();
      Slot slot =
          new Slot(
              candidate,
              (int) (sender >>> Integer.SIZE),
              (int) sender,
              new long[layout.getWidth()],
              Blobs.createBlobs(layout.getBlobCount()));
      EntryCodec.readValue(reader, layout, header >>> Integer.SIZE, slot.words(), slot.blobs());
      list.slots().add(slot);
    }
    return list;
  }

  static byte[] selectNewerBlob(byte[] left, byte[] right) {
    return new ByteReader(left).readVarLong() >= new ByteReader(right).readVarLong() ? left : right;
  }

  /** Returns the slot that {@code slot} would replace. */
  Optional<Slot> findPredecessor(Slot slot) {
    return slots.stream().filter(slot::hasSameSender).findFirst();
  }

  SlotList withSlot(Slot slot) {
    List<Slot> updated = new ArrayList<>(slots);
    updated.removeIf(slot::hasSameSender);
    updated.add(slot);
    return new SlotList(revision + 1, updated);
  }

  byte[] encodeList(RowLayout layout) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(revision);
    writer.writeVarLong(slots.size());
    for (Slot slot : slots) {
      int generation = layout.findLastUsedGeneration(slot.words(), 0, slot.blobs());
      writer.writeVarLong((long) generation << Integer.SIZE | slot.candidate());
      writer.writeVarLong((long) slot.jobGeneration() << Integer.SIZE | slot.resetCount());
      EntryCodec.writeValue(writer, slot.words(), 0, layout, generation, slot.blobs());
    }
    return writer.toByteArray();
  }
}

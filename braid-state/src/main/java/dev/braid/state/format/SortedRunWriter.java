package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.CheckpointId;
import dev.braid.state.StoreSpecification;
import dev.braid.state.table.RowMerger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Builds the only run of a base checkpoint from entries that the caller has sorted. */
public final class SortedRunWriter {
  /** It precedes the checkpoints of all epochs. */
  public static final CheckpointId BASE_ID = new CheckpointId(0, 1);

  private static final int BLOCK_BYTES = 4 << 10;

  private final RunBuilder builder;
  private final BiConsumer<ObjectName, byte[]> onSegment;
  private final List<SegmentDescriptor> segments = new ArrayList<>();

  /** {@code onSegment} gets each object that the checkpoint will reference. */
  public SortedRunWriter(int segmentBytes, BiConsumer<ObjectName, byte[]> onSegment) {
    this.builder = new RunBuilder(segmentBytes, Math.min(segmentBytes, BLOCK_BYTES));
    this.onSegment = onSegment;
  }

  /**
   * Appends the entry of a whole row to {@code target}. The words and the optional blob of {@code
   * layout} that the arrays lack are empty.
   */
  public static void encodeEntry(
      RowMerger layout, byte[] key, long[] words, byte[][] blobs, ByteWriter target) {
    EntryWriter writer =
        new EntryWriter(target, layout.getRequiredBlobCount(), layout.getExtension());
    writer.writeKey(key, 0, key.length, /* isDelta= */ false, blobs);
    writer.writeValue(
        Arrays.copyOf(words, layout.getWidth()),
        0,
        layout.getOriginalWidth(),
        layout.getWidth(),
        blobs);
  }

  /** Returns the checkpoint object of a base without rows. */
  public static byte[] encodeEmptyCheckpoint(StoreSpecification store, byte[] metadata) {
    return new SortedRunWriter(BLOCK_BYTES, (name, content) -> {})
        .finishCheckpoint(store, metadata);
  }

  /** Orders distinct keys as a run does, after their signed hashes. */
  public static int compareKeys(EntryCursor left, EntryCursor right) {
    return left.compareKeys(right);
  }

  /** Adds the entry at which {@code cursor} stands. Its key must follow all earlier ones. */
  public void addEntry(long hash, EntryCursor cursor) {
    cursor.copyEntry(hash, builder);
    if (builder.hasSegments()) {
      passSegments();
    }
  }

  /** Passes on the last segment, and returns the checkpoint object. */
  public byte[] finishCheckpoint(StoreSpecification store, byte[] metadata) {
    builder.finishRun();
    passSegments();
    return new CheckpointObject(BASE_ID)
        .encodeObject(
            new Manifest(
                BASE_ID,
                store.merger().getWidth(),
                store.residentWidth(),
                segments.isEmpty() ? List.of() : List.of(segments),
                List.of(),
                metadata,
                store.stateName()));
  }

  private void passSegments() {
    for (EncodedSegment segment : builder.takeSegments()) {
      ObjectName name = new ObjectName(BASE_ID.epoch(), BASE_ID.sequence(), segments.size() + 1L);
      segments.add(segment.describeAt(name, 0));
      onSegment.accept(name, segment.content());
    }
  }
}

package dev.braid.core.routing;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.placement.FieldCodec;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link HotKeyDetector} in a source's checkpoint (R8).
 *
 * @param samples for each view, the sampled keys of the incomplete block
 * @param timestamps Kafka's timestamps of the sampled records of that block
 */
public record StoredHotKeys(HotSetHistory history, List<Sample> samples, long[] timestamps) {
  /**
   * The state of a {@link KeySample}.
   *
   * @param counts the occurrences of each hash, or null if each occurrence is listed
   * @param sampleCount the number of all added hashes, whether or not they were kept
   */
  public record Sample(long[] hashes, long @Nullable [] counts, int sampleCount) {
    public static Sample ofHashes(long[] hashes) {
      return new Sample(hashes, null, hashes.length);
    }

    public static Sample readFrom(ByteReader reader) {
      long[] hashes = reader.readSizedWords();
      if (!reader.readBoolean()) {
        return ofHashes(hashes);
      }
      long[] counts = new long[hashes.length];
      reader.readWords(counts, 0, counts.length);
      return new Sample(hashes, counts, reader.readVarInt());
    }

    void writeTo(ByteWriter writer) {
      writer.writeSizedWords(hashes);
      writer.writeBoolean(counts != null);
      if (counts != null) {
        writer.writeWords(counts, 0, counts.length);
        writer.writeVarLong(sampleCount);
      }
    }
  }

  /** Returns the state with empty samples and no hot key in {@code firstBlock}. */
  public static StoredHotKeys createInitial(long firstBlock, int viewCount) {
    return new StoredHotKeys(
        HotSetHistory.startAt(firstBlock, viewCount),
        Collections.nCopies(viewCount, Sample.ofHashes(new long[0])),
        new long[0]);
  }

  public static StoredHotKeys readFrom(ByteReader reader) {
    List<Sample> samples = FieldCodec.readList(reader, Sample::readFrom);
    return new StoredHotKeys(
        HotSetHistory.readFrom(reader, samples.size()), samples, reader.readSizedWords());
  }

  public void writeTo(ByteWriter writer) {
    FieldCodec.writeList(writer, samples, (target, sample) -> sample.writeTo(target));
    history.writeTo(writer);
    writer.writeSizedWords(timestamps);
  }
}

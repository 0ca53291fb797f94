package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an owner tells a partial task about the job's accepted gaps.
 *
 * @param gapCount how many of the gaps the owner knows
 * @param appliedGapIndexes the gaps of sources whose end the owner had reached before it knew them,
 *     while it had slots. A gap is listed until the partial task's rows have passed it.
 */
public record GapCoverage(int gapCount, List<Integer> appliedGapIndexes) {
  public static final GapCoverage NONE = new GapCoverage(0, List.of());

  static GapCoverage readFrom(ByteReader reader) {
    return new GapCoverage(
        reader.readVarInt(),
        Stream.generate(reader::readVarInt).limit(reader.readCount()).toList());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(gapCount);
    writer.writeVarLong(appliedGapIndexes.size());
    appliedGapIndexes.forEach(writer::writeVarLong);
  }
}

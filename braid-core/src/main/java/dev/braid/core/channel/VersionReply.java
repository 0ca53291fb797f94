package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Answers the first entries of the {@link VersionQuery} with {@code firstIndex}.
 *
 * @param lowerVersionFlags for each answered entry, whether the owner's row has a lower version
 */
public record VersionReply(long subscription, long firstIndex, List<Boolean> lowerVersionFlags)
    implements Payload {
  public static VersionReply readFrom(ByteReader reader) {
    return new VersionReply(
        reader.readVarLong(),
        reader.readVarLong(),
        Stream.generate(reader::readBoolean).limit(reader.readCount()).toList());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(subscription);
    writer.writeVarLong(firstIndex);
    writer.writeVarLong(lowerVersionFlags.size());
    lowerVersionFlags.forEach(writer::writeBoolean);
  }
}

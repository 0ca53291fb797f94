package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * What a source tells all its receivers with each frame.
 *
 * @param head at least every offset that any epoch of the source has sent (R7), or {@link
 *     #UNKNOWN_HEAD}
 * @param completeThroughMillis every record acknowledged before this time lies before {@code
 *     completeThroughOffset}; zero while unknown
 * @param sourceCount the number of partitions in the source's view of the job; a receiver that
 *     knows fewer can rely on neither of the other two claims
 * @param isCurrent whether the source has worked off the input that accumulated during its restart
 * @param hasBacklog whether the source lags by more than the backlog threshold
 */
public record SourceProgress(
    long head,
    long completeThroughMillis,
    long completeThroughOffset,
    int sourceCount,
    boolean isCurrent,
    boolean hasBacklog) {
  public static final long UNKNOWN_HEAD = -1;

  public static SourceProgress decode(byte[] fields) {
    ByteReader reader = new ByteReader(fields);
    return new SourceProgress(
        reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeSignedVarLong(head);
    writer.writeVarLong(completeThroughMillis);
    writer.writeVarLong(completeThroughOffset);
    writer.writeVarLong(sourceCount);
    writer.writeBoolean(isCurrent);
    writer.writeBoolean(hasBacklog);
    return writer.toByteArray();
  }
}

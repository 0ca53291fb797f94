package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * What a source tells another source of its partition, which serves another group of views (R7).
 *
 * @param needsReply whether the sender waits for the receiver's report
 * @param groupLeaderEpoch the last leader epoch in which neither the sender, its receivers nor
 *     their result topics showed a truncation, or -1
 * @param settledLeaderEpoch the last leader epoch in which the sender's rows are known to lack no
 *     published record, or {@link Integer#MAX_VALUE} if the cluster state holds a loss of its own
 * @param checkProgressCount rises while a version check of the sender's owners advances
 */
public record SiblingReport(
    boolean needsReply, int groupLeaderEpoch, int settledLeaderEpoch, int checkProgressCount)
    implements Payload {
  public static SiblingReport readFrom(ByteReader reader) {
    return new SiblingReport(
        reader.readBoolean(), reader.readInt(), reader.readInt(), reader.readInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(needsReply);
    writer.writeInt(groupLeaderEpoch);
    writer.writeInt(settledLeaderEpoch);
    writer.writeInt(checkProgressCount);
  }
}

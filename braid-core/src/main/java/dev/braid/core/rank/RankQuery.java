package dev.braid.core.rank;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.Payload;
import dev.braid.core.job.Endpoint;
import dev.braid.core.plan.RankingPlan;

/**
 * A request for the first {@code keyCount} keys of one window, to a ranker or to an owner.
 *
 * @param isDefaultWindow see {@link TopRequest#isDefaultWindow}
 */
record RankQuery(
    long queryId,
    RankingPlan ranking,
    long windowStartMillis,
    boolean isDefaultWindow,
    int keyCount)
    implements Payload {
  static RankQuery readFrom(ByteReader reader) {
    return new RankQuery(
        reader.readLong(),
        RankingPlan.readFrom(reader),
        reader.readLong(),
        reader.readBoolean(),
        reader.readVarInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(queryId);
    ranking.writeTo(writer);
    writer.writeLong(windowStartMillis);
    writer.writeBoolean(isDefaultWindow);
    writer.writeVarLong(keyCount);
  }

  RankQuery withIdAndKeyCount(long newQueryId, int newKeyCount) {
    return new RankQuery(newQueryId, ranking, windowStartMillis, isDefaultWindow, newKeyCount);
  }

  /** Answers this query, which arrived from {@code origin}. */
  void sendReply(Outbox outbox, Endpoint origin, MessageHeader header, KeyRanking keys) {
    outbox.addMessage(
        origin,
        header,
        header.sender(),
        writer -> {
          writer.writeLong(queryId);
          keys.writeTo(writer);
        });
  }
}

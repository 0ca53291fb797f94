package dev.braid.core.read;

import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The owner's side of a read. It answers at once and keeps no state; the asking side does the
 * waiting.
 */
public final class ReadServer {
  private ReadServer() {}

  public static void answerQuery(
      Outbox outbox, Message message, Function<byte[], ReadResult> keyReader) {
    ReadQuery query = ReadQuery.readFrom(message.payload());
    List<ReadResult> results = new ArrayList<>(query.keys().size());
    for (byte[] key : query.keys()) {
      results.add(keyReader.apply(key));
    }
    MessageHeader header =
        new MessageHeader(MessageType.READ_REPLY, message.header().jobId(), message.target());
    outbox.addMessage(
        message.origin(),
        header,
        message.target(),
        new ReadReply(query.readId(), query.indexes(), results));
  }
}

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
  /** Later keys are unavailable in this reply, and the asking side repeats them. */
  private static final int MAX_REPLY_VALUE_BYTES = 400 << 10;

  private ReadServer() {}

  public static void answerQuery(
      Outbox outbox, Message message, Function<byte[], ReadResult> keyReader) {
    ReadQuery query = ReadQuery.readFrom(message.payload());
    List<ReadResult> results = new ArrayList<>(query.keys().size());
    int valueBytes = 0;
    for (byte[] key : query.keys()) {
      ReadResult result =
          valueBytes < MAX_REPLY_VALUE_BYTES ? keyReader.apply(key) : ReadResult.UNAVAILABLE;
      results.add(result);
      valueBytes += result.computeValueBytes();
    }
    MessageHeader header =
        new MessageHeader(MessageType.READ_REPLY, message.header().jobId(), message.target());
    outbox.addMessage(
        message.origin(),
        header,
        message.header().sender(),
        new ReadReply(query.readId(), query.indexes(), results));
  }
}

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
  private static final int MAX_REPLY_BLOB_BYTES = 4 << 20;

  private ReadServer() {}

  public static void answerQuery(
      Outbox outbox, Message message, Function<byte[], ReadResult> keyReader) {
    ReadQuery query = ReadQuery.readFrom(message.payload());
    List<ReadResult> results = new ArrayList<>(query.keys().size());
    int blobBytes = 0;
    for (byte[] key : query.keys()) {
      ReadResult result =
          blobBytes < MAX_REPLY_BLOB_BYTES ? keyReader.apply(key) : ReadResult.UNAVAILABLE;
      results.add(result);
      for (byte[] blob : result.blobs()) {
        blobBytes += blob == null ? 0 : blob.length;
      }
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

package dev.braid.core.read;

import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.Payload;
import dev.braid.core.channel.ReadBudget;
import dev.braid.core.job.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The owner's side of a read. It answers at once and keeps no state; the asking side does the
 * waiting.
 */
public final class ReadServer {
  /** Later keys are unavailable in this reply, and the asking side repeats them. */
  private static final int MAX_REPLY_VALUE_BYTES = 400 << 10;

  private ReadServer() {}

  public static void answerProbe(Outbox outbox, Message message) {
    sendReply(outbox, message, MessageType.READ_PROBE_REPLY, ReadProbe.readFrom(message.payload()));
  }

  public static void answerQuery(
      Outbox outbox, Message message, Function<byte[], ReadResult> keyReader) {
    ReadQuery query = ReadQuery.readFrom(message.payload());
    List<ReadResult> results = new ArrayList<>(query.keys().size());
    int valueBytes = 0;
    for (byte[] key : query.keys()) {
      ReadResult result =
          valueBytes < MAX_REPLY_VALUE_BYTES ? keyReader.apply(key) : ReadResult.UNAVAILABLE;
      if (!outbox.getReadBudget().tryAddRow(result.computeValueBytes())) {
        result = ReadResult.UNAVAILABLE;
      }
      results.add(result);
      valueBytes += result.computeValueBytes();
    }
    sendReply(
        outbox,
        message,
        MessageType.READ_REPLY,
        new ReadReply(query.readId(), query.indexes(), results));
  }

  /** Answers a query whose keys are {@link WindowSubsets}. */
  public static void answerWindowQuery(
      Outbox outbox, Message message, BiFunction<byte[], ReadBudget, ReadResult> subsetReader) {
    ReadBudget budget = outbox.getReadBudget();
    answerQuery(
        outbox,
        message,
        subset ->
            budget.permitsMerge() ? subsetReader.apply(subset, budget) : ReadResult.UNAVAILABLE);
  }

  private static void sendReply(Outbox outbox, Message request, MessageType type, Payload reply) {
    MessageHeader header = new MessageHeader(type, request.header().jobId(), request.target());
    Endpoint reader = RelayHeader.findSender(request);
    outbox.addMessage(
        request.origin(),
        reader == null ? header : RelayHeader.addDestination(header, reader),
        request.header().sender(),
        reply);
  }
}

package dev.braid.server.transport;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The unanswered echo requests to one peer. A payload is a 64-bit id, which a reply negates. Unlike
 * a connection's pings, echoes wait in the send queues, so their round trip includes any backlog.
 */
final class EchoRequests {
  private static final int MAX_PENDING_COUNT = 32;

  private final Map<Long, Runnable> callbacksById = new HashMap<>();
  private long lastId;

  Frame createRequest(Runnable onReply) {
    callbacksById.put(++lastId, onReply);
    callbacksById.remove(lastId - MAX_PENDING_COUNT);
    return createFrame(lastId);
  }

  /** Passes the reply to a request to {@code sender}, or runs the callback for a reply. */
  void handleFrame(Frame frame, Consumer<Frame> sender) {
    long id = new ByteReader(frame.payload()).readLong();
    if (id > 0) {
      sender.accept(createFrame(-id));
    } else {
      Optional.ofNullable(callbacksById.remove(-id)).ifPresent(Runnable::run);
    }
  }

  private static Frame createFrame(long id) {
    ByteWriter payload = new ByteWriter(Long.BYTES);
    payload.writeLong(id);
    return new Frame(Frame.ECHO_STREAM, payload.toByteArray());
  }
}

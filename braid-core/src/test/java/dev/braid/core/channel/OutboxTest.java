package dev.braid.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private static final Endpoint ENDPOINT = new Endpoint("worker", 0);
  private static final TaskId TASK = new TaskId(TaskKind.AGGREGATE, 0, 0);
  private static final MessageHeader HEADER = new MessageHeader(MessageType.READ_QUERY, 1, TASK);

  @Test
  void flushReleasesTheBufferOfALargeMessage() {
    Outbox outbox = new Outbox(ENDPOINT);
    byte[] payload = new byte[4 << 20];
    outbox.addMessage(
        ENDPOINT, HEADER, TASK, writer -> writer.writeBytes(payload, 0, payload.length));

    outbox.flush((destination, packet) -> {});

    outbox.addMessage(
        ENDPOINT, HEADER, TASK, writer -> assertThat(writer.getArray().length).isLessThan(1 << 20));
  }
}

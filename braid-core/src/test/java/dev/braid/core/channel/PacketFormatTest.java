package dev.braid.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PacketFormatTest {
  private static final Endpoint ORIGIN = new Endpoint("a:1", 2);
  private static final Endpoint DESTINATION = new Endpoint("b:1", 0);
  private static final TaskId FIRST_TARGET = new TaskId(TaskKind.AGGREGATE, 1, 0);
  private static final TaskId SECOND_TARGET = new TaskId(TaskKind.PARTIAL, 0, 300);

  @Test
  void framesForOneEventLoopShareAPacketAndAHeader() {
    assertThat(HexFormat.of().formatHex(createPacket()))
        .isEqualTo(
            "0903613a31020107800614280512040100010181d80403020204040700000000060800090a0a06016b020081d8040500080f0506");
  }

  @Test
  void messagesAreReadInOrder() {
    List<Message> messages = new ArrayList<>();

    PacketFormat.readMessages(createPacket(), messages::add);

    assertThat(messages).extracting(Message::target).containsExactly(FIRST_TARGET, SECOND_TARGET);
    assertThat(messages).extracting(Message::origin).containsOnly(ORIGIN);
    assertThat(SourceProgress.decode(messages.get(1).header().fields()))
        .isEqualTo(
            new SourceProgress(
                20,
                5,
                18,
                4,
                true,
                false,
                TruncationStatus.POSSIBLE,
                List.of(SECOND_TARGET),
                3,
                2,
                new SourceChecksum(1, new BatchChecksum(22, 4, 7)),
                Map.of()));
    assertThat(DeltaFrame.readFrom(messages.get(1).payload()).toOffset()).isEqualTo(20);
  }

  @Test
  void noticeBatchYieldsEachTasksSubscriptionAndRange() {
    NoticeBatch batch = new NoticeBatch(20, 3);
    batch.addNotice(2, 3L << 32 | 1, 10);
    batch.addNotice(300, 5L << 32 | 0xFFFF_FFFFL, 20);
    Outbox outbox = new Outbox(ORIGIN);
    outbox.addMessage(
        DESTINATION,
        new MessageHeader(MessageType.DELTA_NOTICES, 7, TaskId.ofSource(3)),
        FIRST_TARGET,
        batch);
    List<List<Object>> notices = new ArrayList<>();

    outbox.flush(
        (destination, packet) ->
            PacketFormat.readMessages(
                packet,
                message ->
                    NoticeBatch.readNotices(
                        message,
                        (task, frame) ->
                            notices.add(
                                List.of(
                                    task,
                                    frame.subscription(),
                                    frame.fromOffset(),
                                    frame.toOffset())))));

    assertThat(notices)
        .containsExactly(
            List.of(new TaskId(TaskKind.AGGREGATE, 1, 2), 3L << 32 | 1, 10L, 20L),
            List.of(new TaskId(TaskKind.AGGREGATE, 1, 300), 5L << 32 | 0xFFFF_FFFFL, 20L, 20L));
  }

  @Test
  void damagedPacketIsReadOrRefusedAsMalformed() {
    Random random = new Random(1);
    int refusedCount = 0;
    for (int attempt = 0; attempt < 10_000; attempt++) {
      byte[] packet = createPacket();
      packet[random.nextInt(packet.length)] = (byte) random.nextInt();
      try {
        PacketFormat.readMessages(
            Arrays.copyOf(packet, 1 + random.nextInt(packet.length)),
            message -> DeltaFrame.readFrom(message.payload()));
      } catch (FormatException expected) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1, 9_999);
  }

  private static byte[] createPacket() {
    MessageHeader header =
        new MessageHeader(
            MessageType.DELTA_FRAME,
            7,
            TaskId.ofSource(3),
            new SourceProgress(
                    20,
                    5,
                    18,
                    4,
                    true,
                    false,
                    TruncationStatus.POSSIBLE,
                    List.of(SECOND_TARGET),
                    3,
                    2,
                    new SourceChecksum(1, new BatchChecksum(22, 4, 7)),
                    Map.of())
                .encode());
    Outbox outbox = new Outbox(ORIGIN);
    outbox.addMessage(
        DESTINATION,
        header,
        FIRST_TARGET,
        new DeltaFrame(9, 10, 20, 3, new ByteReader(new byte[] {1, 'k', 2})));
    outbox.addMessage(
        DESTINATION,
        header,
        SECOND_TARGET,
        new DeltaFrame(8, 15, 20, 3, new ByteReader(new byte[0])));
    List<byte[]> packets = new ArrayList<>();
    outbox.flush((destination, packet) -> packets.add(packet));
    assertThat(packets).hasSize(1);
    return packets.get(0);
  }
}
